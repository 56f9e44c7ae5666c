"""An undated failure is disposed of. A retest fails alike. Its file is given with --again, and is refused for an unknown column.

Right: the release is rejected, since the user said that the row is new. With CONTROL=1 the column is ignored.
"""

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, first, second = fleet.lone_plant(), fleet.tablet(), fleet.tablet()

    def load(tablet: twin.Node, name: str, rows: str, *options: str) -> int:
        (fleet.root / name).write_text("Serial,Char,Value,Odd\n" + rows)
        return twin.cli("record", "--data", tablet.data, fleet.root / name, *options, check=False).returncode

    plant.order(twin.plan("P"))
    for each in (first, second):
        each.follow("P")
        each.sync(plant)
    load(first, "a.csv", "P,C1,11,x\n", "--ignore", "Odd")
    first.sync(plant)
    [finding] = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "use-as-is"})
    is_refused = load(first, "b.csv", "P,C1,11,y\n", "--again", *(["--ignore", "Odd"] if CONTROL else []))
    given(CONTROL or is_refused, "no refusal")
    first.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
