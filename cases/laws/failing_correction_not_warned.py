"""Recording warns of each value that fails.

A tablet holds a plan whose upper limit is 10.05. A good measurement is corrected to 11.00. That correction is a finding,
and the same tablet reads the part as nonconforming at once.

Right: the answer to the correction has a warning, or the correction is refused. CONTROL=1 records 11.00 as a new
measurement instead.
"""

# expect: fail

import json
import os

import twin
from outcome import attempt, given, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    tablet = fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    (target,) = tablet.record([twin.measure("P", "C1", "10.00")])
    patch = {"kind": "correct", "part": "P", "target": target, "text": "misread the dial", "value": "11.00"}
    if os.environ.get("CONTROL") == "1":
        patch = twin.measure("P", "C1", "11.00")
    body = json.dumps(patch).encode()
    answer = attempt(lambda: json.loads(tablet.call("POST", "patches", body, "application/x-ndjson")))
    if "http" in answer:
        verdict(True, f"it was refused: {answer['code']}")
    status = tablet.reading("P")["status"]
    given(status == "nonconforming", f"the part reads {status}")
    verdict(
        answer["warnings"], f"a {patch['kind']} of 11.00 made the part {status}, with warnings {answer['warnings']}"
    )
