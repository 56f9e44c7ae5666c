"""A plant that is rebuilt beside one sound archive and one bare folder reads no part without its hold.

Only the share that is not mounted has the hold.

The part reads as held, or the plant gives no reading yet. With CONTROL=1 the share is mounted.
"""

from _shares import CONTROL, archiving, hold_on_one_share, leave_unmounted

import twin
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    if not CONTROL:
        leave_unmounted(whole)
    plant.start(ready=False, options=archiving(whole, behind))
    twin.until(lambda: plant.status()["ready"], "the plant is ready", 120)
    if not within(90, lambda: plant.reading("P")):
        given(not CONTROL, "the plant gives no reading with both shares mounted")
        verdict(True, "the plant waits for the share")
    status = plant.reading("P")["status"]
    verdict(status == "held", f"the plant is ready, and the held part reads {status}")
