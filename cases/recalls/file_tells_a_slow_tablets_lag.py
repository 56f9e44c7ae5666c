"""A tablet's clock is an hour slow, and the tablet dates a value. It reaches the plant in a file, so no node sees that clock.

Right: a recall since half an hour ago voids the value. With CONTROL=1 the tablet delivers the value itself.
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
    clock.set(-3600)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    if CONTROL:
        tablet.sync(plant)
    else:
        twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix")
        twin.cli("receive", "--data", plant.data, fleet.root / "suffix")
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    counts = "C1" in plant.reading("P")["measurements"]
    verdict(not counts, f"the value {'is spared' if counts else 'is void'}")
