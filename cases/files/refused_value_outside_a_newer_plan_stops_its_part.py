"""A tablet has a part's plan, which is then tightened. Before its next sync, it refuses a file whose value fails only the new plan.

Right: the part is not released. With CONTROL=1 the tablet syncs first.
"""

import os

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(twin.plan("P") | {"revision": "0", "characteristics": [{"characteristic": "C1", "upper": "12"}]})
    tablet.follow("P")
    tablet.sync(plant)
    plant.order(twin.plan("P"))
    if os.environ.get("CONTROL") == "1":
        tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00")])
    file.write_text("Serial,Char,Value,Odd\nP,C1,11,x\n")
    given(twin.cli("record", "--data", tablet.data, file, check=False).returncode, "no refusal")
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
