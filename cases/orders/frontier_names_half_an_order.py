"""A tablet shows all of a tick's runs for its work list, or none.

One plant of four is cut off, and takes one order that holds the released parts A and B. A tablet that follows A fetches it there. It
then follows everything, syncs with another plant, and names its frontier. B is withheld, also at that frontier. Once the tablet has
the order's pack, B is read at that frontier without the hold, and A with it.

Right: that frontier is refused, or shows the hold on both parts or on neither. With CONTROL=1 it is named after the pack has come.
"""

import json

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from outcome import attempt, reply, verdict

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
    tablet.call("PUT", "worklist", b'{"all": true}')
    reply(lambda: tablet.sync(far if CONTROL else near))
    frontier = attempt(lambda: json.loads(tablet.call("GET", "frontier")))
    tablet.sync(far)

    def status(part: str) -> str:
        body = json.dumps({"part": part, "frontier": frontier}).encode()
        answer = attempt(lambda: json.loads(tablet.call("POST", "reading", body)))
        return answer["code" if "http" in answer else "status"]

    shown = [status(part) for part in "AB"]
    verdict(shown != ["escape", "released"], f"A and B read {shown} at that frontier")
