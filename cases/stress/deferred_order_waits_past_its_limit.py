"""A plant holds a failing value that it cannot admit, because the plant with its cause is down. A release is sent.

The release waits for the deferred patches for at most 30 s. So its answer, which is 503, must come within 31.5 s.

CONTROL=1 leaves the failing value out.
"""

# expect: fail

import os
import time

import twin
from entries import release, revise
from outcome import attempt, said, verdict

with twin.fleet() as fleet:
    gone, plant, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    gone.order(revise("P"))
    plant.order(revise("P"))
    tablet.follow("P")
    tablet.sync(gone)
    gone.kill()
    if not os.environ.get("CONTROL"):
        tablet.record([twin.measure("P", "C1", "11")])
        attempt(lambda: tablet.sync(plant))
    began = time.monotonic()
    answer = attempt(lambda: plant.order(release("P")))
    waited = time.monotonic() - began
    verdict(waited < 31.5, f"the release got {said(answer)} after {waited:.1f} s")
