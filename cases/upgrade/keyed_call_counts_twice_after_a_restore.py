"""K2, P8, rank 2. "A keyed call counts once across a restore or a clone", so also one that an earlier release saved.

A tablet of e3b2326 is backed up, saves a keyed count, and delivers it. It then fails. It is restored with the present build, and the
client, which got no answer, repeats the call before the first sync. The first run has the key's nonce and no call mark, so the laws
do not take the second for its copy.

Right: the counter reads 1. Wrong: it reads 2. With CONTROL=1 the present build saves the first call.
"""

# expect: fail
# run: by hand

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PRESENT, PREVIOUS, Release, count, keyed_call, restored, stop

import twin


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
        keyed_call(tablet, "run-17", [count("P")])
        tablet.sync(plant)
    tablet.kill()
    stop(plant)
    plant.start()
    tablet = restored(fleet, fleet.root / "backup", "restored").start()
    keyed_call(tablet, "run-17", [count("P")])
    tablet.sync(plant)
    if (total := plant.reading("P")["counters"]["cycles"]) != "1":
        yield f"one keyed count of 1 reads {total}"


_upgrade.check(scenario, "the call counts once", PRESENT if CONTROL else PREVIOUS)
