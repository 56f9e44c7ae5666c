"""A restored tablet honours a cursor from before the restore, so its feed misses a part that has changed back.

Promise K23, rank 2. docs/guarantees.md says that the feed misses no part, and that a cursor from before a restore is refused.
A released part is an escape, since its value was voided. The tablet is backed up, and measures the part again, so the feed
says `released`. The tablet is then restored, and reads the part as an escape again. The subscriber's cursor is from another
start, which is taken for a restart, and the log has not grown. So the feed answers 200 with no change, for good.

With CONTROL=1 the tablet is only restarted.
"""

# expect: fail

import json
import urllib.parse

import _shared
from _shared import CONTROL, backup, restore

import twin
from outcome import attempt, given, verdict
from twin import Json, Node


def changes(node: Node, cursor: str) -> Json:
    return attempt(lambda: json.loads(node.call("GET", "changes?" + urllib.parse.urlencode({"after": cursor}))))


with _shared.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    ids = tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    plant.order({"kind": "release", "part": "P"})
    plant.order({"kind": "void", "part": "P", "measurements": ids, "text": "wrong fixture"})
    tablet.sync(plant)
    copy, cursor = backup(tablet), changes(tablet, "now")["cursor"]

    tablet.record([twin.measure("P", "C1", "10.01")])
    page = changes(tablet, cursor)
    given([change["status"] for change in page["changes"]] == ["released"], f"the feed gave {page}")
    if CONTROL:
        tablet.kill()
    else:
        restore(tablet, copy)
    tablet.start()

    later, status = changes(tablet, page["cursor"]), tablet.reading("P")["status"]
    if later.get("code") == "stale-cursor":
        verdict(True, "the cursor is refused")
    told = (page["changes"] + later["changes"])[-1]["status"]
    verdict(told == status, f"the cursor is honoured, the feed last said {told}, and the tablet reads {status}")
