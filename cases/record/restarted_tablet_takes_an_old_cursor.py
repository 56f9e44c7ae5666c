"""A restored tablet honours a cursor from before the restore, if it was restarted both before that cursor and after the restore.

Promise K23, rank 2. docs/guarantees.md says that the feed misses no part, and that a cursor from before a restore is refused.
A tablet measures Z, is backed up, measures the escaped part P, and is restarted. The feed then says that P is released. After a
restart all lanes count as written at once, so the cursor names only Z's patch, which the backup has. The tablet is restored, measures
another part, and is restarted. It has as many entries as the cursor says, so the feed never tells that P is an escape again.

With CONTROL=1 the first restart is left out, and the cursor is refused.
"""

# expect: fail at times

import json
import urllib.parse

import _shared
from _shared import CONTROL, backup, restore

import twin
from outcome import attempt, given, verdict
from twin import Json, Node


def changes(node: Node, cursor: str) -> Json:
    return attempt(lambda: json.loads(node.call("GET", "changes?" + urllib.parse.urlencode({"after": cursor}))))


def statuses(page: Json) -> list[str]:
    return [change["status"] for change in page["changes"] if change["part"] == "P"]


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
    tablet.record([twin.measure("Z", "C1", "10.00")])
    copy, cursor = backup(tablet), changes(tablet, "now")["cursor"]

    tablet.record([twin.measure("P", "C1", "10.01")])
    if not CONTROL:
        tablet.kill()
        tablet.start()
    page = changes(tablet, cursor)
    given(statuses(page) == ["released"], f"the feed gave {page}")
    restore(tablet, copy)
    tablet.start().record([twin.measure("Y", "C1", "10.00")])
    tablet.kill()
    tablet.start()

    later, status = changes(tablet, page["cursor"]), tablet.reading("P")["status"]
    if later.get("code") == "stale-cursor":
        verdict(True, "the cursor is refused")
    told = (statuses(page) + statuses(later))[-1]
    verdict(told == status, f"the cursor is honoured, the feed last said {told}, and the tablet reads {status}")
