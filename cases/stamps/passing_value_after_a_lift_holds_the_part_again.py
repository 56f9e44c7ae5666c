"""A part is released on Ana's stamp, and gets a passing value. Her key is withdrawn, Bo stamps, and the hold is lifted. Another passing value comes.

Right: the part stays released, as any other would. With CONTROL=1 no value comes between the release and the lift.
"""

from _shop import CONTROL, Shop, lift, outcome

import splits
import twin
from outcome import given, verdict, within

with splits.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    shop = Shop(fleet, plant)
    for name in ("ana", "bo"):
        shop.hire(name, "inspector")
    shop.measured(tablet, ["P"], "inspector")
    shop.stamp(plant, "ana", "inspector", "P")
    given(shop.release(plant, "P") == "accepted", "P is not released")
    if not CONTROL:
        tablet.record([twin.measure("P", "C1", "10.01")])
        tablet.sync(plant)
    shop.withdraw(plant, "ana")
    shop.stamp(plant, "bo", "inspector", "P")
    given(outcome(splits.send(plant, lift(plant, "P"))) == "accepted", "the hold is not lifted")
    tablet.record([twin.measure("P", "C1", "10.02")])
    tablet.sync(plant)
    within(10, lambda: plant.reading("P")["holds"])
    verdict((status := plant.reading("P")["status"]) == "released", f"P reads {status}")
