"""A plant's clock is a month fast for one sync, and is put right. The tablet's clock is always right, as its next sync shows.

A later recall is since half an hour ago, and the value is of 20 days ago.
Right: the part stays released. With CONTROL=1 the plant's clock does not jump.
"""

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from entries import release
from nodes import status_of
from outcome import given, verdict


def ago(span: timedelta) -> str:
    return f"{datetime.now(UTC) - span:%Y-%m-%dT%H:%M:%SZ}"


CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    plant, tablet = fleet.enrol("plant").start(options=["--start-alone"], env=clock.env), fleet.tablet()
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3", "at": ago(timedelta(days=20))}])
    tablet.sync(plant)
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    for offset in (0 if CONTROL else 30 * 86400, 0):
        clock.set(offset)
        tablet.record([twin.measure("Q", "C1", "10.00")])
        tablet.sync(plant)
    options = ["--since", ago(timedelta(minutes=30)), "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, "--gauge", "G-3", *options)
    verdict(status_of(plant, "P") == "released", f"the part reads {status_of(plant, 'P')}")
