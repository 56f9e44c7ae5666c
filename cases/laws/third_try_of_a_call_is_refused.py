"""A keyed call that two lives have saved must not be refused as `key-reused` when it is sent a third time, unchanged.

The call takes two runs in its lane, since only one of its values has a date. It is saved, and saved again offline after a
restore. After another restore the tablet fetches both copies, which share their first run. So it finds three patches for a call of two.

Right: the third try is answered as a repeat. With CONTROL=1 both values are dated.
"""

from _repeats import CONTROL, agreed, backup, call, restore

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    copy = backup(tablet)
    dated = {"gauge": "G", "at": "2020-01-01T08:00:00Z"}
    patches = [twin.measure("P", "C1", value) | dated for value in ("10.00", "10.01")]
    if not CONTROL:
        patches[1]["at"] = "unknown"
    for _ in range(2):
        given("ids" in call(tablet, "call-1", *patches), "a call failed")
        tablet.sync(plant)
        restore(tablet, copy)
    given(agreed(plant, "P")["measurements"]["C1"]["count"] == 2, "the call does not count once")
    tablet.sync(plant)
    answer = call(tablet, "call-1", *patches)
    verdict(answer.get("repeated"), f"the third try got {answer.get('detail', 'its ids')}")
