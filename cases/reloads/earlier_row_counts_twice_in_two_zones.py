"""Two tablets in different zones load one timed file while they are apart. One has the fourth release, which states no offset.

Right: the value counts once. With CONTROL=1 both tablets have this release.
"""

# expect: limit
# needs: earlier releases

import os

import twin
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, file = fleet.lone_plant(), fleet.root / "a.csv"
    file.write_text("Serial,Char,Value,Date\nP,C1,10.01,2026-03-01 08:00:17\n")
    for build, offset in [("TWINLAW" if CONTROL else "TWINLAW_FOURTH", "+01:00"), ("TWINLAW", "+09:00")]:
        with earlier_release(build):
            tablet = fleet.tablet()
            twin.cli("record", "--data", tablet.data, file, "--utc-offset", offset)
        tablet.kill()
        tablet.start().sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the count is {count}")
