"""An upgrade makes an escape of a sound part, since a value on another part is dated in the future (P8, L18).

Under e3b2326 a tablet whose clock is a day fast measures Q. The gauge is recalled, and that is ended. Another tablet measures P, which is
released. After the upgrade, the plant takes Q's value as a sign that its own clock was slow. It needs `cc` and TWINLAW_PREVIOUS.

Right: P stays released. Wrong: it is an escape. With CONTROL=1 the first tablet's clock is right.
"""

# expect: fail
# needs: earlier releases

import _faults
from _clock import Clock
from _faults import CONTROL

import twin
from entries import release
from outcome import given, verdict, within
from releases import earlier_release

with _faults.fleet() as fleet:
    clock = Clock(fleet.root, "fast")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        fast = fleet.enrol("tablet").start(env=clock.env)
        clock.set(0 if CONTROL else 86_400)
        plant.order(*map(twin.plan, "PQ"))
        fast.record([twin.measure("Q", "C1", "10.00") | {"gauge": "G-3"}])
        fast.sync(plant)
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
        tablet.sync(plant)
        given(plant.order(release("P"))["verdict"] == "accepted", "P is not released")
    plant.kill()
    plant.start()
    given(plant.order(release("Q"))["verdict"] == "rejected", "Q's recalled value counts")
    within(5, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released", f"after the upgrade, P reads {status}")
