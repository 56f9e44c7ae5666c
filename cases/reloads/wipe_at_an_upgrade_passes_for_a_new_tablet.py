"""A tablet of release 0.2.0-dev loads an untimed log. It is wiped and upgraded, and loads the log with one more row.

That release left no spare file, so only the folder's time shows that it has run.
Right: the first row counts once. With CONTROL=1 the tablet starts once between the upgrade and the wipe.
"""

# needs: earlier releases

import os

import twin
from nodes import wipe
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    file = fleet.root / "a.csv"
    file.write_text("Serial,Char,Value\nP,C1,10.01\n")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        twin.cli("record", "--data", tablet.data, file)
        tablet.sync(plant)
        unused = fleet.enrol("tablet")
    if twin.cli("record", "--data", unused.start().data, file, check=False).returncode:
        verdict(False, "an unused tablet refuses the file")
    plant.kill()
    tablet.kill()
    plant.start(options=["--start-alone"])
    if CONTROL:
        tablet.start()
    wipe(tablet)
    tablet.start()
    file.write_text(file.read_text() + "P,C2,10.02\n")
    twin.cli("record", "--data", tablet.data, file, check=False)
    tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the row counts {count} times")
