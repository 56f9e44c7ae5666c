"""A failing row is dropped by a mistaken replacement, and its finding is closed. The tablet is wiped, loads the grown first
sheet with `only-new`, and then brings the row back with `replace`.

Right: the failure counts, and stops the release. With CONTROL=1 there is no wipe.
"""

from _reloads import load, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": []})
    load(tablet, plant, "plain", "P,C1,10.01", "P,C2,10.30")
    load(tablet, plant, "replace", "P,C1,10.01")
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    for mode in "only-new", "replace":
        load(tablet, plant, mode, "P,C1,10.01", "P,C2,10.30", "P,C3,10.02")
    tablet.sync(plant)
    measured = list(plant.reading("P")["measurements"])
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after C2's failure was brought back, {measured} count and the release is {answer}")
