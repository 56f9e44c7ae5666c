"""A tablet is an hour slow, and gives a value to a carrier that has a standing link (--peer) to the plant.

Right: a recall since half an hour ago voids the value. With CONTROL=1 the carrier syncs by hand.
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
    plant, tablet, clock = fleet.lone_plant(), fleet.enrol("tablet"), Clock(fleet.root, "tablet")
    clock.set(-3600)
    tablet.start(env=clock.env)
    carrier = fleet.enrol("tablet").start(*([] if CONTROL else [plant]))
    carrier.record([twin.measure("Q", "C1", "10.00")])
    twin.until(lambda: CONTROL or plant.trail("Q"), "the link is up")
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(carrier)
    if CONTROL:
        carrier.sync(plant)
    twin.until(lambda: plant.trail("P"), "the value arrives")
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    status = status_of(plant, "P")
    verdict(status != "released", f"the part reads {status}")
