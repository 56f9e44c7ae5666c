"""In a lane with over 32 reworks, a value from before a failure must not answer its rework.

See "What a tablet records" in spec/laws.md. 33 samples fail and are to be reworked. All are measured again. Then a
value of the last sample from years ago is loaded. That rework no longer waits, but the old value must not go on in the
open run, which lists it. The new value of that sample is withdrawn.

Right: the finding is open again, and the release is rejected. With CONTROL=1 there are 32 samples.
"""

from _repeats import CONTROL, agreed

import twin
from entries import await_rework, release, sample
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    count = 32 if CONTROL else 33
    await_rework(plant, tablet, count)
    ids = tablet.record(sample(n) for n in range(count))
    tablet.record([sample(count - 1) | {"at": "2020-01-01T08:00:00Z"}])
    tablet.record([{"kind": "correct", "part": "P", "target": ids[-1], "text": "of another part"}])
    tablet.sync(plant)
    findings, answer = agreed(plant, "P")["open_findings"], plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"{len(findings)} findings are open, and the release is {answer}")
