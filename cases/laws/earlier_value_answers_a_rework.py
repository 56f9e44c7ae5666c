"""A bad part never reads as good: a value that was taken before a failure does not answer its rework. Rank 1.

A machine measures P at 10.00 and writes a dated file, which nobody loads yet. An hour later an inspector measures 11.00, and
a rework is ordered. The tablet syncs, and then the morning's file is loaded, for the first time. Nobody measures P again.

Right: the release is rejected, or `record` at least warns. The value's own date is before that of the failure and of the
rework. Wrong: with no warning the finding closes and P is released. A void goes by a value's date, and a rework does not.
With CONTROL=1 the file is loaded before the tablet hears of the rework.
"""

# expect: fail

import json
import os
import time

import twin
from entries import release
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    file = fleet.root / "morning.jsonl"
    morning = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
    file.write_text(json.dumps(twin.measure("P", "C1", "10.00") | {"gauge": "CMM-1", "at": morning}) + "\n")

    [finding] = tablet.record([twin.measure("P", "C1", "11.00")])
    tablet.sync(plant)
    plant.order({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"})
    if not os.environ.get("CONTROL"):
        tablet.sync(plant)
    warned = twin.cli("record", "--data", tablet.data, file).stderr.decode()
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(
        answer == "rejected" or "rework" in warned,
        f"the release is {answer}, P reads {plant.reading('P')['status']}, and `record` warned {warned!r}",
    )
