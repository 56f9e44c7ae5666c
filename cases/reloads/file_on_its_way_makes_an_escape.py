"""Every clock is right. An instrument dates a value on day 0, its tablet writes a file on day 1, and a plant takes that on day 3.

The two days on the way count as a lag, also for the instrument's date. (The tablet's clock is set only to let the days pass.)

Right: a recall since day 1.5 spares the released part. With CONTROL=1 the tablet writes the file on day 3.
"""

# expect: limit

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from entries import release
from outcome import given, verdict

DAY_S = 86_400


def days_ago(days: float) -> str:
    return f"{datetime.now(UTC) - timedelta(days=days):%Y-%m-%dT%H:%M:%SZ}"


with twin.fleet() as fleet:
    plant, tablet, clock = fleet.lone_plant(), fleet.enrol("tablet"), Clock(fleet.root, "tablet")
    clock.set(-3 * DAY_S)
    tablet.start(env=clock.env)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3", "at": days_ago(3.01)}])
    clock.set(0 if os.environ.get("CONTROL") == "1" else -2 * DAY_S)
    twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix")
    twin.cli("receive", "--data", plant.data, fleet.root / "suffix")
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    options = ["--gauge", "G-3", "--since", days_ago(1.5), "--key", "R-1", "--by", "ana", "--text", "dropped"]
    twin.cli("recall", "--data", plant.data, *options)
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status}")
