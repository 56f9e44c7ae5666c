"""A line with a `source` fails, and is disposed of as no defect. The tablet is wiped, and loads an equal failure that has no
source, with `--only-new`.

Right: the second failure stops the release. With CONTROL=1 there is no wipe.
"""

import json

from _reloads import record, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(name: str, **details: str) -> None:
        file = fleet.root / name
        file.write_text(json.dumps(twin.measure("P", "C1", "10.06") | details) + "\n")
        record(tablet, plant, file, "--only-new")

    plant.order(twin.plan("P"))
    tablet.record([twin.measure("P", "C1", "10.01")])
    load("cmm.jsonl", source="cmm-1")
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    load("bench.jsonl")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the second failure, the release is {answer}")
