"""A plant that is rebuilt beside one sound archive and one bare folder reads a part without its hold.

Only the share that is not mounted has the hold. The plant refuses releases, but it answers reads.

Right: the part reads as held, or the plant gives no reading yet. With CONTROL=1 the share is mounted.
"""

# expect: fail

import _faults
from _faults import CONTROL
from _shares import archiving, hold_on_one_share, leave_unmounted

from outcome import given, verdict, within

with _faults.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    if not CONTROL:
        leave_unmounted(whole)
    plant.start(ready=False, options=archiving(whole, behind))
    if not within(90, lambda: plant.status()["ready"] and plant.reading("P")):
        given(not CONTROL, "the plant gives no reading with both shares mounted")
        verdict(True, "the plant waits for the share")
    status = plant.reading("P")["status"]
    verdict(status == "held", f"the plant is ready, and the held part reads {status}")
