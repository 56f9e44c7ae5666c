"""A timed, failing sheet is replaced by mistake. The tablet is wiped, and replaces that by the first sheet before a sync.

Right: the failing value counts again.
"""

from _reloads import record

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "sheet.csv"

    def replace_by(value: str) -> None:
        file.write_text(f"part,characteristic,value,upper,at\nP,C1,{value},10.05,2026-01-05T10:15:00Z\n")
        record(tablet, plant, file, "--replace")
        tablet.sync(plant)

    replace_by("10.30")
    replace_by("10.03")
    wipe(tablet)
    tablet.start()
    replace_by("10.30")
    greatest = plant.reading("P")["measurements"]["C1"]["max"]
    verdict(greatest == "10.30", f"the greatest value that counts is {greatest}")
