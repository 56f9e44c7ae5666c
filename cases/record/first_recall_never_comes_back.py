"""A fleet's first recall does not come back with a part that has its void, so another part is released on that gauge.

Promises L16 and L17, rank 2. docs/laws.md says that what a restore took of a recall comes back with any part that has it.
The only plant is backed up, and recalls G-7. A tablet fetches P with its void, and adds a note. The plant is restored. The
tablet cannot sync, so the operator brings its files, as docs/operating.md says to. P then shows the recall as open. But a
plant looks for such voids only once the lane of recalls has a recall, so it lists none, and releases Q on a value by G-7.

With CONTROL=1 another gauge was recalled before the backup.
"""

# expect: fail

import json

import _shared
from _shared import CONTROL, backup, keyed, restore

import twin
from outcome import given, said, verdict, withheld, within
from twin import Node


def recall(plant: Node, gauge: str) -> None:
    twin.cli("recall", "--data", plant.data, "--gauge", gauge, "--key", gauge, "--by", "quality-1", "--text", "worn")


def recalled(plant: Node) -> list[str]:
    return [it["gauge"] for it in json.loads(plant.call("GET", "recalls"))["recalls"]]


with _shared.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"), twin.plan("Q"))
    if CONTROL:
        recall(plant, "G-1")
    tablet.follow("P")
    tablet.record([twin.measure(part, "C1", "10.00") | {"gauge": "G-7"} for part in "PQ"])
    tablet.sync(plant)
    copy = backup(plant)
    recall(plant, "G-7")
    tablet.sync(plant)
    tablet.record([{"kind": "note", "part": "P", "text": "to be measured again"}])

    restore(plant, copy)
    plant.start(options=["--start-alone"])
    causes, shift = fleet.root / "causes.suffix", fleet.root / "shift.suffix"
    twin.cli("send", "--data", tablet.data, "--output", shift)
    twin.cli("receive", "--data", plant.data, shift, check=False)
    twin.cli("send", "--data", tablet.data, "--causes", "--output", causes)
    twin.cli("adopt", "--data", plant.data, causes)
    gauges = plant.reading("P")["voided_gauges"]
    given([(gauge["gauge"], gauge["recalled"]) for gauge in gauges] == [("G-7", True)], f"P has the voids {gauges}")

    within(5, lambda: "G-7" in recalled(plant))
    answer = keyed(plant, "release", {"kind": "release", "part": "Q"})
    verdict(
        withheld(answer),
        f"P reads G-7 as recalled, the plant lists recalls of {recalled(plant)}, and the release of Q was {said(answer)}",
    )
