"""A bad part never reads as good: a value that was taken before a failure does not answer its rework.

A machine measures P at 10.00 and writes a file with no dates, which nobody loads yet. An inspector measures 11.00, and a rework
is ordered. The tablet syncs, and then that file is loaded for the first time. Nobody measures P again.

Right: the release is rejected. With CONTROL=1 the file has its date.
"""

import json
import os

import twin
from entries import release
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    file = fleet.root / "morning.jsonl"
    dated = {"at": "2020-01-01T08:00:00Z"} if CONTROL else {}
    file.write_text(json.dumps(twin.measure("P", "C1", "10.00") | {"gauge": "CMM-1"} | dated))

    [finding] = tablet.record([twin.measure("P", "C1", "11.00")])
    tablet.sync(plant)
    plant.order({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"})
    tablet.sync(plant)
    twin.cli("record", "--data", tablet.data, file, check=False)
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
