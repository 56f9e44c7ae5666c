"""A failure of 1 March is disposed of. A second tablet refuses a file with an equal one of 2 March, and then loads that of 1 March.

Right: the release is rejected. With CONTROL=1 the second tablet does not load the older file.
"""

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, first, second = fleet.lone_plant(), fleet.tablet(), fleet.tablet()

    def load(tablet: twin.Node, name: str, rows: str, *options: str) -> int:
        (fleet.root / name).write_text("Serial,Char,Value,Date,Odd\n" + rows)
        return twin.cli("record", "--data", tablet.data, fleet.root / name, *options, check=False).returncode

    plant.order(twin.plan("P"))
    for each in (first, second):
        each.follow("P")
        each.sync(plant)
    load(first, "a.csv", "P,C1,11,2026-03-01 08:00,x\n", "--ignore", "Odd")
    first.sync(plant)
    [finding] = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "use-as-is"})
    given(load(second, "b.csv", "P,C1,11,2026-03-02 09:00,x\n"), "no refusal")
    if not CONTROL:
        load(second, "a.csv", "P,C1,11,2026-03-01 08:00,x\n", "--ignore", "Odd")
    second.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
