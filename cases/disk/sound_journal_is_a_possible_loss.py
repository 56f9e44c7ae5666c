"""A sound folder of an earlier release reports no loss after its upgrade.

A tablet of release 0.2.0-dev saves notes until its journal ends with a sector, with zeros after that. It stops in order, and is upgraded.
A last write that was lost leaves the same bytes, and that release kept no note of where its journal ends.

Right: every note is there, and no loss is on record. With CONTROL=1 the journal ends in the middle of a sector.
"""

# expect: limit
# needs: earlier releases

from _disk import CONTROL, SECTOR, records, stop

import twin
from outcome import given, verdict
from releases import earlier_release


def note(tablet: twin.Node, size: int) -> int:
    """Returns where the journal then ends."""
    tablet.record([{"kind": "note", "part": "P", "text": "x" * size}])
    _, at, size, _ = records(tablet, "journal")[-1]
    return at + size


with twin.fleet() as fleet:
    with earlier_release("TWINLAW_PREVIOUS"):
        tablet = fleet.enrol("tablet")
        tablet.keeps_room = True
        tablet.start()
    ends, wanted = [note(tablet, 300) for _ in range(100)], SECTOR // 2 if CONTROL else 0
    step = ends[-1] - ends[-2]
    while len(ends) < 120 and ends[-1] % SECTOR != wanted:
        ends.append(note(tablet, 300 + (wanted - ends[-1] - step) % SECTOR))
    given(ends[-1] % SECTOR == wanted, "the journal does not end where it should")
    stop(tablet)
    notes = twin.kinds(tablet.start(), "P", "note")
    losses = [file.name for file in tablet.data.glob("store/damaged-*")]
    verdict(notes == len(ends) and not losses, f"{notes} of {len(ends)} notes are there, and the losses are {losses}")
