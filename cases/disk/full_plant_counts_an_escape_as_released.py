"""A part is released. One plant's disk fills, and another plant holds the part.

Right: the full plant does not count the part as released, leave it out of its escapes, or foresee a release.
With CONTROL=1 the disk does not fill.
"""

import json
import os

import twin
from entries import hold, install, release, revise
from nodes import mesh, room, status_of
from outcome import attempt, finish

with twin.fleet() as fleet:
    plants = writer, _, full = mesh(fleet, 3)
    writer.order(revise("SN-1"), release("SN-1"), revise("A-1"), install("SN-1", "A-1"))
    writer.order(revise("SN-0"), release("SN-0"), hold("SN-0"))
    twin.converge(plants)
    if not os.environ.get("CONTROL"):
        room(full, 1)
    writer.order(hold("SN-1"))
    twin.until(lambda: status_of(full, "SN-1") in ("escape", "disk-full"), "the plant has heard of the hold")
    order = json.dumps({"key": "k", "by": "quality", "steps": [release("A-1")]}).encode()
    counts = attempt(lambda: json.loads(full.call("GET", "counts"))).get("counts", [])
    escapes = attempt(lambda: json.loads(full.call("GET", "parts?status=escape")))
    tried = attempt(lambda: json.loads(full.call("POST", "dry-run", order)))
    faults = {
        "it counts a released part": any(it["status"] == "released" and it["parts"] for it in counts),
        "it lists only the older escape": "parts" in escapes and len(escapes["parts"]) < 2,
        "its dry run releases the assembly": tried.get("would_be") == "accepted",
    }
    finish([fault for fault, shows in faults.items() if shows], "no answer takes the part for released")
