"""A keyed call that is repeated at a plain copy of a tablet's folder makes an escape of a sound, released part.

P is reworked, and Q's gauge is voided. One keyed call measures both again,
and both are released. A copy of the folder from before those orders is put back, and the client repeats the call offline. The new copies saw
neither order. It needs a file system that keeps times of birth.

Right: both stay released. Wrong: both are escapes. With CONTROL=1 the tablet syncs first.
"""

import shutil

from _repeats import CONTROL, agreed, call

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(*map(twin.plan, "PQ"))
    tablet.follow(*"PQ")
    tablet.sync(plant)
    good = [twin.measure(part, "C1", "10.00") | {"gauge": "G"} for part in "PQ"]
    finding, _ = tablet.record([twin.measure("P", "C1", "11"), good[1]])
    tablet.sync(plant)
    tablet.kill()
    copy = shutil.copytree(tablet.data, fleet.root / "copy")
    tablet.start()
    plant.order(
        {"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"},
        {"kind": "void", "part": "Q", "gauge": "G", "text": "dropped"},
    )
    tablet.sync(plant)
    call(tablet, "again", *good)
    tablet.sync(plant)
    given(plant.order(*map(release, "PQ"))["verdict"] == "accepted", "they were not released")

    tablet.kill()
    shutil.rmtree(tablet.data)
    copy.rename(tablet.data)
    tablet.start()
    if CONTROL:
        tablet.sync(plant)
    given("ids" in call(tablet, "again", *good), "the repeat failed")
    tablet.sync(plant)
    statuses = [agreed(plant, part)["status"] for part in "PQ"]
    verdict(statuses == ["released"] * 2, f"after the repeat, P and Q read {statuses}")
