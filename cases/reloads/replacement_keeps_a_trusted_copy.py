"""Two tablets load one timed file, and one is revoked, so that its copies are voided. The other then corrects one row of the file.

Right: the row that it did not change still counts. With CONTROL=1 no tablet is revoked.
"""

import os

import twin
from outcome import attempt, verdict

TEXT = "Serial,Characteristic,Value,Time\nP,C1,10.01,2026-01-05T10:00:00Z\nP,C2,{},2026-01-05T10:01:00Z\n"

with twin.fleet() as fleet:
    plant, lost, colleague, trusted = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.tablet()
    file = fleet.root / "cmm.csv"
    file.write_text(TEXT.format("10.02"))
    for tablet in lost, trusted:
        twin.cli("record", "--data", tablet.data, file)
    if os.environ.get("CONTROL") == "1":
        lost.sync(plant)
    else:
        lost.sync(colleague)
        twin.cli("revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", plant.data)
        attempt(lambda: colleague.sync(plant))
        twin.until(lambda: any(it.get("by") == "revocation" for it in plant.trail("P")), "the plant voids")
    trusted.follow("P")
    trusted.sync(plant)
    file.write_text(TEXT.format("10.03"))
    twin.cli("record", "--data", trusted.data, file, "--replace")
    trusted.sync(plant)
    values = [it["max"] for it in plant.reading("P")["measurements"].values()]
    verdict(values == ["10.01", "10.03"], f"the values that count are {values}")
