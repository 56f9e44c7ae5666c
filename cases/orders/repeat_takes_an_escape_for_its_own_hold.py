"""An order releases a part, holds it and lifts that hold. A crack makes the part an escape, and the order is repeated.

Right: the command fails. With CONTROL=1 the order has no hold.
"""

import json
import os

import twin
from entries import hold, release, revise
from outcome import given, verdict

PASSING = [] if os.environ.get("CONTROL") == "1" else [hold("P"), {"kind": "lift", "part": "P", "hold": "H-1"}]

with twin.fleet() as fleet:
    plant, tablet, order = fleet.lone_plant(), fleet.tablet(), fleet.root / "order.json"
    order.write_text(json.dumps({"key": "R-1", "by": "q", "steps": [revise("P"), release("P"), *PASSING]}))
    twin.cli("order", "--data", plant.data, order)
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "found after release"}])
    tablet.sync(plant)
    given(plant.reading("P")["status"] == "escape", "no escape")
    code = twin.cli("order", "--data", plant.data, order, check=False).returncode
    verdict(code, f"the repeat exits with {code}")
