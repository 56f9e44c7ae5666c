"""L18. A value from before a recall counts, if e3b2326 ended that by a slow clock and no plant held a value that shows it.

Under e3b2326 a tablet measures P and stays offline. A plant whose clock is an hour slow recalls the gauge and ends that. The tablet then
delivers, and the plant is upgraded. It needs `cc` and TWINLAW_PREVIOUS.

Right: the release is rejected. With CONTROL=1 the plant's clock is right.
"""

# expect: fail
# needs: earlier releases

import _faults
from _clock import Clock
from _faults import CONTROL

import twin
from entries import release
from outcome import verdict
from releases import earlier_release

with _faults.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.enrol("plant").start(env=clock.env), fleet.tablet()
        plant.order(twin.plan("P"))
        tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
        clock.set(0 if CONTROL else -3600)
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        tablet.sync(plant)
    plant.kill()
    plant.start()
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"on a value from before the recall, the release is {answer}")
