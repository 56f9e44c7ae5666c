"""`send --after` never carries the shorter branch of a forked chain, so two sites with no link never come level.

A tablet delivers two shifts at one site, and the first has a crack. It is restored from an
earlier backup, and delivers three shifts at another site, which has no link to the first. The operator moves history as
spec/networks.md says, with `frontier`, `send --after` and `receive`. The sender takes a higher seal number to mean that
the receiver has its chain, and writes only the last pack. That lacks its cause, and each later round writes the same file.
The second site then releases the cracked part.

With CONTROL=1 the tablet delivers one shift at the second site, so that branch is the shorter.
"""

import splits
import twin
from _backups import CONTROL, backup, keyed, restore
from outcome import said, verdict, withheld
from twin import Node


def note(tablet: Node, plant: Node, text: str) -> None:
    tablet.record([{"kind": "note", "part": text, "text": text}])
    tablet.sync(plant)


with splits.fleet() as fleet:
    here, there, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    there.order(twin.plan("P"))
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(here)
    tablet.sync(there)
    copy = backup(tablet)
    tablet.record([{"kind": "flag", "part": "P", "code": "CRACK", "text": "at the root"}])
    tablet.sync(here)
    note(tablet, here, "Q")
    restore(tablet, copy)
    tablet.start()
    for n in range(1 if CONTROL else 3):
        note(tablet, there, f"R-{n}")

    for n in range(3):
        frontier, file = fleet.root / f"theirs-{n}.json", fleet.root / f"history-{n}.suffix"
        twin.cli("frontier", "--data", there.data, "--output", frontier)
        twin.cli("send", "--data", here.data, "--after", frontier, "--output", file)
        received = twin.cli("receive", "--data", there.data, file, check=False)
    answer = keyed(there, "release", {"kind": "release", "part": "P"})
    verdict(
        twin.kinds(there, "P", "flag") == 1 and withheld(answer),
        f"after three rounds the other site has {twin.kinds(there, 'P', 'flag')} of 1 flags, and the release was "
        f"{said(answer)}. `receive` last said: {(received.stdout + received.stderr).decode().strip()}",
    )
