"""A row says that it was inspected to revision B, and the plan is A. This release loads it, and the part's release is rejected.

Then a tablet of the fourth release delivers the same file, without the revision.
Right: the release is still rejected. With CONTROL=1 both tablets have this release.
"""

# needs: earlier releases

import os

import twin
from entries import release
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    plant, new, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    file.write_text("Serial,Char,Value,Date,Comment\nP,C1,10.01,2026-03-01 08:00,per drawing rev B\n")
    with earlier_release("TWINLAW" if os.environ.get("CONTROL") == "1" else "TWINLAW_FOURTH"):
        old = fleet.tablet()
        twin.cli("record", "--data", old.data, file)
    new.record([{"kind": "note", "part": "P", "text": "arrived"}] * 4)
    twin.cli("record", "--data", new.data, file)
    new.sync(plant)
    plant.order(twin.plan("P"))
    given(plant.order(release("P"))["verdict"] == "rejected", "the revision was not read")
    old.kill()
    old.start().sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
