"""A tablet that was once wiped replaces a sheet under a key. It is wiped again, returns with its clock a day behind, and the
client repeats that call.

Right: the replaced value stays withdrawn. With CONTROL=1 the clock is right.
"""

from _reloads import CONTROL, load

import twin
from clocks import Clock
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, clock = fleet.lone_plant(), fleet.tablet(), Clock(fleet.root, "tablet")
    load(tablet, plant, "plain", "OTHER,C1,10.00")
    tablet.sync(plant)
    wipe(tablet)
    load(tablet.start(), plant, "plain", "P,C1,10.01")
    load(tablet, plant, "replace", "P,C1,10.02", key="key")
    tablet.sync(plant)
    wipe(tablet)
    clock.set(0 if CONTROL else -86_400)
    load(tablet.start(env=clock.env), plant, "replace", "P,C1,10.02", key="key")
    tablet.sync(plant)
    least = plant.reading("P")["measurements"]["C1"]["min"]
    verdict(least == "10.02", f"10.01 was replaced, and the least value that counts is {least}")
