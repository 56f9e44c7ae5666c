"""Undamaged measurements that an earlier release set aside must reach a plant once the tablet is upgraded.

Under e3b2326 a tablet seals 4,000 measurements, a crack and a photo, and loses a sector of the photo. That release copies the whole batch
to `store/damaged-log-*`, and goes on without it. The present build keeps such measurements when it meets the damage itself, but never reads
that file. It says that they come back "only from another node", and to remove the file, which has their only copy.

Right: the crack reaches the plant. With CONTROL=1 the tablet is upgraded before its first start after the damage.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PREVIOUS, Release, crack, lose_sector, stop

import twin
from entries import photo
from outcome import given, reply, within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    plant = fleet.plants(1)[0]
    with earlier.running():
        tablet = fleet.tablet()
        tablet.record([*twin.shift("A", 20, 4000), crack("P"), photo("Q", 400_000)[0]])
        given(within(15, lambda: tablet.status()["log_bytes"] > 400_000), "the tablet sealed nothing in its pause")
        stop(tablet)
        lose_sector(min(tablet.data.glob("store/log.v1.*")), 300_000)
        if not CONTROL:
            stop(tablet.start())
    tablet.start()
    if not within(10, lambda: reply(lambda: tablet.sync(plant)) and plant.trail("P"), 1):
        kept = sum(file.stat().st_size for file in tablet.data.glob("store/damaged-log-*"))
        yield f"the plant has {plant.status()['entries']} of 4,002 patches, and {kept} bytes are set aside"


_upgrade.check(scenario, "the crack reached the plant", PREVIOUS)
