"""A tablet of an earlier release loads an untimed log and syncs. It is wiped, and started and synced under that release.

Later it is upgraded and synced twice, and loads the log with one more row, with `--only-new` as the changelog says.
Right: the first row counts once. With CONTROL=1 the tablet is not started between its wipe and its upgrade.
"""

# needs: earlier releases

import os

import twin
from nodes import wipe
from outcome import finish
from releases import earlier_release

CONTROL, faults = os.environ.get("CONTROL") == "1", []

for release in ("TWINLAW_LAST", "TWINLAW_FOURTH"):
    with twin.fleet() as fleet:
        file = fleet.root / "a.csv"
        file.write_text("Serial,Char,Value\nP,C1,10.01\n")
        with earlier_release(release):
            plant, tablet = fleet.lone_plant(), fleet.tablet()
            twin.cli("record", "--data", tablet.data, file)
            tablet.sync(plant)
            wipe(tablet)
            if not CONTROL:
                tablet.start().sync(plant)
        plant.kill()
        tablet.kill()
        plant.start(options=["--start-alone"])
        tablet.start().sync(plant)
        tablet.sync(plant)
        file.write_text(file.read_text() + "P,C2,10.02\n")
        twin.cli("record", "--data", tablet.data, file, "--only-new", check=False)
        tablet.sync(plant)
        if (count := plant.reading("P")["measurements"]["C1"]["count"]) != 1:
            faults.append(f"from {release}, the row counts {count} times")
finish(faults, "the row counts once")
