"""A value passes its sheet's limits and fails the plan, which its tablet does not yet hold. It is disposed of as no defect. The
tablet is wiped, and loads a longer sheet that starts with the same value, with no option.

Right: the load is refused, or its failure stops the release. With CONTROL=1 there is no wipe.
"""

from _reloads import load, sheet, sync_and_wipe, try_call

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P") | {"characteristics": [{"characteristic": "C1", "upper": "10.03"}]})
    tablet.record([twin.measure("P", "C1", "10.01")])
    load(tablet, plant, "plain", "P,C1,10.04")
    tablet.follow("P")
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    if code := try_call(tablet, plant, sheet("P,C1,10.04", "P,C2,10.01"), "plain").get("http"):
        verdict(code < 500, f"the load is refused with {code}")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the second failure was saved, the release is {answer}")
