"""A much used gauge is recalled, and the plant is still writing its voids. Part Z has a value of that gauge, and a sound one.
Its release has an `expect`.

Right: the dry run ends as the order does. With CONTROL=1 the release has no `expect`.
"""

# run: by hand

import json
import os

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    tablet.follow("Z")
    tablet.record(twin.measure(f"N-{number}", "C1", "10") | {"gauge": "G-1"} for number in range(60_000))
    tablet.record(twin.measure("Z", "C1", "10") | {"gauge": gauge} for gauge in ("G-1", "G-2"))
    tablet.sync(plant)
    basis = plant.order(twin.plan("Z"))["bases"]["Z"]
    step = release("Z") | ({} if os.environ.get("CONTROL") else {"expect": basis})
    plant.order({"kind": "recall", "gauge": "G-1", "text": "bent"})
    tried = json.loads(plant.call("POST", "dry-run", json.dumps({"key": "k", "by": "ana", "steps": [step]}).encode()))
    given(plant.reading("Z")["basis"] == basis, "the recall has reached Z already")
    answer = plant.order(step)["verdict"]
    verdict(answer == tried["would_be"], f"the release is {answer}, and its dry run was {tried['would_be']}")
