"""A compaction of the shelf that runs out of room leaves the disk as free as it was.

A tablet carries 40 shifts with a photo each, 8 MB in all, and has 4 MB free. Its shelf loses a sector, with its parity, so the next start compacts it.
It needs the right to mount a small tmpfs.

Right: the tablet can still record a photo of 300 kB. Wrong: half a copy of the shelf takes all the room. With CONTROL=1 no sector is lost.
"""

import shutil
import time

from _disk import CONTROL, lose_sector, records, stop
from _small import small_tablet

import twin
from entries import photo
from outcome import verdict, within

with twin.fleet() as fleet, small_tablet(fleet) as tablet:
    other, disk = fleet.tablet(), tablet.data.parent
    for _ in range(40):
        other.record([photo("P", 200_000)[0]])
        tablet.sync(other)
    stop(tablet)
    (disk / "download").write_bytes(bytes(shutil.disk_usage(disk).free - 4_000_000))
    if not CONTROL:
        file, at, size, _ = next(record for record in records(tablet, "shelf") if record[2] > 100_000)
        lose_sector(file, at + size // 2)
    tablet.start()
    time.sleep(3)
    # Each new attempt at the compaction takes the room for a moment.
    is_saved = within(5, lambda: tablet.record([photo("Q", 300_000)[0]]))
    verdict(
        is_saved, f"the call is {'saved' if is_saved else 'refused'}, with {shutil.disk_usage(disk).free} bytes free"
    )
