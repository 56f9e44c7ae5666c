"""Keyed calls that are repeated after a restore bring back a value that had been corrected.

See "A repeated correction undoes no later work" in spec/laws.md. Three keyed calls record 10.00, correct it
to 10.04, and give it the verdict `pass`. The tablet is restored, does other work, and gets all three again, with the id that it now gives
for the measurement. The value's second fix is spent, and the verdict's is not. So the second copy stands for both, with no fix of its value.

Right: P reads 10.04. Wrong: it reads 10.00, at every node and in both verifiers. With CONTROL=1 there is no call for the verdict.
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

    def send() -> str:
        [target] = call(tablet, "measure", twin.measure("P", "C1", "10.00"))["ids"]
        fix = {"kind": "correct", "part": "P", "target": target, "text": "checked"}
        call(tablet, "value", fix | {"value": "10.04"})
        if not CONTROL:
            call(tablet, "verdict", fix | {"verdict": "pass"})
        tablet.sync(plant)
        return agreed(plant, "P")["measurements"]["C1"]["value"]

    given(send() == "10.04", "the value was not corrected")
    restore(tablet, copy)
    tablet.record([{"kind": "note", "part": "P", "text": "cleaned"}])
    value = send()
    verdict(value == "10.04", f"after the calls were repeated, P reads {value}")
