"""A timed log is loaded, and grows. The tablet is wiped. It loads a version with another last row while only a carrier has those
loads, and then gives `--replace`.

Right: the row that was dropped is withdrawn. With CONTROL=1 there is no wipe.
"""

import os

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, carrier, file = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.root / "log.csv"

    def load(numbers: list[int], *options: str) -> None:
        rows = "".join(f"P,C{it},10.01,2026-01-05T10:0{it}:00Z\n" for it in numbers)
        file.write_text(f"part,characteristic,value,at\n{rows}")
        twin.cli("record", "--data", tablet.data, file, *options)

    load([1])
    load([1, 2])
    tablet.sync(carrier)
    if os.environ.get("CONTROL") != "1":
        wipe(tablet)
        tablet.start()
    tablet.sync(plant)
    load([1, 3], "--only-new")
    for node in carrier, tablet:
        node.sync(plant)
    load([1, 3], "--replace")
    tablet.sync(plant)
    counting = list(plant.reading("P")["measurements"])
    verdict(counting == ["C1", "C3"], f"these characteristics count: {counting}")
