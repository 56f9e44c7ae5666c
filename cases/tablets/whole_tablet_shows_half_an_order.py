"""A tablet shows all of a tick's runs for its work list, or none (P3).

One plant of four is cut off, and takes one order that holds the released parts A and B. A tablet that follows A fetches it there.
It then follows everything, and syncs with another plant. A list that has grown is refused by a plant that is behind, but the whole
history is not. So the tablet could read A as an escape and B as released.

Right: the sync fails, or the tablet shows the hold on both parts or on neither. With CONTROL=1 it adds B to its list instead.
"""

import json

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of
from outcome import given, reply, verdict

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet = most[0], fleet.tablet()
    near.order(revise("A"), revise("B"), release("A"), release("B"))
    twin.converge([*most, far])

    wires.split(far)
    far.order(hold("A"), hold("B"))
    tablet.follow("A")
    tablet.sync(far)
    given(status_of(tablet, "A") == "escape", "the tablet lacks the hold")
    tablet.call("PUT", "worklist", json.dumps({"parts": ["A", "B"]} if CONTROL else {"all": True}).encode())
    synced = reply(lambda: tablet.sync(near))
    shown, unsynced = (
        [status_of(tablet, part) for part in "AB"],
        json.loads(tablet.call("GET", "worklist")).get("unsynced"),
    )
    verdict(
        shown != ["escape", "released"],
        f"the sync gave {synced[:40]}, A and B read {shown}, and unsynced is {unsynced}",
    )
