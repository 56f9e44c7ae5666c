"""A slow clock at the plant that ends a release must not clear a value from before that end.

See "What a tablet records" in spec/laws.md. P was released two hours ago under revision A (up to 10.05).
Ten minutes ago a machine measured 11 and wrote a dated file. Now a plant whose clock is an hour slow gives P revision B (up to 12),
which ends the release. The tablet syncs and loads the value. Its date is after the end's receipt, so only B binds it.

Right: P is an escape, and a new release is rejected. Wrong: there is no finding and no warning, and P is released again.
With CONTROL=1 the plant's clock is right when it ends the release.
"""

import os
from datetime import UTC, datetime, timedelta

import twin
from clocks import Clock
from entries import release, require
from outcome import given, verdict

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    clock.set(-7200)  # This stands for the two hours that have passed since the release.
    plant, tablet = fleet.enrol("plant").start(env=clock.env, options=["--start-alone"]), fleet.tablet()
    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "P was not released")
    taken = datetime.now(UTC) - timedelta(minutes=10)
    clock.set(0 if os.environ.get("CONTROL") == "1" else -3600)
    given(plant.order(require("P", ["C1"], "B", "12"))["verdict"] == "accepted", "P was not revised")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "11") | {"at": taken.strftime("%Y-%m-%dT%H:%M:%SZ")}])
    tablet.sync(plant)
    status, answer = plant.reading("P")["status"], plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"P read {status}, and a new release is {answer}")
