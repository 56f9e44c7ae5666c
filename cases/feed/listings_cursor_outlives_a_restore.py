"""The feed misses no changed part after a listing's cursor, and refuses a cursor from before a restore.

A tablet withdraws a released part's only value by mistake, and the part lists as an escape. It is backed up, and measures again. A client
lists the parts, sees that this one is released, and follows the feed from the listing's cursor, as docs/api.md says. The tablet is then
restored, which takes the new value. The log is the same as before, so a cursor that is only a place in it hides the escape.

Right: the cursor is refused, or the feed gives the part. With CONTROL=1 the cursor comes from the feed.
"""

import json

import _backups
import splits
import twin
from _backups import CONTROL
from entries import release
from outcome import attempt, given, verdict

with splits.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    (first,) = tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    plant.order(release("P"))
    tablet.sync(plant)
    tablet.record([{"kind": "correct", "part": "P", "target": first, "text": "wrong part"}])
    tablet.sync(plant)
    backup = _backups.backup(tablet)

    tablet.record([twin.measure("P", "C1", "10.01")])
    listing = json.loads(tablet.call("GET", "parts"))
    given([part["status"] for part in listing["parts"]] == ["released"], "the part is not listed as released")
    cursor = json.loads(tablet.call("GET", "changes?after=now"))["cursor"] if CONTROL else listing["changes"]

    _backups.restore(tablet, backup)
    tablet.start()
    tablet.sync(plant)
    given(tablet.reading("P")["status"] == "escape", "the restored tablet does not read an escape")
    page = attempt(lambda: json.loads(tablet.call("GET", f"changes?after={cursor}&wait_ms=1000")))
    told = page.get("code") or [change["status"] for change in page["changes"]]
    verdict(told, f"the part went from released to escape, and the feed gave {told or 'nothing'}")
