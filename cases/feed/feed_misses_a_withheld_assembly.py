"""The feed misses no released assembly above a bad component.

A tablet has the whole history, with the released part C in the released assembly TOP. It goes to a list of A and C, and fetches a hold
on A at a plant that is cut off. It follows everything again, and so withholds TOP. Another plant gives it a hold on C. The feed is read
then, and again when the wait is over. The lane of TOP has not changed.

Right: one of those pages has TOP. With CONTROL=1 no plant is cut off.
"""

import json
import urllib.parse

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, install, release, revise
from nodes import status_of
from outcome import given, reply, verdict

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet = most[0], fleet.tablet()
    parts = ["A", "C", "TOP"]
    made = near.order(*map(revise, parts), install("C", "TOP"), *map(release, parts))
    given(made["verdict"] == "accepted", "the parts were not released")
    twin.converge([*most, far])
    tablet.call("PUT", "worklist", b'{"all": true}')
    tablet.sync(near)
    cursor, heard = json.loads(tablet.call("GET", "parts"))["changes"], []

    if not CONTROL:
        wires.split(far)
    far.order(hold("A"))
    tablet.follow("A", "C")
    tablet.sync(far)
    tablet.call("PUT", "worklist", b'{"all": true}')
    near.order(hold("C"))
    for plant in (near, far):
        reply(lambda: tablet.sync(plant))
        page = json.loads(tablet.call("GET", "changes?" + urllib.parse.urlencode({"after": cursor})))
        cursor = page["cursor"]
        heard += [change["part"] for change in page["changes"]]
    given([status_of(tablet, part) for part in parts] == ["escape", "escape", "released"], "the wait is not over")
    verdict("TOP" in heard, f"the feed gave {heard}")
