"""An upgrade must make no escape of a sound part because a value on another part is dated in the future (P8).

Under e3b2326 a tablet whose clock is a day fast measures Q. The gauge is recalled, and that is ended. Another tablet measures P and R, and
P is released. Then the plant is upgraded. It needs `cc` and TWINLAW_PREVIOUS.

Right: P stays released, and Q's value is void. R can be released once the end is confirmed, and Q still cannot.
"""

# needs: earlier releases

from _old_ends import outcome, resolve

import twin
from clocks import Clock
from entries import release
from outcome import given, verdict, within
from releases import earlier_release

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "fast")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        fast = fleet.enrol("tablet").start(env=clock.env)
        clock.set(86_400)
        plant.order(*map(twin.plan, "PQR"))
        fast.record([twin.measure("Q", "C1", "10.00") | {"gauge": "G-3"}])
        fast.sync(plant)
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        tablet.record([twin.measure(part, "C1", "10.00") | {"gauge": "G-3"} for part in "PR"])
        tablet.sync(plant)
        given(plant.order(release("P"))["verdict"] == "accepted", "P is not released")
    plant.kill()
    plant.start()
    is_void = within(10, lambda: not plant.reading("Q")["measurements"])
    found = [plant.reading("P")["status"], outcome(plant, "R")]
    resolve(plant)
    found += [plant.reading("P")["status"], outcome(plant, "R"), outcome(plant, "Q")]
    verdict(
        is_void and found == ["released", "recall-in-doubt", "released", "accepted", "missing-measurement"],
        f"Q's value is {'void' if is_void else 'not void'}. P, R, and after the resolve P, R and Q: {found}",
    )
