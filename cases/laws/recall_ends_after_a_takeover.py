"""Once a recall has ended, the values that are known to follow its end count, and no others.

Two plants that trade history in files both know of a recall. North ends it. South has not heard of that when two tablets deliver
values for part P, so south writes the void of an open recall into P. One tablet had heard of the end from north, and the other had not.
South's history reaches north, and south dies.

Right: within 30 s, north reads the gauge as no longer recalled in P, and just the first tablet's value counts. CONTROL=1 lets south
live, hear of the end, and send its history again.
"""

import json
import os

import twin
from outcome import given, verdict, within


def carry(source: twin.Node, sink: twin.Node) -> None:
    sink.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


def recall(plant: twin.Node, key: str, *more: str) -> None:
    twin.cli("recall", "--data", plant.data, "--gauge", "G-3", "--key", key, "--by", "ana", "--text", "drift", *more)


def is_recalled(plant: twin.Node) -> bool:
    return any(gauge["recalled"] for gauge in plant.reading("P")["voided_gauges"])


def counting(plant: twin.Node) -> str:
    return json.dumps([[it["count"], it["value"]] for it in plant.reading("P")["measurements"].values()])


with twin.fleet() as fleet:
    north, south, told, untold = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    north.order(twin.plan("P"))
    recall(north, "begin")
    carry(north, south)
    recall(north, "end", "--end")

    for tablet, plant, value in [(told, north, "10.00"), (untold, south, "10.01")]:
        tablet.follow("P")
        tablet.sync(plant)
        tablet.record([twin.measure("P", "C1", value) | {"gauge": "G-3"}])
        carry(tablet, south)
    given(within(20, lambda: is_recalled(south)), "south wrote no void")
    carry(south, north)
    if os.environ.get("CONTROL") == "1":
        carry(north, south)
        within(20, lambda: not is_recalled(south))
        carry(south, north)
    south.kill()

    right = within(30, lambda: not is_recalled(north) and counting(north) == '[[1, "10.00"]]')
    verdict(right, f"P has the gauges {north.reading('P')['voided_gauges']}, and counts {counting(north)}")
