"""A sound journal of the first two releases loses nothing for ending with a sector, or just before one's end.

A tablet saves notes until its journal ends there, with zeros after that. It is killed, and upgraded.

Right: every note is there. With all of its zeros, the journal is a possible loss, and a backup waits until that is accepted.
With the few that `room.py` leaves to every other case, no loss is on record and the backup is made at once.
"""

# needs: earlier releases

from collections.abc import Iterator

from _disk import SECTOR, records

import twin
from outcome import finish, given
from releases import earlier_release
from room import RELEASES_WITH_NO_NOTE


def note(tablet: twin.Node, size: int) -> int:
    """Returns where the journal then ends."""
    tablet.record([{"kind": "note", "part": "P", "text": "x" * size}])
    _, at, size, _ = records(tablet, "journal")[-1]
    return at + size


def faults(release: str, wanted: int, keeps_room: bool) -> Iterator[str]:
    with twin.fleet() as fleet:
        with earlier_release(release):
            tablet = fleet.enrol("tablet")
            tablet.keeps_room = keeps_room
            tablet.start()
        ends = [note(tablet, 300) for _ in range(40)]
        step, file = ends[-1] - ends[-2], records(tablet, "journal")[-1][0]

        def is_doubtful() -> bool:
            return ends[-1] % SECTOR == wanted and file.stat().st_size >= ends[-1] + SECTOR

        while len(ends) < 80 and not is_doubtful():
            ends.append(note(tablet, 300 + (wanted - ends[-1] - step) % SECTOR))
        given(is_doubtful(), "the journal does not end where it should")
        tablet.kill()
        notes, losses = twin.kinds(tablet.start(), "P", "note"), list(tablet.data.glob("store/damaged-*"))
        if notes != len(ends) or [it.name.endswith("-maybe") for it in losses] != [True] * keeps_room:
            yield f"{release} at {wanted}: {notes} of {len(ends)} notes are there, and the losses are {losses}"
        backup = ["backup", "--data", tablet.data, "--output", fleet.root / "backup"]
        if losses and not twin.cli(*backup, check=False).returncode:
            yield f"{release} at {wanted}: a backup is made in spite of a possible loss"
        for loss in losses:
            loss.unlink()
        twin.cli(*backup)


finish(
    [
        fault
        for release in RELEASES_WITH_NO_NOTE
        for wanted in (SECTOR - 1, 0)
        for keeps_room in (True, False)
        for fault in faults(release, wanted, keeps_room)
    ],
    "no note is lost, and only the zeros are a possible loss",
)
