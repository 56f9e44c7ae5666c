"""A dated sheet is loaded with `mode: again` and a key. After a wipe and before a sync, the inspector loads it plainly, and the
client repeats its call.

Right: the value counts once. The repeat finds its rows held, so it takes them for a retest.
"""

# expect: fail

import base64
import json

import twin
from nodes import wipe
from outcome import verdict

TEXT = b"part,characteristic,value,at\nP,C1,10.01,2026-01-05T10:15:00Z\n"
FILE = {"name": "sheet.csv", "base64": base64.b64encode(TEXT).decode()}
AGAIN, KEY = json.dumps(FILE | {"mode": "again"}).encode(), {"Idempotency-Key": "key"}

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    tablet.call("POST", "files", AGAIN, headers=KEY)
    tablet.sync(plant)
    wipe(tablet)
    tablet.start().call("POST", "files", json.dumps(FILE).encode())
    tablet.call("POST", "files", AGAIN, headers=KEY)
    tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the one value counts {count} times")
