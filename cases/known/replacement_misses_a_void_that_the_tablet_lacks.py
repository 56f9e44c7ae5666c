"""A value is voided. Its tablet, which has not heard of that, loads the sheet with a mended work order and `--replace`.

Right: the part is not released. With CONTROL=1 the tablet follows the part, and has heard of the void.
"""

# expect: fail

import os

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(twin.plan("P"))
    if os.environ.get("CONTROL") == "1":
        tablet.follow("P")
    file.write_text("Work Order: W-71\nSerial,Char,Value,Timestamp\nP,C1,10.01,2026-03-02 07:00:05\n")
    twin.cli("record", "--data", tablet.data, file)
    tablet.sync(plant)
    ids = [it["id"] for it in plant.trail("P") if it["kind"] == "measure"]
    plant.order({"kind": "void", "part": "P", "measurements": ids, "text": "bad setup"})
    tablet.sync(plant)
    file.write_text(file.read_text().replace("W-71", "W-17"))
    twin.cli("record", "--data", tablet.data, file, "--replace", check=False)
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
