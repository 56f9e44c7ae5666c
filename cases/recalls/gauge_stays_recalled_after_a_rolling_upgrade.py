"""G-7 is recalled. One plant is upgraded, and voids a part's value of `g-7` too. The other plant, not yet upgraded, ends the recall.

Right: once all are upgraded, a new value of `g-7` counts on that part.
The part's void needs the end, although that makes the recall exact. With CONTROL=1 the second plant is upgraded before it ends the recall.
"""

# needs: earlier releases

import json
import os

import twin
from entries import release
from nodes import mesh
from outcome import given, verdict, within
from releases import earlier_release

CONTROL = bool(os.environ.get("CONTROL"))
VALUE = twin.measure("P", "C1", "10") | {"gauge": "g-7"}
END = {"kind": "end-recall", "gauge": "G-7", "text": "calibrated"}


def is_applied(plant: twin.Node) -> bool:
    return all(recall["applied"] for recall in json.loads(plant.call("GET", "recalls"))["recalls"])


with twin.fleet() as fleet:
    with earlier_release("TWINLAW_FOURTH"):
        (first, second), tablet = mesh(fleet, 2), fleet.tablet()
    tablet.follow("P")
    tablet.record([VALUE])
    tablet.sync(first)
    first.order(twin.plan("P"))
    first.order({"kind": "recall", "gauge": "G-7", "text": "dropped"})
    twin.converge([first, second])
    first.kill()
    first.start(options=["--start-alone"])
    within(10, lambda: first.reading("P")["voided_gauges"])
    given(CONTROL or second.order(END)["verdict"] == "accepted", "no end")
    second.kill()
    second.start(first)
    given(not CONTROL or second.order(END)["verdict"] == "accepted", "no end")
    twin.converge([first, second])
    twin.until(lambda: is_applied(first) and is_applied(second), "the end is applied")
    twin.converge([first, second])
    tablet.kill()
    tablet.start().sync(first)
    tablet.record([VALUE])
    tablet.sync(first)
    answer = first.order(release("P"))
    verdict(
        answer["verdict"] == "accepted",
        f"measured after the end, the release is {answer['verdict']}, with {first.reading('P')['voided_gauges']}",
    )
