"""An instrument's clock is 10 s ahead. Its value of gauge `g-7` is voided at once, as `G-7`, and is later sent again.

Right: the copy is void too, so the part is not released. With CONTROL=1 the value has the void's own spelling.
"""

import os
import time
from datetime import UTC, datetime

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    taken = int(time.time()) + 10
    value = twin.measure("P", "C1", "10") | {"at": datetime.fromtimestamp(taken, UTC).isoformat()}
    value["gauge"] = "G-7" if os.environ.get("CONTROL") else "g-7"
    tablet.record([value])
    tablet.sync(plant)
    plant.order({"kind": "void", "part": "P", "gauge": "G-7", "text": "bent"})
    given(not plant.reading("P")["measurements"], "the void has missed the value")
    tablet.sync(plant)
    time.sleep(max(0, taken + 1 - time.time()))
    tablet.record([value])
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release on the copy of a voided value is {answer}")
