"""A tablet that must wait for a part that has joined its list still hears of holds on the parts that it had.

A tablet follows A and P, and reads a hold on A at a plant that is then destroyed. It adds B to its list. The other plant puts P on
hold. It rightly serves nothing of B, since the lost tick may have written there too.

Right: after some syncs the tablet reads P as held. Wrong: each gets 503 and brings nothing, until the hold on A is adopted.
With CONTROL=1 the list does not grow.
"""

import os

import twin
from entries import hold
from nodes import status_of
from outcome import reply, verdict

with twin.fleet() as fleet:
    plant, gone, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    gone.order(hold("A"))
    tablet.follow("A", "P")
    tablet.sync(gone)
    gone.kill()
    if not os.environ.get("CONTROL"):
        tablet.follow("A", "B", "P")
    plant.order(hold("P"))
    syncs = [reply(lambda: tablet.sync(plant)) for _ in range(3)]
    verdict(status_of(tablet, "P") == "held", f"P reads {status_of(tablet, 'P')}, and the last sync gave {syncs[-1]}")
