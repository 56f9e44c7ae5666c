"""A file with a failing value is refused at a tablet that neither holds nor follows its part. Nobody loads it again.

Right: the part is not released. With CONTROL=1 the tablet follows the part.
"""

import os

import twin
from entries import release, revise
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(revise("P"))
    tablet.follow("P" if CONTROL else "Q")
    file.write_text("Serial,Char,Upper,Value,Odd\nP,C2,5,6,x\n")
    twin.cli("record", "--data", tablet.data, file, check=False)
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
