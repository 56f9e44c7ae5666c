"""Two tablets load one timed file while they are apart. One has the fourth release, which drops the lot in its title.

Right: the value counts once. With CONTROL=1 both tablets have this release.
"""

# needs: earlier releases

import os

import twin
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    file, tablets = fleet.root / "a.csv", []
    file.write_text("Final inspection - Lot 4711\nSerial,Char,Value,Date\nP,C1,10.01,2026-03-01 08:00:17\n")
    for build in ("TWINLAW" if CONTROL else "TWINLAW_FOURTH", "TWINLAW"):
        with earlier_release(build):
            tablets.append(fleet.tablet())
            twin.cli("record", "--data", tablets[-1].data, file)
    plant = fleet.lone_plant()
    for tablet in tablets:
        tablet.kill()
        tablet.start().sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the count is {count}")
