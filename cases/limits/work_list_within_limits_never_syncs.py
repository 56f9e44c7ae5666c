"""A new tablet follows 100,000 parts, a tenth of the limit. Each has had 16 revisions. No node has any fault.

That is 1.6 million runs, and limits.md gives about four million for a suffix. The sync must bring the list, at once or over a
few tries. A 413 that names a limit would also be right. It must not be refused as history that is not valid.

CONTROL=1 follows half of the parts, syncs, and then follows them all.
"""

import json
import os

import twin
from outcome import attempt, given, reply, verdict, within

PARTS = [f"PN-48213/LOT-2027-0114/SN-{serial:07}" for serial in range(100_000)]

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    for revision in range(16):
        line = {"characteristic": "C1", "upper": "10"}
        steps = [
            {"kind": "revise", "part": part, "revision": str(revision), "characteristics": [line]} for part in PARTS
        ]
        order = json.dumps({"key": f"co-{revision}", "by": "quality", "steps": steps}, separators=(",", ":")).encode()
        accepted = within(60, lambda: json.loads(plant.call("POST", "orders", order))["verdict"] == "accepted")
        given(accepted, "an order was not accepted")
    if os.environ.get("CONTROL"):
        tablet.follow(*PARTS[::2])
        tablet.sync(plant)
    tablet.follow(*PARTS)
    answers = []
    while len(answers) < 6 and answers[-1:] != ["200"] and sum(it.startswith("422") for it in answers) < 2:
        answers.append(reply(lambda: tablet.sync(plant)))
    readable = all(attempt(lambda: tablet.reading_bytes(part)) == plant.reading_bytes(part) for part in PARTS[::9_999])
    right = answers[-1] == "200" and readable or answers[-1].startswith("413")
    verdict(right, f"sync {len(answers)} gave: {answers[-1]}; the list is {'' if readable else 'not '}readable")
