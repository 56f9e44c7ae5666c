"""An open recall voids its gauge's values on every part, including those delivered later.

33,000 gauges are recalled, each with a text of 1,024 bytes. Then a tablet delivers part M with a value from each, so M
is owed more voids than one order may hold. Later it delivers one value on part P, from one of those gauges.

Right: P's value is voided within a minute, or the plant refuses the many recalls.
With CONTROL=1 part M has values from only 1,000 of the gauges.
"""

# expect: fail

import time

from _common import CONTROL, keyed

import twin
from outcome import said, verdict, within

GAUGES = [f"K-{number}" for number in range(33_000)]

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    for at in range(0, len(GAUGES), 11_000):
        steps = ({"kind": "recall", "gauge": gauge, "text": "x" * 1024} for gauge in GAUGES[at : at + 11_000])
        if said(answer := keyed(plant, f"many-{at}", *steps)) != "accepted":
            verdict(True, f"the many recalls are refused: {answer}")
    tablet.record(twin.measure("M", "C1", "10.00") | {"gauge": gauge} for gauge in GAUGES[: 1000 if CONTROL else None])
    tablet.sync(plant)
    time.sleep(10)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": GAUGES[0]}])
    tablet.sync(plant)
    took = within(60, lambda: not plant.reading("P")["measurements"], 0.5)
    counts = {part: plant.reading(part)["measurements"].get("C1", {}).get("count", 0) for part in "MP"}
    verdict(took, f"after {took or 60} s, the values of recalled gauges that still count are {counts}")
