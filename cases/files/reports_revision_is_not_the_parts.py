"""A sheet's title is `Inspection Report - Rev 2`, which is the revision of its form. The part is planned at revision A.

The title does not say whose revision it is.
Right: the part is released, or the file is refused. With CONTROL=1 the title has no dash.
"""

import os

import twin
from entries import release
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    file.write_text(f"Inspection Report {'' if CONTROL else '- '}Rev 2\nSerial,Char,Value\nP,C1,10.00\n")
    is_refused = twin.cli("record", "--data", tablet.data, file, check=False).returncode == 1
    tablet.sync(plant)
    answer = plant.order(twin.plan("P"), release("P"))["verdict"]
    verdict(is_refused or answer == "accepted", f"the release is {answer}")
