"""Form 3 says nothing false of a characteristic's results.

Two inspectors measure one characteristic whose plan gives no unit: 25.40 mm with gauge G-1, and 1.000 in with G-2. Each
value has its own limits, and passes.

Right: the row does not give 25.40 as inches, and names both gauges. Wrong: "min 1.000, max 25.40", "measured in in", beside
the limits 0.998 to 1.002, with only G-2 as its tooling. With CONTROL=1 both use millimetres and G-1.
"""

# expect: fail

import csv
import io
import os

import outcome
import twin

FIRST = twin.measure("P", "C1", "25.40") | {"unit": "mm", "gauge": "G-1", "lower": "25.35", "upper": "25.45"}
INCHES = twin.measure("P", "C1", "1.000") | {"unit": "in", "gauge": "G-2", "lower": "0.998", "upper": "1.002"}

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": [{"characteristic": "C1"}]})
    tablet.record([FIRST, FIRST if os.environ.get("CONTROL") else INCHES])
    tablet.sync(plant)
    text = twin.cli("form3", "--data", plant.data, "P").stdout.decode("utf-8-sig")
    row = next(csv.DictReader(io.StringIO(text)))
    faults = []
    if "25.40" in row["Results"] and "mm" not in row["Results"] + row["Additional Data / Comments"]:
        faults.append(f"Results is {row['Results']!r}, with the comment {row['Additional Data / Comments']!r}")
    if "G-1" not in text:
        faults.append(f"the tooling is only {row['Designed / Qualified Tooling']!r}")
    outcome.finish(faults, "the row is true")
