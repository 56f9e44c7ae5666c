"""Two tablets in different zones load one sheet while they are apart. Its time is in its head.

Right: the value counts once. With CONTROL=1 the zones are the same.
"""

import os

import twin
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, file = fleet.lone_plant(), fleet.root / "a.csv"
    file.write_text("Inspection Date:,2026-03-02 08:00:17\nSerial,Char,Value,Gauge\nP,C1,10.01,G-3\n")
    for offset in ("+01:00", "+01:00" if CONTROL else "+09:00"):
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", offset)
        tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the value counts {count} times")
