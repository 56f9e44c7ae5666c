"""An offline tablet holds the recall of a heat, and records that heat on a released component.

Right: `parts` and `uses` warn, as `read` does. With CONTROL=1 the command is `read`.
"""

import os

import twin
from entries import install, release, revise
from outcome import finish

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(revise("A"), revise("C"), install("C", "A"), release("C"), release("A"))
    plant.order({"kind": "recall", "having": {"heat": "H-9"}, "text": "inclusions"})
    tablet.follow("A", "C")
    tablet.sync(plant)
    tablet.record([{"kind": "note", "part": "C", "text": "stamp", "fields": {"heat": "H-9"}}])
    faults = []
    for words in [["read", "C"]] if os.environ.get("CONTROL") else [["parts"], ["uses", "C"]]:
        done = twin.cli(*words, "--data", tablet.data)
        if not any(word in done.stdout + done.stderr for word in (b"recall", b"stale", b"may be")):
            faults.append(f"`{words[0]}` shows a recalled part as plainly released")
    finish(faults, "each command warns")
