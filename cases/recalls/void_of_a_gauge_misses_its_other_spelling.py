"""A released part was measured with `g-7`. An order voids the gauge `G-7` on that part, and a dry run recalls `G-7`.

Right: the void is rejected or takes the value, and the recall does not say that no such gauge was used.
With CONTROL=1 the value has the same spelling.
"""

import os

import twin
from entries import release
from nodes import status_of
from outcome import finish, given

with twin.fleet() as fleet:
    plant, tablet, faults = fleet.lone_plant(), fleet.tablet(), []
    tablet.record([twin.measure("P", "C1", "10") | {"gauge": "G-7" if os.environ.get("CONTROL") else "g-7"}])
    tablet.sync(plant)
    given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "no release")
    tried = twin.cli("recall", "--data", plant.data, "--gauge", "G-7", "--dry-run")
    if b"released to escape" in tried.stdout and b"has no measurement" in tried.stderr:
        faults.append("a recall that makes an escape warns that its gauge has no measurement")
    answer = plant.order({"kind": "void", "part": "P", "gauge": "G-7", "text": "dropped"})
    if answer["verdict"] == "accepted" and status_of(plant, "P") == "released":
        faults.append("the void is accepted, and the part stays released")
    finish(faults, "both go by the gauge")
