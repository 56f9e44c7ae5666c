"""A tablet with a full disk delivers all that it acknowledged and can still read.

A tablet delivers shifts with 600 MB of photos, and then records a crack. Its disk fills, and one sector of its first shift is lost with its parity
and its index. The cut at the next start writes over 1 GiB. It needs the right to mount a tmpfs, and a machine with 8 GB of memory.

Right: the crack, which is sound in the journal, reaches the plant. Wrong: the tablet exits at every start until
room is made. With CONTROL=1 the disk does not fill.
"""

# run: last

from _disk import CONTROL, lose_sector, records, stop
from _small import fill, small_tablet

import twin
from entries import photo
from nodes import serve
from outcome import reply, verdict, within

with twin.fleet() as fleet, small_tablet(fleet, "900m") as tablet:
    plant = fleet.plants(1)[0]
    for shift in range(60):
        tablet.record([photo(f"P{shift}", 10_000_000)[0]])
        tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "11")])
    stop(tablet)
    log, at, size, _ = next(record for record in records(tablet) if record[2] > 100_000)
    lose_sector(log, at + size // 2)
    for file in (tablet.data / "store").glob("index.*"):
        file.unlink()
    if not CONTROL:
        fill(tablet)
    words = None
    for _ in range(2):
        tablet.kill()
        if not (words := serve(tablet)):
            reply(lambda: tablet.sync(plant))
        if within(1, lambda: twin.kinds(plant, "Q", "measure")):
            verdict(True, "the crack reached the plant")
    verdict(False, f"the crack has not reached the plant; the tablet's last start says {words!r}")
