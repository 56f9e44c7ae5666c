"""A slow tablet's value reaches the plant in a file, and its part is released. The gauge is recalled. Then the plant sees the slow clock.

Right: the part becomes an escape. With CONTROL=1 the plant sees the clock before the recall.
"""

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from entries import release
from nodes import status_of
from outcome import given, verdict, within

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, clock = fleet.lone_plant(), Clock(fleet.root, "tablet")
    tablet = fleet.enrol("tablet").start(env=clock.env)
    clock.set(-3600)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix")
    twin.cli("receive", "--data", plant.data, fleet.root / "suffix")
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    tablet.record([twin.measure("Q", "C1", "10.00")])
    if CONTROL:
        tablet.sync(plant)
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    tablet.sync(plant)
    is_escape = within(20, lambda: status_of(plant, "P") == "escape")
    verdict(is_escape, f"the part reads {status_of(plant, 'P')}")
