"""A log with no times is loaded, grows, and is loaded again under a key. The tablet is wiped, and the client repeats that call
before the next sync.

Right: each row counts once. The old row counts twice, since the tablet cannot know that the first call left it out.
"""

# expect: fail

import base64
import json

import twin
from nodes import wipe
from outcome import verdict

LOG = b"part,characteristic,value\nP,C1,10.01\n"

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(text: bytes, key: str) -> None:
        call = {"name": "log.csv", "base64": base64.b64encode(text).decode(), "mode": "only-new"}
        tablet.call("POST", "files", json.dumps(call).encode(), headers={"Idempotency-Key": key})
        tablet.sync(plant)

    load(LOG, "first")
    load(LOG + b"P,C2,10.02\n", "second")
    wipe(tablet)
    tablet.start()
    load(LOG + b"P,C2,10.02\n", "second")
    counts = [each["count"] for each in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")
