"""Two tablets at +01:00 load one failing row, from two exports that spell its time differently.

Right: each part has one finding. With CONTROL=1 both spell it alike.
"""

import os

import twin
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, file = fleet.lone_plant(), fleet.root / "a.csv"
    plant.order(twin.plan("P"), twin.plan("Q"))
    plain = ("2026-03-01 08:00", "2026-03-01 08:00")
    for first, second in [plain, plain if CONTROL else ("2026-03-01 08:00 CET", "20260301T080000")]:
        tablet = fleet.tablet()
        file.write_text(f"Serial,Char,Value,Date\nP,C1,11,{first}\nQ,C1,11,{second}\n")
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", "+01:00")
        tablet.sync(plant)
    counts = [len(plant.reading(part)["open_findings"]) for part in "PQ"]
    verdict(counts == [1, 1], f"the findings number {counts}")
