"""One row of a passing sheet is corrected. The tablet is wiped, and loads the corrected sheet with no option before a sync.

Right: each row counts once.
"""

from _reloads import record

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "sheet.csv"

    def load(value: str, *options: str) -> None:
        file.write_text(f"part,characteristic,value,lower,upper\nP,C1,{value},9.95,10.05\nP,C2,10.03,9.95,10.05\n")
        record(tablet, plant, file, *options, if_asked="--only-new")
        tablet.sync(plant)

    load("10.01")
    load("10.02", "--replace")
    wipe(tablet)
    tablet.start()
    load("10.02")
    counts = [it["count"] for it in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")
