"""Once a recall has ended, values that are dated after its end count.

Two plants that trade history in files both know of a recall. North ends it. South has not heard of that when a tablet
delivers a good value for part P, which is dated after the end, so south writes the void of an open recall into P. South's
history reaches north, and south dies. North now holds the recall, its end, the value and that void, so P is owed a second
void that gives the end.

Right: within 30 s, north reads the gauge as no longer recalled in P, and the value counts. CONTROL=1 lets south live, hear
of the end, and send its history again.
"""

# expect: fail

import json
import os
import time

import twin
from outcome import given, verdict, within


def carry(source, sink):
    sink.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


def recall(plant, key, *more):
    twin.cli("recall", "--data", plant.data, "--gauge", "G-3", "--key", key, "--by", "ana", "--text", "drift", *more)


def is_recalled(plant):
    return any(gauge["recalled"] for gauge in plant.reading("P")["voided_gauges"])


with twin.fleet() as fleet:
    north, south, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    north.order(twin.plan("P"))
    recall(north, "begin")
    carry(north, south)
    recall(north, "end", "--end")
    time.sleep(0.5)

    tablet.follow("P")
    tablet.sync(south)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(south)
    given(within(20, lambda: is_recalled(south)), "south wrote no void")
    carry(south, north)
    if os.environ.get("CONTROL") == "1":
        carry(north, south)
        within(20, lambda: not is_recalled(south))
        carry(south, north)
    south.kill()

    right = within(30, lambda: not is_recalled(north) and "C1" in north.reading("P")["measurements"])
    reading = north.reading("P")
    print("recalls:", json.loads(north.call("GET", "recalls"))["recalls"])
    verdict(right, f"after the recall's end, P has gauges {reading['voided_gauges']} and voided {reading['voided']}")
