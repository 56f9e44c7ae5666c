"""docs/guarantees.md: "What a revoked device sealed later is voided or held".

Part P has the tag suspect-lot, and a counter of 900 cycles. A tablet that has been lost removes the tag and takes the
900 cycles off. The operator revokes it, and trusts only the seal from before that.

Right: the part is held, or has its tag and its 900 cycles again.
With CONTROL=1 the tablet also corrects a value on P, for which the plants do hold a part.
"""

# expect: fail

import json

from _common import CONTROL

import twin
from entries import release
from outcome import given, said, verdict, within

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tag, cycles = {"part": "P", "tag": "suspect-lot"}, {"kind": "count", "part": "P", "counter": "cycles"}
    value, *_ = tablet.record([twin.measure("P", "C1", "10.00"), tag | {"kind": "tag"}, cycles | {"delta": 900}])
    tablet.sync(plant)
    (trusted,) = json.loads(plant.call("GET", f"chain?writer={tablet.status()['writer']}"))["tips"]

    fix = {"kind": "correct", "part": "P", "target": value, "text": "misread", "value": "10.01"}
    tablet.record(
        [tag | {"kind": "untag"}, cycles | {"delta": -900}, twin.measure("Q", "C1", "10.00"), *[fix] * CONTROL]
    )
    tablet.sync(plant)
    twin.cli(
        "revoke", fleet.root / "fleet", "--name", tablet.data.name, "--last-seal", trusted["id"], "--data", plant.data
    )
    given(within(20, lambda: not plant.reading("Q")["measurements"]), "the plant acts on the revocation")

    def is_right() -> bool:
        reading = plant.reading("P")
        return reading["holds"] or (reading["tags"], reading["counters"]) == (["suspect-lot"], {"cycles": "900"})

    right, reading = within(5, is_right), plant.reading("P")
    answer = said(plant.order(release("P")))
    verdict(
        right,
        f"P has tags {reading['tags']}, counters {reading['counters']}, {len(reading['holds'])} holds; its release is {answer}",
    )
