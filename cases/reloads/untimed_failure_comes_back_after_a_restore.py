"""A tablet is backed up with an untimed failure. That is replaced by mistake, and its finding is closed. The tablet is restored,
and then brings the first sheet back with `replace`.

Right: the failure stops the release. With CONTROL=1 there is no restore.
"""

import shutil

from _reloads import CONTROL, load

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, backup = fleet.lone_plant(), fleet.tablet(), fleet.root / "backup"
    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": []})
    load(tablet, plant, "plain", "P,C1,10.30")
    tablet.sync(plant)
    tablet.kill()
    shutil.copytree(tablet.data, backup)
    load(tablet.start(), plant, "replace", "P,C1,10.03")
    tablet.sync(plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    if not CONTROL:
        twin.restore(tablet, backup)
        tablet.start()
    load(tablet, plant, "replace", "P,C1,10.30")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the failure was brought back, the release is {answer}")
