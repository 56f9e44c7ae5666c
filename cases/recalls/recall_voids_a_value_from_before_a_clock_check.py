"""A tablet's clock falls an hour behind after a sync, and the tablet dates a value. Its next sync shows that it is slow.

The value has no mark of that, and its gauge is recalled since half an hour ago.
Right: the recall voids the value. With CONTROL=1 the tablet delivers another value before it measures.
"""

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, clock = fleet.lone_plant(), fleet.enrol("tablet"), Clock(fleet.root, "tablet")
    tablet.start(env=clock.env)
    tablet.sync(plant)
    clock.set(-3600)
    if CONTROL:
        tablet.record([twin.measure("Q", "C1", "10.00")])
        tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(plant)
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    counts = "C1" in plant.reading("P")["measurements"]
    verdict(not counts, f"the value {'is spared' if counts else 'is void'}")
