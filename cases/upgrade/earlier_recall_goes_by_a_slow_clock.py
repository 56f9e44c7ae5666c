"""A value that was taken before a recall stays void after its end, also if e3b2326 wrote all three.

Under e3b2326 a value is delivered, its gauge is recalled, and the recall is ended at a plant whose clock is an hour slow. The
plant is upgraded. Nothing is measured again. It needs `cc` and TWINLAW_PREVIOUS.

Right: the release is rejected. With CONTROL=1 the plant's clock is right.
"""

# needs: earlier releases

import os

import twin
from clocks import Clock
from entries import release
from outcome import given, verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.enrol("plant").start(env=clock.env), fleet.tablet()
        plant.order(twin.plan("P"))
        tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
        tablet.sync(plant)
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        given(plant.order(release("P"))["verdict"] == "rejected", "the recall does not stop the release")
        clock.set(0 if CONTROL else -3600)
        twin.cli(*recall, "--key", "R-1-end", "--end")
    plant.kill()
    answer = plant.start().order(release("P"))["verdict"]
    verdict(answer == "rejected", f"on a value from before the recall, the release is {answer}")
