"""An offline tablet holds the recall of a heat, and records that heat on a released part. `read` and `form3` warn.

Right: `why` warns too, and the form itself says so. With CONTROL=1 the command is `read`.
"""

import os

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    tablet.follow("P")
    tablet.record([twin.measure("P", "C1", "10")])
    tablet.sync(plant)
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    plant.order({"kind": "recall", "having": {"heat": "H-9"}, "text": "inclusions"})
    tablet.sync(plant)
    tablet.record([{"kind": "note", "part": "P", "text": "stamp", "fields": {"heat": "H-9"}}])
    done = twin.cli("read" if os.environ.get("CONTROL") else "why", "P", "--data", tablet.data)
    words = (done.stderr + done.stdout).decode()
    form = twin.cli("form3", "P", "--data", tablet.data).stdout.decode()
    verdict("recall" in words and "RECALLED" in form, f"{words.splitlines()[0]}; the form has {form.splitlines()[-1]}")
