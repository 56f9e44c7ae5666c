"""The fourth release loaded a value with a bare date. After the upgrade, its gauge is recalled since 06:00 of that day.

That release wrote no span, so the laws take one from the value's source.
Right: the recall voids it. With CONTROL=1 this release loads the file.
"""

# needs: earlier releases

import os

import twin
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    file = fleet.root / "a.csv"
    file.write_text("Serial,Char,Value,Gauge,Date\nP,C1,10.01,G-3,2026-03-01\n")
    with earlier_release("TWINLAW" if os.environ.get("CONTROL") else "TWINLAW_FOURTH"):
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", "+00:00")
    tablet.kill()
    plant = fleet.lone_plant()
    tablet.start().sync(plant)
    options = ["--gauge", "G-3", "--since", "2026-03-01T06:00:00Z", "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    counts = "C1" in plant.reading("P")["measurements"]
    verdict(not counts, f"the value {'is spared' if counts else 'is void'}")
