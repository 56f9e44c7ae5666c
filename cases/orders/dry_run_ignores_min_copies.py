"""A dry run accepts an order whose `min_copies` the plant cannot meet.

Right: the dry run ends as the order does. With CONTROL=1 the order asks the lone plant for one copy.
"""

import json

import _faults
from _faults import CONTROL
from entries import hold
from outcome import attempt, given, said, verdict

with _faults.fleet() as fleet:
    plant = fleet.lone_plant()
    body = json.dumps({"key": "h-1", "by": "ana", "min_copies": 1 if CONTROL else 2, "steps": [hold("P")]}).encode()
    tried, real = (attempt(lambda: json.loads(plant.call("POST", path, body))) for path in ("dry-run", "orders"))
    given(said(real) == ("accepted" if CONTROL else "too-few-copies"), f"the order got {real}")
    foreseen = tried.get("would_be") or said(tried)
    verdict((foreseen == "accepted") == CONTROL, f"the dry run said {foreseen}, and the order {said(real)}")
