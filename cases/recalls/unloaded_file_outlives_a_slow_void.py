"""A value that was taken before the void of its gauge stays void.

A machine measured P ten minutes ago and wrote a dated file, which nobody has loaded. A plant whose clock is an hour slow voids that
gauge on P. The tablet syncs, and then loads the file.

Right: the release is rejected. With CONTROL=1 the plant's clock is right.
"""

import os
import time

import twin
from clocks import Clock
from entries import release
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    clock.set(0 if CONTROL else -3600)
    plant, tablet = fleet.enrol("plant").start(env=clock.env, options=["--start-alone"]), fleet.tablet()
    taken = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 600))
    plant.order(twin.plan("P"), {"kind": "void", "part": "P", "gauge": "G", "text": "worn"})
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G", "at": taken}])
    tablet.sync(plant)
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
