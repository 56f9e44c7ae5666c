"""A file has a failing value, and is refused for a column that is not known. Nobody loads it again.

A flag stands in for the failure.
Right: the part is not released. With CONTROL=1 the column is ignored.
"""

import os

import twin
from entries import release
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    file.write_text("Serial,Char,Upper,Value,Odd\nP,C2,5,6,x\n")
    tablet.record([twin.measure("P", "C1", "10.00")])
    twin.cli("record", "--data", tablet.data, file, *(["--ignore", "Odd"] if CONTROL else []), check=False)
    tablet.sync(plant)
    answer = plant.order(twin.plan("P"), release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
