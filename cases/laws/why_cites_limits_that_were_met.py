"""`why` gives the entries behind a status.

A value of 10.08 fails revision A, whose upper limit is 10.05. Revision B then widens that limit to 10.20. By the laws the
finding stays open, because the value failed the revision that it names. An auditor asks why the part is nonconforming.

Right: the report names the limit that the value broke, or at least does not offer only a limit that it meets as the ground.
CONTROL=1 leaves revision B out.
"""

# expect: fail

import os

import twin
from entries import require
from outcome import given, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    tablet = fleet.tablet()
    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.08")])
    tablet.sync(plant)
    if os.environ.get("CONTROL") != "1":
        plant.order(require("P", ["C1"], "B", "10.20"))
    given(plant.reading("P")["status"] == "nonconforming", "the finding is not open")

    report = twin.cli("why", "--data", plant.data, "P").stdout.decode()
    print(report)
    broken, met = "10.05" in report, "10.20" in report
    verdict(broken or not met, f"the report names the broken limit: {broken}, and the limit that was met: {met}")
