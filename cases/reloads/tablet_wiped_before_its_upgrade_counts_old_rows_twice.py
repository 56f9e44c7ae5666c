"""A tablet of b026280d loads an untimed log and syncs. It is wiped, and is started under that release.

It is then upgraded, and loads the grown log with `--only-new` before its first sync.

Right: the first row counts once. With CONTROL=1 the tablet syncs first.
"""

# expect: limit
# needs: earlier releases

import os

import twin
from nodes import wipe
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"
LOG = "Serial,Char,Value\nP,C1,10.01\n"

with twin.fleet() as fleet:
    file = fleet.root / "a.csv"
    with earlier_release("TWINLAW_FOURTH"):
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        file.write_text(LOG)
        twin.cli("record", "--data", tablet.data, file)
        tablet.sync(plant)
        wipe(tablet)
        tablet.start()
    plant.kill()
    tablet.kill()
    plant.start(options=["--start-alone"])
    tablet.start()
    if CONTROL:
        tablet.sync(plant)
    file.write_text(LOG + "P,C2,10.02\n")
    twin.cli("record", "--data", tablet.data, file, "--only-new")
    tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the first row counts {count} times")
