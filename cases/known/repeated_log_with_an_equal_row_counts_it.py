"""A part is tested twice. The second log then gains a row with the first test's value, and `only-new` leaves that out. The
tablet is wiped, and the client repeats that call before the next sync.

Right: the count stays. The row counts now, since it has another sample number than the row that it was left out for.
"""

# expect: fail

import base64
import json

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(mode: str, *rows: str) -> int:
        text = "\n".join(["part,characteristic,value", *rows, ""]).encode()
        call = {"name": "log.csv", "base64": base64.b64encode(text).decode(), "mode": mode}
        tablet.call("POST", "files", json.dumps(call).encode(), headers={"Idempotency-Key": mode})
        tablet.sync(plant)
        return int(plant.reading("P")["measurements"]["C1"]["count"])

    log = ["P,C1,10.01", "P,C1,10.02", "P,C1,10.01", "Q,C1,10.03"]
    load("plain", *log[:1])
    load("again", *log[:2])
    before = load("only-new", *log)
    wipe(tablet)
    tablet.start()
    after = load("only-new", *log)
    verdict(after == before, f"{before} values counted before the repeat, and {after} after it")
