"""Only a disposition closes a finding, unless the value passed the revision that it names.

P is released under revision A (9.95 to 10.05). A tablet that has never followed P delivers the value 11, so P is an escape.
Later P gets revision B, whose upper limit is 12. Nobody disposes of the finding.

Right: P stays an escape, and cannot be released again: it was shipped under A, and the value has only ever failed A.
Wrong: the finding is gone, P reads in-work, and a release is accepted. This follows docs/laws.md to the letter, since the value
names no plan, so it is a gap in the laws. With CONTROL=1 the tablet followed P before it measured.
"""

# expect: fail

import os

import outcome
import twin
from entries import release, require

with twin.fleet() as fleet:
    plant, first, second = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(require("P", ["C1"]))
    if os.environ.get("CONTROL"):
        second.follow("P")
        second.sync(plant)
    first.record([twin.measure("P", "C1", "10.00")])
    first.sync(plant)
    plant.order(release("P"))
    second.record([twin.measure("P", "C1", "11")])
    second.sync(plant)
    outcome.given(plant.reading("P")["status"] == "escape", "P is no escape")
    plant.order(require("P", ["C1"], "B", "12"))
    status, again = plant.reading("P")["status"], plant.order(release("P"))["verdict"]
    outcome.verdict(status == "escape", f"after the revise P reads {status}, and a release is {again}")
