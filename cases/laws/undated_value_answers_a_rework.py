"""An earlier value that has no date must not answer a rework.

See `at` in spec/laws.md. A sample fails and is to be reworked. Nobody measures it again. The tablet syncs, and then
loads a passing value with the `at` of `unknown`, which is for "an earlier value that has no date". Such a value follows no void, no end
of a recall and no end of a release, but its run lists the rework. `twinlaw record` refuses such a value, and the API does not.

Right: the finding stays open, and the release is rejected. Wrong: it is closed, and P is released.
With CONTROL=1 the value is dated years ago.
"""

from _repeats import CONTROL, agreed, call

import twin
from entries import await_rework, release, sample
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    await_rework(plant, tablet, 1)
    earlier = sample(0) | {"at": "2020-01-01T08:00:00Z" if CONTROL else "unknown"}
    print("warnings:", call(tablet, "earlier", earlier)["warnings"])
    tablet.sync(plant)
    findings, answer = agreed(plant, "P")["open_findings"], plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"{len(findings)} findings are open, and the release is {answer}")
