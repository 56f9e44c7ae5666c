"""A sound patch after a lost batch of the journal must be kept, even if it looks just like a sealed one.

A tablet of release 0.1.0 saves a count with a stated time, after a note or alone, and seals it. It saves another note, and the same count
with the same time again. The second note loses its middle, its first sector, or its first and its last.

Right: each time the trail has the first count, and the second is in a flag's attachment. CONTROL=1 loses no sector, and has both in the trail.
"""

# needs: earlier releases

import random

from _disk import CONTROL, SECTOR, lose_sector, records, set_aside

import twin
from outcome import finish, given
from releases import earlier_release

COUNT = {"kind": "count", "part": "P", "counter": "n", "delta": 1, "at": "2026-01-01T00:00:00Z"}


def note(size: int) -> twin.Json:
    return {"kind": "note", "part": "P", "text": random.Random(size).randbytes(size).hex()}


with twin.fleet() as fleet:
    faults = []
    for note_bytes, places in [(0, [0.5]), (0, [0]), (10, [0.5]), (10, [0]), (10, [0, 1]), (10_000, [0])]:
        with earlier_release():
            tablet = fleet.tablet()
            tablet.record([note(note_bytes), COUNT] if note_bytes else [COUNT])
            twin.cli("send", "--data", tablet.data, "--output", f"{tablet.data}.sent")
        tablet.record([note(3997)])
        tablet.record([COUNT])
        tablet.kill()
        file, at, size, _ = [record for record in records(tablet, "journal") if record[2] > 8000][-1]
        given(places[-1] < 1 or (at + size) % SECTOR == 0, "the note's last sector would take the count too")
        for place in [] if CONTROL else places:
            lose_sector(file, at + int(place * (size - 1)))
        counts = twin.kinds(tablet.start(), "P", "count"), [patch["kind"] for patch in set_aside(tablet, "P")]
        if counts != ((2, []) if CONTROL else (1, ["count"])):
            faults.append(f"after a note of {note_bytes} bytes and a loss at {places}, the counts are {counts}")
    finish(faults, "the second count is kept each time")
