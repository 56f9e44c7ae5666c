"""A value that the ending plant held while a recall was open is void, also if it came through another plant.

Under e3b2326 a gauge is recalled, and Q's first value is voided. A tablet whose clock is a day fast measures Q again with that gauge, and
delivers to the second plant. The first plant gets that, and ends the recall. R is then measured. The plants are upgraded, and the end is
confirmed. It needs `cc` and TWINLAW_PREVIOUS.

Right: R can be released, and Q cannot.
"""

# needs: earlier releases

from _old_ends import outcome, resolve

import twin
from clocks import Clock
from outcome import given, verdict, within
from releases import earlier_release


def measure(tablet: twin.Node, part: str) -> None:
    tablet.record([twin.measure(part, "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(other)
    twin.converge(plants)


with twin.fleet() as fleet:
    clock = Clock(fleet.root, "tablet")
    with earlier_release("TWINLAW_PREVIOUS"):
        ender, other = plants = fleet.plants(2)
        right, fast = fleet.tablet(), fleet.enrol("tablet").start(env=clock.env)
        clock.set(86_400)
        ender.order(*map(twin.plan, "QR"))
        measure(right, "Q")
        recall = ("recall", "--data", ender.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        measure(fast, "Q")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        measure(right, "R")
        given(within(10, lambda: ender.reading("Q")["measurements"]), "the value from the future does not count")
    for plant in plants:
        plant.kill()
    other.start(ender, ready=False)
    ender.start(other)
    resolve(ender)
    within(10, lambda: not other.reading("Q")["measurements"])
    found = [outcome(other, part) for part in "QR"]
    verdict(found == ["missing-measurement", "accepted"], f"after the end is confirmed, Q and R are {found}")
