"""A timed row fails its plan. It is replaced by mistake, and disposed of. After a wipe, the tablet loads the first file again.

It has lost the plan too, so it sees no failure. If it saved the row, that would be the copy of a withdrawn one.
Right: once the tablet has taken the file, the release is rejected. With CONTROL=1 the file has the limit too.
"""

import os

from _reloads import record

import twin
from entries import release
from nodes import wipe
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"

    def load(value: int, *options: str) -> bool:
        upper = "10.05" if CONTROL else ""
        file.write_text(f"Serial,Char,Value,Time,Upper\nP,C1,{value},2026-01-05 10:00,{upper}\n")
        return not twin.cli("record", "--data", tablet.data, file, *options, check=False).returncode

    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    given(load(11) and load(10, "--replace"), "a load is refused")
    tablet.sync(plant)
    [finding] = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    wipe(tablet)
    tablet.start()
    file.write_text(file.read_text().replace(",10,", ",11,"))
    record(tablet, plant, file, if_asked="--replace")
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
