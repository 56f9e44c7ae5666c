"""A tablet with a full disk delivers all that it acknowledged and can still read.

A tablet delivers some shifts, and then records a crack. Its disk fills, and one sector of its first shift is lost with its parity.
The cut at the next start needs more room than the tablet keeps. It needs the right to mount a small tmpfs.

Right: the crack, which is sound in the journal, reaches the plant. Wrong: the tablet exits at every start until
room is made. With CONTROL=1 the disk does not fill.
"""

import os

from _disk import CONTROL, lose_sector, records, stop
from _small import fill, small_tablet

import twin
from nodes import serve
from outcome import reply, verdict, within

with twin.fleet() as fleet, small_tablet(fleet) as tablet:
    plant = fleet.plants(1)[0]
    for shift in range(8):
        tablet.record({"kind": "note", "part": f"P{shift}", "text": os.urandom(2000).hex()} for _ in range(100))
        tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "11")])
    stop(tablet)
    log, at, size, _ = next(record for record in records(tablet) if record[2] > 100_000)
    lose_sector(log, at + size // 2)
    if not CONTROL:
        fill(tablet)
    words = None
    for _ in range(3):
        tablet.kill()
        if not (words := serve(tablet)):
            reply(lambda: tablet.sync(plant))
        if within(1, lambda: twin.kinds(plant, "Q", "measure")):
            verdict(True, "the crack reached the plant")
    verdict(False, f"the crack has not reached the plant; the tablet's last start says {words!r}")
