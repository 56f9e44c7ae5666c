"""A part fails at 08:00, is accepted as it is, and is released. At 09:00 it fails again at another machine, whose file names its offset.

Both tablets are at +01:00, so the first row's local time equals the second's UTC.
Right: the part is an escape. With CONTROL=1 the second file names no offset.
"""

import os

import twin
from entries import release
from nodes import status_of
from outcome import given, verdict

with twin.fleet() as fleet:
    plant = fleet.lone_plant()

    def load(name: str, time: str) -> None:
        tablet, file = fleet.tablet(), fleet.root / name
        file.write_text(f"Serial,Char,Result,Date\nP,C2,FAIL,{time}\n")
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", "+01:00")
        tablet.record([twin.measure("P", "C1", "10.00")])
        tablet.sync(plant)

    plant.order(twin.plan("P"))
    load("bench.csv", "2026-03-01 08:00")
    [finding] = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "use-as-is"}, release("P"))
    given(status_of(plant, "P") == "released", "no release")
    load("final.csv", "2026-03-01T09:00:00" + ("" if os.environ.get("CONTROL") == "1" else "+01:00"))
    verdict(status_of(plant, "P") == "escape", f"after its second failure the part reads {status_of(plant, 'P')}")
