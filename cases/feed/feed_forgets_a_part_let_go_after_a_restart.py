"""A subscriber of a tablet's feed hears that P is released and current, and pauses. P leaves the list, is held, and is let go of.
The tablet then restarts. With ALL=1 it does not, but its list was `--all` at first.

Right: going on from its cursor, the subscriber hears of P again, or its cursor is refused. CONTROL=1 has neither.
"""

import json
import os
import urllib.parse

import twin
from entries import hold, photo, release, revise
from nodes import status_of
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    plant, _ = fleet.plants(2)
    tablet = fleet.enrol("tablet").start(options=["--disk-budget", "4MiB"])
    plant.order(revise("P"), release("P"))
    tablet.follow("P")
    if os.environ.get("ALL") and not os.environ.get("CONTROL"):
        twin.cli("follow", "--data", tablet.data, "--all")
    tablet.sync(plant)
    page = json.loads(tablet.call("GET", "changes"))
    given([(it["status"], it.get("stale")) for it in page["changes"]] == [("released", None)], "P is not current")
    tablet.follow("Q")
    plant.order(hold("P"))
    others = [f"OTHER-{number}" for number in range(25)]

    def has_let_go() -> bool:
        if others:
            tablet.record([photo(others.pop(), 200_000)[0]])
        attempt(lambda: tablet.sync(plant))
        return status_of(tablet, "P") == "deferred"

    def page_after(cursor: str) -> twin.Json:
        return attempt(lambda: json.loads(tablet.call("GET", "changes?" + urllib.parse.urlencode({"after": cursor}))))

    given(within(120, has_let_go, 0.2), "the tablet did not let go")
    if not os.environ.get("CONTROL") and not os.environ.get("ALL"):
        tablet.kill()
        tablet.start(options=["--disk-budget", "4MiB"])
    while True:
        page = page_after(page["cursor"])
        if page.get("code") == "stale-cursor" or '"P"' in json.dumps(page):
            verdict(True, "the subscriber is told")
        if not page["more"]:
            verdict(False, "the feed's last word on P is released and current, and P is an escape")
