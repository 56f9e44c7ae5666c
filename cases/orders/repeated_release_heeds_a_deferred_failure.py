"""A released part's crack is on the plant's shelf, since its cause is at another plant. A new release gets 503 for that.

The repeat of the first release says `accepted` with no `undone`, so `twinlaw order release.json && ship` ships.

Right: the command fails. With CONTROL=1 the crack has no missing cause.
"""

import json
import os

import twin
from entries import release, revise
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, other, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    order, suffix = fleet.root / "release.json", fleet.root / "suffix"
    order.write_text(json.dumps({"key": "R-1", "by": "q", "steps": [revise("P"), release("P")]}))
    twin.cli("order", "--data", plant.data, order)
    other.order(revise("P"))
    tablet.follow("P")
    tablet.sync(plant if os.environ.get("CONTROL") == "1" else other)
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "found after release"}])
    twin.cli("send", "--data", tablet.data, "--output", suffix)
    received = twin.cli("receive", "--data", plant.data, suffix, check=False)
    given(not received.returncode or b"deferred" in received.stderr, "the file is neither admitted nor deferred")
    code = twin.cli("order", "--data", plant.data, order, check=False).returncode
    verdict(code, f"the repeat exits with {code}")
