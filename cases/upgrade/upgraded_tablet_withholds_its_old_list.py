"""A tablet that changes to following everything goes on showing the parts of its old list.

Under release 0.2.0-dev two tablets fetch the released parts B and C. One order then holds A and B. The first tablet fetches A in place of
B, and the second A besides C. Offline, they change to following everything, and are upgraded. That release kept no note of the old list.

Right: both read A as held. The first withholds B, and the second shows C. With CONTROL=1 the lists change after the upgrade.
"""

# needs: earlier releases

import os

import twin
from entries import hold, release, revise
from nodes import status_of
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release("TWINLAW_PREVIOUS"):
        (plant,), tablets = fleet.plants(1), [fleet.tablet(), fleet.tablet()]
        released = [step(part) for part in "BC" for step in (revise, release)]
        for steps, lists in (released, ["B", "C"]), ([hold("A"), hold("B")], ["A", "AC"]):
            plant.order(*steps)
            for tablet, parts in zip(tablets, lists, strict=True):
                tablet.follow(*parts)
                tablet.sync(plant)
        for tablet in [] if os.environ.get("CONTROL") else tablets:
            tablet.call("PUT", "worklist", b'{"all": true}')
    for node in (plant, *tablets):
        node.kill()
        node.start()
    for tablet in tablets:
        tablet.call("PUT", "worklist", b'{"all": true}')
    shown = [status_of(tablet, part) for tablet, parts in zip(tablets, ["AB", "AC"], strict=True) for part in parts]
    tablets[0].sync(plant)
    given(status_of(tablets[0], "B") == "escape", "a sync has not ended the wait")
    verdict(shown == ["held", "deferred", "held", "released"], f"offline, they read {shown}")
