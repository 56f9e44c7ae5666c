"""Without PEER, `sync` tries each --peer in turn.

A tablet has all four plants as --peer. The first plant's disk is full, and the other three are well.

Right: within 20 s a `sync` exits 0, having gone on to another plant. With CONTROL=1 the first plant is dead instead.
"""

# expect: fail

import os
import sys

sys.dont_write_bytecode = True

import nodes
import outcome
import twin

with twin.fleet() as fleet:
    plants, tablet = nodes.mesh(fleet, 4), fleet.tablet()
    tablet.record(twin.shift("PN-1", patches=2000))
    tablet.kill()
    plants[0].kill() if os.environ.get("CONTROL") == "1" else nodes.room(plants[0], 1000)
    tablet.start(*plants)
    tries = []

    def synced() -> bool:
        tries.append(twin.cli("sync", "--data", tablet.data, check=False))
        return tries[-1].returncode == 0

    took = outcome.within(20, synced, every=2)
    outcome.given(
        not twin.cli("sync", "--data", tablet.data, plants[1].address, check=False).returncode, "no plant is well"
    )
    outcome.verdict(
        took, f"the last of {len(tries)} syncs says: {(tries[-1].stderr or tries[-1].stdout).decode().strip()}"
    )
