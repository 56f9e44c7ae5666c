"""A value that was taken after a new revision must make no escape, even if its tablet syncs only to load the file.

See "Releases" in spec/laws.md. Every clock is right. P is released, and then revised to wider limits. A machine measures it within
those and outside the old ones. Then the tablet syncs and loads the dated file. It heard of the revision after the value's date, and
only the order's age at the plant tells this from late_value_outlives_a_slow_revision.py.

Right: P can be released again. Wrong: it reads `escape`. With CONTROL=1 the tablet also syncs before the machine measures.
"""

import time
from datetime import UTC, datetime

from _repeats import CONTROL, agreed

import twin
from entries import release, require
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "P is not released")
    plant.order(require("P", ["C1"], "B", "11.1"))
    if CONTROL:
        tablet.sync(plant)
    time.sleep(1.1)
    taken = datetime.now(UTC).isoformat()
    time.sleep(1.1)
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "11") | {"at": taken}])
    tablet.sync(plant)
    status, answer = agreed(plant, "P")["status"], plant.order(release("P"))["verdict"]
    verdict(answer == "accepted", f"P reads {status}, and its release is {answer}")
