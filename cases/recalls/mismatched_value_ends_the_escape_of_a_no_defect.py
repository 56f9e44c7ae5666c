"""A value fails on G-2, passes on G-1, and is disposed of as `no-defect`. G-1 is recalled, so the released part is an escape.
A value from another operation then arrives. The tablet says that it does not "replace a voided value".

Right: the part stays an escape, since its only value for the plan fails. With BARE=1 the late patch is a verdict with no value,
which meets no line that has limits. With CONTROL=1 nothing arrives.
"""

import os

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P") | {"demands": {"operation": "60"}})
    tablet.follow("P")
    tablet.sync(plant)
    final = {"fields": {"operation": "60"}}
    failure, _ = tablet.record(
        twin.measure("P", "C1", value) | final | {"gauge": gauge} for value, gauge in [("11", "G-2"), ("10", "G-1")]
    )
    tablet.sync(plant)
    plant.order({"kind": "dispose", "part": "P", "finding": failure, "verdict": "no-defect"}, release("P"))
    twin.cli("recall", "--data", plant.data, "--gauge", "G-1", "--key", "R-1", "--by", "ana", "--text", "bent")
    given(plant.reading("P")["status"] == "escape", "the recall makes no escape")
    late = twin.measure("P", "C1", "10") | {"fields": {"operation": "20"}}
    if os.environ.get("BARE"):
        late = {"kind": "measure", "part": "P", "characteristic": "C1", "verdict": "pass"}
    if not os.environ.get("CONTROL"):
        tablet.record([late])
    tablet.sync(plant)
    status = plant.reading("P")["status"]
    verdict(status == "escape", f"the part reads {status}, and a new release is {plant.order(release('P'))['verdict']}")
