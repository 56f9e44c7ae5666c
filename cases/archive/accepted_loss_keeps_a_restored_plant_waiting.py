"""An old era has a flipped bit in the only archive that is left, and `mend --accept-loss` has made a second.

A plant that is restored from a backup with that era's history must become ready. With CONTROL=1 no bit flips.
"""

import shutil

from _rot import archive, flip, folders, four_eras, make_an_era, volumes
from _shares import CONTROL, archiving

import twin
from entries import ballast
from outcome import verdict, within

with twin.fleet() as fleet:
    old, lost, new = folders(fleet, "old", "lost", "new")
    plant, tablet, fleet_id = four_eras(fleet, [old, lost])
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    plant.start(options=archiving(old, lost))
    for number in range(50):
        tablet.record(ballast(f"X-{number}", 900_000))
        tablet.sync(plant)
    make_an_era(plant, tablet, [old, lost], "LAST")
    plant.kill()
    if not CONTROL:
        flip(volumes(old)[1])
    archive("mend", fleet_id, [old, new], "--accept-loss")
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start(ready=False, options=archiving(old, new))
    verdict(within(45, lambda: plant.status()["ready"]), f"it waits for: {plant.status()['waiting_for']}")
