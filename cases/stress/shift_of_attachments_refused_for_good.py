"""An offline tablet records seven bodies of a million notes, each with an attachment, and then a failing value.

Each body is within the API's limits. No node has any fault. The tablet may refuse a body. But all that it acknowledged must
reach the plant, since a tablet cuts a long backlog into shifts that a plant can take.

CONTROL=1 leaves the attachments out.
"""

# expect: fail

import json
import os

import twin
from nodes import status_of
from outcome import attempt, given, reply, verdict

note = {"kind": "note", "part": "LOG", "text": "", "at": "1970-01-01T00:00:00Z"}
if not os.environ.get("CONTROL"):
    note["attachment"] = {"name": "", "type": "", "base64": "AA=="}
body = (json.dumps(note, separators=(",", ":")) + "\n").encode() * 1_000_000

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    answers = [reply(lambda: tablet.call("POST", "patches", body, "application/x-ndjson")) for _ in range(7)]
    print("records:", answers)
    saved = attempt(lambda: tablet.record([twin.measure("P", "C1", "11") | {"verdict": "fail"}]))
    given(isinstance(saved, list), f"the failing value was not saved: {saved}")
    synced = reply(lambda: tablet.sync(plant))
    if synced != "200":
        print("first sync:", synced)
        tablet.kill()
        tablet.start()
        synced = reply(lambda: tablet.sync(plant))
    status = status_of(plant, "P")
    told = f"sync: {synced}; unsent {tablet.status()['unsent']}; the failed part reads {status} at the plant"
    verdict(synced == "200" and status == "nonconforming", told)
