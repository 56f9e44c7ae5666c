# needs: earlier releases
"""A client follows the feed. One value of a released part is voided, and only laws 3 make that an escape. The plant is upgraded.

Right: the client's cursor gives that part, or is refused, so that the client lists the parts again.
With CONTROL=1 the void comes after the upgrade.
"""

import json
from collections.abc import Iterator

from _upgrade import CONTROL, Release, check, stop

import twin
from entries import release
from outcome import attempt, given
from twin import Fleet


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    value = twin.measure("P", "C1", "10.00")
    with earlier.running():
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        plant.order(twin.plan("P"))
        voided, _ = tablet.record([value, value | {"sample": 1}])
        tablet.sync(plant)
        plant.order(release("P"))
        void = {"kind": "void", "part": "P", "measurements": [voided], "text": "misread"}
        if not CONTROL:
            plant.order(void)
        given(plant.reading("P")["status"] == "released", "the part is not released")
        cursor = json.loads(plant.call("GET", "changes?after=now"))["cursor"]
        stop(plant, tablet)
    plant.start(options=["--start-alone"])
    if CONTROL:
        plant.order(void)
    given(plant.reading("P")["status"] == "escape", "the part is no escape")
    page = attempt(lambda: json.loads(plant.call("GET", f"changes?after={cursor}&wait_ms=2000")))
    if "http" not in page and not page["changes"]:
        yield "the part went from released to escape, and the feed takes the cursor and has no change"


check(scenario, "the feed gives the part, or refuses the cursor")
