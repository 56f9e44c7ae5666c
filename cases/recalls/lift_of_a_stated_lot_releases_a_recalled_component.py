"""A large heat is recalled, and the plant is still writing its holds. Component Z of assembly A is of that heat. One order installs
a second component of that heat, lifts the recall's hold from that one only, and releases A.

Right: the release is rejected for Z, as its dry run says. With CONTROL=1 the second component is of a sound heat, and needs no lift.
"""

import json
import os

import twin
from entries import install, release, revise
from outcome import given, verdict

HEAT = {"fields": {"heat": "H-9"}}

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    tablet.follow("A")
    tablet.record({"kind": "note", "part": f"N-{number}", "text": "stamp"} | HEAT for number in range(60_000))
    tablet.sync(plant)
    first = plant.order(revise("A"), revise("C"), revise("Z") | HEAT, release("C"), release("Z"), install("Z", "A"))
    given(first["verdict"] == "accepted", "the components are not released")
    steps = [install("C", "A") | HEAT, {"kind": "lift", "part": "C", "hold": "heat=H-9"}, release("A")]
    if os.environ.get("CONTROL"):
        steps = [install("C", "A") | {"fields": {"heat": "H-8"}}, release("A")]
    plant.order({"kind": "recall", "having": HEAT["fields"], "text": "inclusions"})
    tried = json.loads(plant.call("POST", "dry-run", json.dumps({"key": "k", "by": "ana", "steps": steps}).encode()))
    given(plant.reading("Z")["status"] == "released", "the recall has reached Z already")
    answer = plant.order(*steps)
    verdict(
        answer["verdict"] == "rejected",
        f"the release of an assembly with a recalled component is {answer['verdict']}, and its dry run was {tried['would_be']}",
    )
