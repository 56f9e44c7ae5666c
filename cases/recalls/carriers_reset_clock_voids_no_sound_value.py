"""A carrier takes a value of two days ago from a tablet whose clock is right. Its own clock is a month fast, and is put right on the way.

The plant is told of a check that lies a month in its own future.
Right: a recall since half an hour ago spares the value. With CONTROL=1 the clock of the carrier is always right.
"""

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from entries import release
from nodes import status_of
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet, clock = fleet.lone_plant(), fleet.tablet(), Clock(fleet.root, "carrier")
    carrier = fleet.enrol("tablet").start(env=clock.env)
    clock.set(0 if CONTROL else 30 * 86400)
    at = f"{datetime.now(UTC) - timedelta(days=2):%Y-%m-%dT%H:%M:%SZ}"
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3", "at": at}])
    tablet.sync(carrier)
    clock.set(0)
    carrier.sync(plant)
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    status = status_of(plant, "P")
    verdict(status == "released", f"the part reads {status}")
