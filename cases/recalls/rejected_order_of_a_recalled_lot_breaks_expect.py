"""A release with `expect` states a recalled heat by mistake. It is sent again without the heat, under a new key. Nobody else writes.

Right: the first is refused, and so is its dry run. The second is accepted. With CONTROL=1 neither has `expect`.
"""

import json
import os

import twin
from entries import release, revise
from outcome import attempt, said, verdict

with twin.fleet() as fleet:
    plant = fleet.lone_plant()
    plant.order({"kind": "recall", "having": {"heat": "H-9"}, "text": "inclusions"})
    basis = plant.order(revise("P"))["bases"]["P"]
    right = release("P") | ({} if os.environ.get("CONTROL") else {"expect": basis})
    mistyped = right | {"fields": {"heat": "H-9"}}
    body = json.dumps({"key": "k", "by": "ana", "steps": [mistyped]}).encode()
    tried, first = (attempt(lambda: json.loads(plant.call("POST", path, body))) for path in ("dry-run", "orders"))
    said_first = [said(first), tried["blockers"][0]["reason"] if "blockers" in tried else said(tried)]
    second = said(plant.order(right))
    verdict(
        said_first == ["open-hold" if os.environ.get("CONTROL") else "bad-input"] * 2 and second == "accepted",
        f"the order and its dry run say {said_first}, and the mended order {second}",
    )
