"""A value that was taken before a recall stays void after its end, also if e3b2326 wrote all three.

Under e3b2326 a value is delivered, its gauge is recalled, and the recall is ended, both at a plant whose clock is an hour slow. Another
tablet delivers an old value only after that. The plant is upgraded. Nothing is measured again. This is done with a void between the two
orders, and with one order that has both steps. It needs `cc` and TWINLAW_PREVIOUS.

Right: the first value is void. A release on the second is rejected and names the recall, and that value is void once the end is corrected.
"""

# needs: earlier releases

from datetime import UTC, datetime

from _old_ends import outcome, resolve

import twin
from clocks import Clock
from entries import release
from outcome import given, verdict
from releases import earlier_release


def verdicts(is_one_order: bool) -> list[str]:
    with twin.fleet() as fleet:
        clock = Clock(fleet.root, "plant")
        with earlier_release("TWINLAW_PREVIOUS"):
            plant, tablet, offline = fleet.enrol("plant").start(env=clock.env), fleet.tablet(), fleet.tablet()
            plant.order(*map(twin.plan, "PQ"))
            tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
            tablet.sync(plant)
            offline.record([twin.measure("Q", "C1", "10.00") | {"gauge": "G-3"}])
            recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
            clock.set(-3600)
            if is_one_order:
                plant.order(*({"kind": kind, "gauge": "G-3", "text": "worn"} for kind in ["recall", "end-recall"]))
            else:
                twin.cli(*recall, "--key", "R-1")
                given(plant.order(release("P"))["verdict"] == "rejected", "the recall does not stop the release")
                twin.cli(*recall, "--key", "R-1-end", "--end")
            offline.sync(plant)
        plant.kill()
        plant.start()
        found = [outcome(plant, part) for part in "PQ"]
        resolve(plant, datetime.now(UTC))
        return [*found, outcome(plant, "Q")]


answers = verdicts(False) + verdicts(True)
verdict(
    answers == ["missing-measurement", "recall-in-doubt", "missing-measurement"] * 2,
    f"on values from before the recall, the releases are {answers}",
)
