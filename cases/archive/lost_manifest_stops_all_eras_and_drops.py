"""One archive is lost, and the other has a flipped bit in the manifest of an era that its writer has not dropped yet.

After `mend --accept-loss` the plant must come within its budget, as it does for any other object. LAST=1 takes the latest era,
and no further era is made then. With CONTROL=1 the bit is in a volume.
"""

import os

from _rot import archive, flip, folders, four_eras, manifests, volumes
from _shares import CONTROL, archiving

import twin
from entries import ballast
from outcome import verdict, within

with twin.fleet() as fleet:
    old, lost, new = folders(fleet, "old", "lost", "new")
    plant, tablet, fleet_id = four_eras(fleet, [old, lost])
    flip(volumes(old)[1] if CONTROL else manifests(old, fleet_id)[0 if os.environ.get("LAST") else -2])
    archive("mend", fleet_id, [old, new], "--accept-loss")
    plant.start(options=archiving(old, new))
    for number in range(60):
        tablet.record(ballast(f"X-{number}", 900_000))
        tablet.sync(plant)
    drops = within(45, lambda: plant.status()["archive"]["store_bytes"] < 32 << 20)
    state = plant.status()["archive"]
    verdict(drops, f"at era {state['era']} the store has {state['store_bytes'] >> 20} MiB of 32: {state['stalled']}")
