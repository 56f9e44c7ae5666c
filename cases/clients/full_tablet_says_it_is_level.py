"""`level` is false while a tablet lacks what its plant has for its work list (O19). Rank 2.

A tablet follows the released part P, and has its plant as --peer. Its disk fills, and P is put on hold.

Right: the tablet shows the hold, or does not say that it is level. Wrong: it reads P as released, and its status has
`level` true and `behind_entries` 0. Only the link's `problem` tells. With CONTROL=1 the disk has room.
"""

# expect: fail

import os

import twin
from entries import hold, release, revise
from nodes import room
from outcome import verdict, within

with twin.fleet() as fleet:
    plant = fleet.lone_plant()
    plant.order(revise("P"), release("P"))
    tablet = fleet.enrol("tablet").start(plant)
    tablet.follow("P")
    tablet.sync(plant)
    if not os.environ.get("CONTROL"):
        room(tablet, 1)
    plant.order(hold("P"))

    def is_truthful() -> bool:
        return tablet.reading("P")["status"] != "released" or not tablet.status()["peers"][0]["level"]

    within(10, is_truthful)
    # One look could fall between two tries to fetch.
    is_wrong = within(3, lambda: not is_truthful())
    peer = tablet.status()["peers"][0]
    verdict(not is_wrong, f"P reads {tablet.reading('P')['status']}, level is {peer['level']}: {peer['problem']}")
