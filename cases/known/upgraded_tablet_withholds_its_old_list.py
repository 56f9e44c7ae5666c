"""A tablet that changes to following everything goes on showing the parts of its old list.

Under release 0.2.0-dev a tablet fetches the held part A for its list. Offline, it changes to following everything, and is upgraded.
That release kept no note of the old list, so the tablet withholds A too, until it has synced with a plant.

Right: it reads A as held. With CONTROL=1 the list changes after the upgrade.
"""

# expect: fail
# needs: earlier releases

from _faults import CONTROL

import twin
from entries import hold
from nodes import status_of
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release("TWINLAW_PREVIOUS"):
        (plant,), tablet = fleet.plants(1), fleet.tablet()
        plant.order(hold("A"))
        tablet.follow("A")
        tablet.sync(plant)
        if not CONTROL:
            tablet.call("PUT", "worklist", b'{"all": true}')
    for node in (plant, tablet):
        node.kill()
        node.start()
    tablet.call("PUT", "worklist", b'{"all": true}')
    shown = status_of(tablet, "A")
    tablet.sync(plant)
    given(status_of(tablet, "A") == "held", "a sync has not ended the wait")
    verdict(shown == "held", f"offline, A reads {shown}")
