"""A timed log is loaded. The tablet is wiped, and loads the grown log before a sync. After one, it replaces the log by its last row.

Right: only that row counts. The first counts too, since the tablet takes its two loads for two files.
"""

# expect: fail

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "log.csv"

    def load(numbers: list[int], *options: str) -> None:
        rows = "".join(f"P,C{it},10.01,2026-01-05T10:0{it}:00Z\n" for it in numbers)
        file.write_text(f"part,characteristic,value,at\n{rows}")
        twin.cli("record", "--data", tablet.data, file, *options)
        tablet.sync(plant)

    load([1])
    wipe(tablet)
    tablet.start()
    load([1, 2])
    load([2], "--replace")
    counting = list(plant.reading("P")["measurements"])
    verdict(counting == ["C2"], f"these characteristics count: {counting}")
