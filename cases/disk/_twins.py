"""A patch in a journal of version 0.1.0 that looks just like a sealed one."""

import random

from _disk import CONTROL, lose_sector, records

import twin
from releases import earlier_release


def counts_left(sealed_note_bytes: int, loses_header: bool, loses_end: bool = False) -> int:
    """A tablet saves a note, if it has any bytes, and a count with a stated time, and seals them. It saves another note, and the
    same count with the same time again. A sector of the second note is lost. This gives how many of the two counts are left."""
    with twin.fleet() as fleet:
        with earlier_release():
            tablet = fleet.tablet()
        count = {"kind": "count", "part": "P", "counter": "n", "delta": 1, "at": "2026-01-01T00:00:00Z"}
        note = {"kind": "note", "part": "P", "text": random.Random(2).randbytes(sealed_note_bytes).hex()}
        tablet.record([note, count] if sealed_note_bytes else [count])
        twin.cli("send", "--data", tablet.data, "--output", fleet.root / "sent")
        tablet.record([{"kind": "note", "part": "P", "text": random.Random(1).randbytes(4000).hex()}])
        tablet.record([count])
        tablet.kill()
        file, at, size, _ = max(records(tablet, "journal"), key=lambda record: record[2])
        if not CONTROL:
            lose_sector(file, at if loses_header else at + size // 2)
            if loses_end:
                lose_sector(file, at + size - 1)
        return sum(entry["kind"] == "count" for entry in tablet.start().trail("P"))
