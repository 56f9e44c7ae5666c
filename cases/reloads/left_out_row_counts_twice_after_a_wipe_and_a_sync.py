"""A tablet loads a log with --only-new, which leaves out P's row, since another tablet has loaded that.

It is wiped, syncs, and loads the log in the same way. It has saved no row of P, and no longer follows that part.
Right: P's value counts once. With CONTROL=1 there is no wipe.
"""

import os

import twin
from nodes import wipe
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, other, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.root / "log.csv"
    file.write_text("part,characteristic,value,upper\nP,C1,10.01,10.05\n")
    twin.cli("record", "--data", other.data, file)
    other.sync(plant)
    tablet.follow("P")
    tablet.sync(plant)
    file.write_text(file.read_text() + "Q,C1,10.02,10.05\n")
    twin.cli("record", "--data", tablet.data, file, "--only-new")
    tablet.sync(plant)
    if not CONTROL:
        wipe(tablet)
        tablet.start().sync(plant)
    twin.cli("record", "--data", tablet.data, file, "--only-new")
    tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the value counts {count} times")
