"""A file has a value outside its part's plan. It is refused at a tablet that does not follow the part. Nobody loads it again.

Right: the part is not released. With CONTROL=1 the tablet follows the part.
"""

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(twin.plan("P"))
    tablet.follow("P" if CONTROL else "Q")
    tablet.sync(plant)
    other = fleet.tablet()
    other.record([twin.measure("P", "C1", "10.00")])
    other.sync(plant)
    file.write_text("Serial,Char,Value,Odd\nP,C1,11,x\n")
    given(twin.cli("record", "--data", tablet.data, file, check=False).returncode, "no refusal")
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
