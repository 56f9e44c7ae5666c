"""One archive is lost, and the other has a flipped bit in an era that the plant has not dropped yet.

After `mend --accept-loss` the plant must come within its budget again. With CONTROL=1 no bit flips.
"""

from _rot import archive, flip, folders, four_eras, volumes
from _shares import CONTROL, archiving

import twin
from entries import ballast
from outcome import verdict, within

with twin.fleet() as fleet:
    old, lost, new = folders(fleet, "old", "lost", "new")
    plant, tablet, fleet_id = four_eras(fleet, [old, lost])
    if not CONTROL:
        flip(volumes(old)[1])
    archive("mend", fleet_id, [old, new], "--accept-loss")
    plant.start(options=archiving(old, new))
    for number in range(60):
        tablet.record(ballast(f"X-{number}", 900_000))
        tablet.sync(plant)
    drops = within(45, lambda: plant.status()["archive"]["store_bytes"] < 32 << 20)
    state = plant.status()["archive"]
    verdict(drops, f"the store has {state['store_bytes'] >> 20} MiB of 32, and is stalled by: {state['stalled']}")
