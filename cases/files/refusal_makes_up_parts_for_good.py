"""A shop names its parts PN/1. A file in which nothing fails is tried with no --part, is refused, and is then loaded rightly.

The refusal flags each value under the bare serial. No load withdraws those flags, and the plant lists those parts for good.

Right: the plant has only the real parts. With CONTROL=1 the first try has --part too.
"""

# expect: fail

import json
import os

import twin
from outcome import given, verdict

PARTS, NAMING = ["PN/1", "PN/2"], ["--part", "PN/{serial}"]

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(*map(twin.plan, PARTS))
    tablet.follow(*PARTS)
    tablet.sync(plant)
    file.write_text("Serial,Char,Value,Lower,Upper,Odd\n1,C1,10.00,9.95,10.05,x\n2,C1,10.01,9.95,10.05,x\n")
    options = NAMING if os.environ.get("CONTROL") == "1" else []
    given(twin.cli("record", "--data", tablet.data, file, *options, check=False).returncode, "no refusal")
    twin.cli("record", "--data", tablet.data, file, *NAMING, "--ignore", "Odd")
    tablet.sync(plant)
    listed = [it["part"] for it in json.loads(plant.call("GET", "parts"))["parts"]]
    verdict(listed == PARTS, f"the plant lists {listed}")
