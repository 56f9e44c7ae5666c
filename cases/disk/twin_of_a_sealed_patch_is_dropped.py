"""A sound patch after a lost batch of the journal must be kept, even if it looks just like a sealed one.

A tablet of version 0.1.0 saves a long note and a count with a stated time, and seals them. It saves another note, and the same count with
the same time again. The sector with that run's header is lost. The second count is taken for the sealed one.

Right: the tablet has both counts. Wrong: it has one, and reports only the lost batch. CONTROL=1 loses no sector.
"""

# expect: fail
# run: by hand

import random

from _disk import CONTROL, lose_sector, records

import twin
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release():
        tablet = fleet.tablet()
    count = {"kind": "count", "part": "P", "counter": "n", "delta": 1, "at": "2026-01-01T00:00:00Z"}
    tablet.record([{"kind": "note", "part": "P", "text": random.Random(2).randbytes(10_000).hex()}, count])
    twin.cli("send", "--data", tablet.data, "--output", fleet.root / "sent")
    tablet.record([{"kind": "note", "part": "P", "text": random.Random(1).randbytes(4000).hex()}])
    tablet.record([count])
    tablet.kill()
    file, at, _, _ = max(records(tablet, "journal"), key=lambda record: record[2])
    if not CONTROL:
        lose_sector(file, at)
    counts = sum(entry["kind"] == "count" for entry in tablet.start().trail("P"))
    verdict(counts == 2, f"{counts} of 2 counts are left")
