"""A log is loaded while its last row ends in "2026-03-1". It is loaded again when that row is whole and its oldest row is gone.

Right: the row counts once. With CONTROL=1 the oldest row stays.
"""

import os

import twin
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    head, oldest, cut = "Serial,Char,Value,Time\n", "Q,C1,10.00,2026-03-12 09:00\n", "P,C1,10.01,2026-03-1"
    for text in head + oldest + cut, head + (oldest if CONTROL else "") + cut + "2 10:00:05\n":
        file.write_text(text)
        twin.cli("record", "--data", tablet.data, file, check=False)
    count = tablet.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the row counts {count} times")
