"""A tablet works offline, and a file that is loaded twice records once.

A tablet has dropped the released part B from its list. Offline, it changes to following everything, and so withholds B. It is given
a file with a failure on B twice, then that file with a further row, and then a patch as JSON Lines.

Right: each `record` succeeds, and B is an escape with three values after a sync. With CONTROL=1 the tablet keeps its list.
"""

import json

import _commands
import splits
import twin
from _restarts import CONTROL
from entries import release, revise
from nodes import status_of
from outcome import finish, given

with splits.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    plant.order(revise("A"), revise("B"), release("A"), release("B"))
    tablet.follow("A", "B")
    tablet.sync(plant)
    tablet.follow("A")
    if not CONTROL:
        tablet.call("PUT", "worklist", b'{"all": true}')
        given(status_of(tablet, "B") == "deferred", "the part is not withheld")

    first = "part,characteristic,value,time\nB,C1,11,2020-01-01T08:00:00Z\n"
    grown, patch = first + "B,C1,12,2020-01-01T09:00:00Z\n", json.dumps(twin.measure("B", "C1", "13"))
    faults = []
    for name, content in [("b.csv", first), ("b.csv", first), ("b.csv", grown), ("b.jsonl", patch)]:
        (fleet.root / name).write_text(content)
        done = twin.cli("record", "--data", tablet.data, fleet.root / name, check=False)
        faults += [_commands.text(done)[:90]] if done.returncode else []
    tablet.sync(plant)
    if (shown := (status_of(plant, "B"), twin.kinds(plant, "B", "measure"))) != ("escape", 3):
        faults.append(f"B has the status and number of values {shown}")
    finish(faults, "each value was recorded once")
