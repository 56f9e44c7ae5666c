"""A sheet with no times is loaded, and its part is released. The value is voided, so the part is an escape.

A second tablet, which does not follow the part, is then given the same sheet with no option. The fleet has three plants.

Right: the part is an escape at each plant, with one hold. With CONTROL=1 the second tablet loads nothing.
"""

import os

import twin
from entries import release
from outcome import given, verdict, within

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plants, first, second, file = fleet.plants(3), fleet.tablet(), fleet.tablet(), fleet.root / "a.csv"
    file.write_text("Serial,Char,Value\nP,C1,10.01\n")
    twin.cli("record", "--data", first.data, file)
    first.sync(plants[0])
    given(plants[0].order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    ids = [it["id"] for it in plants[0].trail("P") if it["kind"] == "measure"]
    plants[0].order({"kind": "void", "part": "P", "measurements": ids, "text": "bad setup"})
    if not CONTROL:
        twin.cli("record", "--data", second.data, file)
    second.sync(plants[2])
    twin.converge(plants)

    def shown() -> list[tuple[str, int]]:
        return [(it["status"], len(it["holds"])) for it in (plant.reading("P") for plant in plants)]

    verdict(within(30, lambda: shown() == [("escape", 0 if CONTROL else 1)] * 3), f"the plants show {shown()}")
