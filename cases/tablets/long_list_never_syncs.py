"""A work list that the tablet accepts can be synced.

A tablet is given 700,000 parts with names of 228 characters that compress by half, in several calls. The network is sound.

Right: the list is refused with 413, or one of three syncs succeeds. Wrong: every sync fails, since the tablet queues its
whole statement at once, passes its own limit on queued bytes, and ends the link.

With CONTROL=1 the names have 20 characters.
"""

import json
import os

import twin
from outcome import attempt, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    random_bytes = 6 if os.environ.get("CONTROL") == "1" else 110
    for first in range(0, 700_000, 175_000):
        names = [f"{n:07}-{os.urandom(random_bytes).hex()}" for n in range(first, first + 175_000)]
        answer = attempt(lambda: json.loads(tablet.call("PATCH", "worklist", json.dumps({"add": names}).encode())))
        if "http" in answer:
            verdict(answer["http"] == 413, f"the list was refused: {answer['http']} {answer['detail']}")
    for _ in range(3):
        synced = attempt(lambda: tablet.sync(plant))
        if "http" not in synced:
            verdict(True, f"the sync succeeded, with {synced['bytes_sent']} bytes sent")
    verdict(False, f"the list was accepted, and three syncs failed: {synced['http']} {synced['detail']}")
