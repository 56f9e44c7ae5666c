"""A tablet is an hour slow, and has a standing link (--peer) to a carrier. It records a value, and the carrier syncs with the plant.

Right: a recall since half an hour ago voids the value. With CONTROL=1 the tablet syncs with the carrier by hand.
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
    carrier = fleet.tablet()
    clock.set(-3600)
    tablet.start(*([] if CONTROL else [carrier]), env=clock.env)

    def deliver(part: str) -> object:
        if CONTROL:
            tablet.sync(carrier)
        carrier.sync(plant)
        return plant.trail(part)

    tablet.record([twin.measure("Q", "C1", "10.00")])
    twin.until(lambda: deliver("Q"), "the link is up")
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    twin.until(lambda: deliver("P"), "the value arrives")
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    since = f"{datetime.now(UTC) - timedelta(minutes=30):%Y-%m-%dT%H:%M:%SZ}"
    options = ["--gauge", "G-3", "--since", since, "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    status = status_of(plant, "P")
    verdict(status != "released", f"the part reads {status}")
