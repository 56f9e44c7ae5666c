"""O17. One frontier and one file bring a site with no link level, also if a chain has forked.

A tablet delivers two shifts at one site, and the first has a crack. It is restored from an earlier backup, and delivers three
shifts at another site. The operator runs `frontier`, `send --after` and `receive` once. The sender takes the higher seal in the
frontier for a later one of its own branch, and writes only its last pack. A second frontier and file mend that.

Right: `receive` succeeds, and the second site has the crack. With CONTROL=1 the restored tablet delivers one shift.
"""

# expect: fail

import _shared
from _shared import CONTROL, backup, restore

import twin
from outcome import verdict
from twin import Json, Node


def deliver(tablet: Node, plant: Node, patch: Json) -> None:
    tablet.record([patch])
    tablet.sync(plant)


with _shared.fleet() as fleet:
    here, there, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    deliver(tablet, here, twin.measure("P", "C1", "10.00"))
    tablet.sync(there)
    copy = backup(tablet)
    deliver(tablet, here, {"kind": "flag", "part": "P", "code": "CRACK", "text": "at the root"})
    deliver(tablet, here, twin.measure("Q", "C1", "10.00"))
    restore(tablet, copy)
    tablet.start()
    for part in "R" if CONTROL else "RST":
        deliver(tablet, there, twin.measure(part, "C1", "10.00"))

    frontier, file = fleet.root / "theirs.json", fleet.root / "history.suffix"
    twin.cli("frontier", "--data", there.data, "--output", frontier)
    twin.cli("send", "--data", here.data, "--after", frontier, "--output", file)
    received = twin.cli("receive", "--data", there.data, file, check=False)
    flags, told = twin.kinds(there, "P", "flag"), " ".join((received.stdout + received.stderr).decode().split())
    verdict(
        flags == 1 and not received.returncode, f"the other site has {flags} of 1 flags, and `receive` said: {told}"
    )
