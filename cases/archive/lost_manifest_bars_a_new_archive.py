"""One archive is lost, and the other has a flipped bit in an old era's manifest.

`mend --accept-loss` must make a new archive a copy. With CONTROL=1 the bit is in that era's volume.
"""

from _rot import archive, exports, flip, folders, four_eras, manifests, volumes
from _shares import CONTROL

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    old, lost, new = folders(fleet, "old", "lost", "new")
    plant, _, fleet_id = four_eras(fleet, [old, lost])
    flip(volumes(old)[1] if CONTROL else manifests(old, fleet_id)[-2])
    given(exports(plant, old, "P"), "the old archive does not give P")
    archive("mend", fleet_id, [old, new], "--accept-loss")
    had, got = (len(list(share.glob("objects/*/*"))) for share in (old, new))
    is_copy = exports(plant, new, "P")
    verdict(is_copy, f"the new archive has {got} of {had} objects, and gives P: {is_copy}")
