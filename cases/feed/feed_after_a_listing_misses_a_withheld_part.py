"""The feed misses no part after a listing's cursor, nor a released assembly above a bad component.

A tablet withholds part C, which is on hold and is installed in the released part ASM. A client lists the parts that start with "A",
and is told that ASM has a component that is not held. The wait ends, and the client follows the feed from that listing.

Right: the listing or the feed says that C is an escape. With CONTROL=1 the client lists after the wait.
"""

import json
import urllib.parse

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, install, release, revise
from outcome import reply, verdict

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet = most[0], fleet.tablet()
    near.order(*map(revise, ["A", "B", "C", "ASM"]), release("C"), install("C", "ASM"), release("ASM"))
    near.order(hold("C"))
    twin.converge([*most, far])

    wires.split(far)
    far.order(hold("A"), hold("B"))
    tablet.follow("A", "ASM")
    tablet.sync(far)
    tablet.call("PUT", "worklist", b'{"all": true}')
    reply(lambda: tablet.sync(far if CONTROL else near))
    listing = json.loads(tablet.call("GET", "parts?prefix=A"))
    tablet.sync(far)

    feed = json.loads(tablet.call("GET", "changes?" + urllib.parse.urlencode({"after": listing["changes"]})))
    known = {it["part"]: it for it in listing["parts"] + feed["changes"]}
    component = known["ASM"]["unreleased_component"]
    verdict(component["status"] == tablet.reading("C")["status"], f"the client last heard of {component}")
