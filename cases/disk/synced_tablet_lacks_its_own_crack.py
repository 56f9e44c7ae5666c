"""After a successful sync a tablet can read its whole work list, so also what it has just delivered.

A tablet that follows the released part P delivers a long note about another part. It then seals a crack on P, and wide damage
takes the note's pack. The crack's shift goes to the shelf, since it follows that pack. The tablet syncs once, which delivers the crack.

Right: the tablet reads P as the plant does. Wrong: the sync succeeds, and the tablet reads P as released until it syncs again.
CONTROL=1 loses no sector.
"""

import os
import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import release, revise
from nodes import status_of
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(revise("P"), release("P"))
    tablet.follow("P")
    tablet.record([twin.measure("EARLIER", "C1", "10.00")])
    tablet.sync(plant)
    tablet.record([{"kind": "note", "part": "Q", "text": os.urandom(20_000).hex()}])
    tablet.sync(plant)
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}])
    tablet.call("POST", "send", b"{}")
    stop(tablet)
    file, at, size, _ = max(records(tablet), key=lambda record: record[2])
    if not CONTROL:
        lose_sector(file, at + size // 2)
    tablet.start().sync(plant)
    given(status_of(plant, "P") == "escape", "the crack is not at the plant")
    time.sleep(3)
    verdict(status_of(tablet, "P") == "escape", f"after the sync the tablet reads P as {status_of(tablet, 'P')}")
