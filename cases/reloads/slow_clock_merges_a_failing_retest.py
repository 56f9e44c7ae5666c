"""A tablet that was once wiped loads a failure with `only-new`, which is disposed of as no defect. It is wiped again, returns
with its clock a day behind, and loads a retest that fails alike, with `again`.

Right: the retest stops the release. With CONTROL=1 the clock is right.
"""

from _reloads import CONTROL, load

import twin
from clocks import Clock
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, clock = fleet.lone_plant(), fleet.tablet(), Clock(fleet.root, "tablet")
    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": []})
    load(tablet, plant, "plain", "OTHER,C1,10.00")
    tablet.sync(plant)
    wipe(tablet)
    load(tablet.start(), plant, "only-new", "P,C1,10.06")
    tablet.sync(plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    wipe(tablet)
    clock.set(0 if CONTROL else -86_400)
    load(tablet.start(env=clock.env), plant, "again", "P,C2,10.01", "P,C1,10.06")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the failing retest, the release is {answer}")
