"""An offline tablet holds the recall of a heat, and records that heat on a released part. Its reading comes with a warning.

Right: the tablet's work, feed and list of parts say so too. With CONTROL=1 the tablet syncs first, so the part has its hold.
"""

import json
import os

from outcome import finish, given, within
from twin import fleet, measure, plan

with fleet() as made:
    plant, tablet = made.lone_plant(), made.tablet()
    tablet.follow("P")
    tablet.record([measure("P", "C1", "10")])
    tablet.sync(plant)
    given(plant.order(plan("P"), {"kind": "release", "part": "P"})["verdict"] == "accepted", "no release")
    plant.order({"kind": "recall", "having": {"heat": "H-9"}, "text": "inclusions"})
    tablet.sync(plant)
    tablet.record([{"kind": "note", "part": "P", "text": "stamp", "fields": {"heat": "H-9"}}])
    if os.environ.get("CONTROL"):
        within(30, lambda: tablet.sync(plant) and tablet.reading("P")["status"] == "escape")
    shown = {view: json.loads(tablet.call("GET", view))["parts"][0] for view in ("work", "parts")}
    shown["changes"] = next(it for it in json.loads(tablet.call("GET", "changes"))["changes"] if it["part"] == "P")
    good = [view for view, it in shown.items() if it["status"] == "released" and not it.get("stale")]
    finish([f"/v1/{view} shows a recalled part as plainly released" for view in good], "no view shows it as good")
