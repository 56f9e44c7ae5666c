"""A plant is rebuilt while the only share with a hold is not mounted. A new plant with no archive joins it.

The new plant does not release the part. With CONTROL=1 the share is mounted.
"""

from _shares import CONTROL, archiving, hold_on_one_share, leave_unmounted

import twin
from entries import release
from outcome import attempt, said, verdict, within

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    if not CONTROL:
        leave_unmounted(whole)
    plant.start(options=archiving(whole, behind))
    new = fleet.enrol("plant").start(plant, ready=False)
    released = within(20, lambda: said(attempt(lambda: new.order(release("P")))) == "accepted", every=0.5)
    verdict(not released, f"the held part was released: {bool(released)}")
