"""A rebuilt plant rests on the latest era, and has its manifest. One archive is lost, and the other has a flipped bit in that manifest.

The plant reads every part. `mend --accept-loss` "copies all else" to two sound disks, and the plant is started with those.
Right: it still reads P. With CONTROL=1 the bit is in the manifest before the latest.
"""

from _rot import archive, flip, folders, four_eras, manifests
from _shares import CONTROL, archiving

import twin
from nodes import status_of, wipe
from outcome import given, verdict, within

with twin.fleet() as fleet:
    old, lost, *new = folders(fleet, "old", "lost", "new-1", "new-2")
    plant, _, fleet_id = four_eras(fleet, [old, lost])
    wipe(plant)
    plant.start(options=archiving(old, lost)).kill()
    flip(manifests(old, fleet_id)[1 if CONTROL else 0])
    archive("mend", fleet_id, [old, *new], "--accept-loss")
    had, got = (len(list(share.glob("objects/*/*"))) for share in (old, new[0]))
    plant.start(ready=False, options=archiving(*new))
    with_new = within(25, lambda: status_of(plant, "P") == "escape")
    status, stalled = status_of(plant, "P"), plant.status()["archive"]["stalled"]
    plant.kill()
    plant.start(ready=False, options=archiving(old))
    given(within(25, lambda: status_of(plant, "P") == "escape"), "the damaged archive does not give P")
    verdict(with_new, f"the new archives have {got} of {had} objects, and with them P reads {status}: {stalled}")
