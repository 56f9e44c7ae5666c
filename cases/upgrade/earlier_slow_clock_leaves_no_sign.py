"""A value from before a recall must support no release, even if e3b2326 ended that by a slow clock and no plant held a value that shows it.

Under e3b2326 a tablet measures P and stays offline. A plant whose clock is an hour slow recalls the gauge and ends that. The tablet then
delivers, and the plant is upgraded. It needs `cc` and TWINLAW_PREVIOUS.

Right: the release is rejected and names the recall. Once the end is corrected, the value is void.
"""

# needs: earlier releases

from datetime import UTC, datetime

from _old_ends import outcome, resolve

import twin
from clocks import Clock
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "plant")
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, tablet = fleet.enrol("plant").start(env=clock.env), fleet.tablet()
        plant.order(twin.plan("P"))
        tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
        clock.set(-3600)
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        tablet.sync(plant)
    plant.kill()
    plant.start()
    answers = [outcome(plant, "P")]
    resolve(plant, datetime.now(UTC))
    answers.append(outcome(plant, "P"))
    verdict(answers == ["recall-in-doubt", "missing-measurement"], f"before and after the resolve: {answers}")
