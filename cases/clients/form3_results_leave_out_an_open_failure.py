"""Form 3's Results give every value that no rework has made obsolete (K19). Rank 2.

P's first value fails, a rework is ordered, and 10.00 answers it. Then a second tablet, which last synced before all that,
measures 12.00. That finding is open.

Right: Results include 12.00. Wrong: they say just 10.00, and only the comments have the failure. The form takes a value for
one from before the rework if its position is lower than the finding's. With CONTROL=1 the second tablet syncs first.
"""

# expect: fail

import csv
import os

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, first, second = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"))
    for tablet in (first, second):
        tablet.follow("P")
        tablet.sync(plant)
    _, finding = first.record([{"kind": "note", "part": "P", "text": "received"}, twin.measure("P", "C1", "10.20")])
    first.sync(plant)
    plant.order({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"})
    first.sync(plant)
    first.record([twin.measure("P", "C1", "10.00")])
    first.sync(plant)
    if os.environ.get("CONTROL"):
        second.sync(plant)
    second.record([twin.measure("P", "C1", "12.00")])
    second.sync(plant)
    given([it["value"] for it in plant.reading("P")["open_findings"]] == ["12.00"], "only 12.00 is open")
    [row] = csv.DictReader(twin.cli("form3", "--data", plant.data, "P").stdout.decode("utf-8-sig").splitlines())
    verdict("12.00" in row["Results"], f"Results are {row['Results']!r}, beside {row['Additional Data / Comments']!r}")
