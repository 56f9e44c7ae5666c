"""A dry run accepts a release at a plant that answers each release with `releases-stopped`.

Right: the dry run ends as the order does. With CONTROL=1 no unreadable schema is switched on.
"""

import json

import _faults
import twin
from _faults import CONTROL
from entries import release
from outcome import attempt, given, said, verdict

with _faults.fleet() as fleet:
    plant = fleet.lone_plant()
    _faults.plan(plant, [])
    if not CONTROL:
        twin.cli("schema", fleet.root / "fleet", 99, "--force", "--data", plant.data)
        twin.until(lambda: plant.status()["releases_stopped"], "releases are stopped")
    body = json.dumps({"key": "r-1", "by": "ana", "steps": [release("P")]}).encode()
    tried, real = (attempt(lambda: json.loads(plant.call("POST", path, body))) for path in ("dry-run", "orders"))
    given(said(real) == ("accepted" if CONTROL else "releases-stopped"), f"the order got {real}")
    foreseen = tried.get("would_be") or said(tried)
    verdict((foreseen == "accepted") == CONTROL, f"the dry run said {foreseen}, and the order {said(real)}")
