"""An upgrade must make no escape of a sound part because a plant was cut off when a recall ended. All clocks are right (P8).

Under e3b2326 a gauge is recalled. One plant of three is cut off, and another ends the recall. P is measured again and released. A value
for Q then reaches the cut-off plant, which voids it. The split heals, and both values count. That void is no sign of a slow
clock. It needs `cc` and TWINLAW_PREVIOUS.

Right: after the upgrade P stays released, and Q's value counts. Wrong: it is an escape. With CONTROL=1 the split heals before Q is measured.
"""

# needs: earlier releases

import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import release
from outcome import given, verdict, within
from releases import earlier_release


def measure(part: str, plant: twin.Node) -> None:
    time.sleep(2)
    tablet.record([twin.measure(part, "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(plant)


with splits.fleet() as fleet:
    wires = Wires(fleet)
    with earlier_release("TWINLAW_PREVIOUS"):
        plants, tablet = wires.plants(3), fleet.tablet()
        near, far = plants[0], plants[2]
        near.order(*map(twin.plan, "PQ"))
        measure("P", near)
        recall = ("recall", "--data", near.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.converge(plants)
        wires.split(far)
        twin.cli(*recall, "--key", "R-1-end", "--end")
        measure("P", near)
        given(near.order(release("P"))["verdict"] == "accepted", "P is not released")
        if CONTROL:
            wires.split()
            twin.converge(plants)
        tablet = fleet.tablet()
        measure("Q", far)
        given(CONTROL or within(10, lambda: not far.reading("Q")["measurements"]), "Q's value is not voided")
        wires.split()
        given(within(20, lambda: near.reading("Q")["measurements"]), "Q's value does not count")
        twin.converge(plants)
        given(near.reading("P")["status"] == "released", "P does not stay released")
    for plant in plants:
        plant.kill()
    for plant in plants:
        wires.start(plant, *plants, ready=False)
    twin.until(lambda: all(plant.status()["ready"] for plant in plants), "the plants are ready")
    within(8, lambda: near.reading("P")["status"] != "released")
    status, counting = near.reading("P")["status"], list(near.reading("Q")["measurements"])
    verdict((status, counting) == ("released", ["C1"]), f"after the upgrade, P reads {status} and Q has {counting}")
