"""A part has 100,000 measurements, each by a gauge of its own. One order, within every limit, voids those gauges on it.

The plant may take its time over that order, or refuse it. Meanwhile each hold on another part must be answered within 6 s.

CONTROL=1 voids as many gauges that the part never had.
"""

# run: by hand

import os
import threading
import time

import twin
from entries import hold, require
from outcome import given, reply, verdict

COUNT, VOIDED = 100_000, "H" if os.environ.get("CONTROL") else "G"

with twin.fleet() as fleet:
    plant, tablet, answers, longest = fleet.plants(1)[0], fleet.tablet(), [], 0.0
    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record(twin.measure("P", "C1", "10") | {"gauge": f"G{number}"} for number in range(COUNT))
    tablet.sync(plant)
    given(plant.reading("P")["measurements"]["C1"]["count"] == COUNT, "the plant lacks the measurements")
    steps = [{"kind": "void", "part": "P", "gauge": f"{VOIDED}{number}", "text": "drift"} for number in range(COUNT)]
    large = threading.Thread(target=lambda: answers.append(reply(lambda: plant.order(*steps))))
    large.start()
    while large.is_alive():
        began = time.monotonic()
        plant.order(hold("other"))
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    verdict(longest < 6, f"the large order got {answers[0]}, and a hold on another part waited {longest:.1f} s")
