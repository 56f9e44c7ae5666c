"""A tablet works offline, and `record` accepts the first 12 digits of an id.

A tablet measures B, and later drops it from its list. Offline, it changes to following everything, and so withholds B. It is given a
file that corrects that value to a failing one, by its short id, and flags a crack on A.

Right: `record` succeeds. With CONTROL=1 the tablet keeps its list.
"""

import json

import _commands
import splits
import twin
from _restarts import CONTROL
from nodes import status_of
from outcome import given, verdict

with splits.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    plant.order(twin.plan("A"), twin.plan("B"))
    tablet.follow("A", "B")
    tablet.sync(plant)
    (value,) = tablet.record([twin.measure("B", "C1", "10.00")])
    tablet.follow("A")
    if not CONTROL:
        tablet.call("PUT", "worklist", b'{"all": true}')
        given(status_of(tablet, "B") == "deferred", "the part is not withheld")

    fix = {"kind": "correct", "part": "B", "target": value[:12], "value": "11.00", "text": "misread"}
    flag = {"kind": "flag", "part": "A", "code": "crack", "text": "at the flange"}
    (file := fleet.root / "b.jsonl").write_text(f"{json.dumps(fix)}\n{json.dumps(flag)}\n")
    done = twin.cli("record", "--data", tablet.data, file, check=False)
    verdict(done.returncode == 0, _commands.text(done))
