"""A DFQ value is marked invalid, and is measured again. Its flag is disposed of, and the part is released.

A copy of the file with an unknown field is then refused at the same tablet, which has no plan for the part.

Right: the part stays released, since all of the file is recorded. With CONTROL=1 the file has no invalid value.
"""

import os

import twin
from entries import release
from outcome import given, verdict

INVALID = "K0001/1 99\nK0002/1 290\nK0004/1 12.03.2026/10:00:05\nK0014/1 P\n"
VALID = "K0001/1 10.01\nK0002/1 0\nK0004/1 12.03.2026/10:01:05\nK0014/1 P\n"
VALUES = "K2001/1 C1\n" + ("" if os.environ.get("CONTROL") == "1" else INVALID) + VALID

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.dfq"
    plant.order(twin.plan("P"))
    file.write_text("K0100 1\n" + VALUES)
    twin.cli("record", "--data", tablet.data, file)
    tablet.sync(plant)
    for finding in plant.reading("P")["open_findings"]:
        plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    given(plant.order(release("P"))["verdict"] == "accepted", "no release")
    file.write_text("K0100 1\nK9999 x\n" + VALUES)
    given(twin.cli("record", "--data", tablet.data, file, check=False).returncode, "no refusal")
    tablet.sync(plant)
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status}")
