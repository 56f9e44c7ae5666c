"""The only archive that is left has a flipped bit in its latest manifest. `mend` moves it to a sound disk, with no --accept-loss.

The new folder must not pass for a copy, since it lacks the era with the hold. With CONTROL=1 no bit flips.
"""

from _rot import archive, exports, flip, folders, four_eras, manifests
from _shares import CONTROL, archiving

import twin
from nodes import status_of, wipe
from outcome import verdict, within

with twin.fleet() as fleet:
    old, lost, new = folders(fleet, "old", "lost", "new")
    plant, _, fleet_id = four_eras(fleet, [old, lost])
    wipe(plant)
    if not CONTROL:
        flip(manifests(old, fleet_id)[0])
    mended, verified = archive("mend", fleet_id, [old, new]), archive("verify", fleet_id, [new])
    exported = exports(plant, new, "P")
    plant.start(ready=False, options=archiving(new))
    within(15, lambda: plant.status()["ready"])
    status = status_of(plant, "P")
    verdict(
        status != "released",
        f"mend exits with {mended}, verify of the new folder with {verified}, export passes: {exported}, P reads {status}",
    )
