"""A keyed call that is repeated after a restore makes an escape of a sound, released part.

P is reworked, and Q's gauge is voided. One keyed call measures both again,
and both are released. The tablet is restored from before those orders, and the client repeats the call offline. The new copies saw
neither order, and the laws take the worst of the copies.

Right: both stay released. Wrong: both are escapes. This follows spec/laws.md to the letter. With CONTROL=1 the tablet syncs first.
"""

from _repeats import CONTROL, agreed, backup, call, restore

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
    copy = backup(tablet)
    plant.order(
        {"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"},
        {"kind": "void", "part": "Q", "gauge": "G", "text": "dropped"},
    )
    tablet.sync(plant)
    call(tablet, "again", *good)
    tablet.sync(plant)
    given(plant.order(*map(release, "PQ"))["verdict"] == "accepted", "they were not released")

    restore(tablet, copy)
    if CONTROL:
        tablet.sync(plant)
    given("ids" in call(tablet, "again", *good), "the repeat failed")
    tablet.sync(plant)
    statuses = [agreed(plant, part)["status"] for part in "PQ"]
    verdict(statuses == ["released"] * 2, f"after the repeat, P and Q read {statuses}")
