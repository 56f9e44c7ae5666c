"""After a revocation, a slow clock at a plant lets a value count that only the revoked plant's end of a recall allowed.

See "No clock at a plant can bring an old value back" in spec/laws.md. South ends a recall while the gauge
is still bad, and a tablet that has heard of that measures P with it. Later north, whose clock is a minute slow, ends the recall
too. South is revoked with nothing trusted. North's end has the earlier date, so nothing is written.

Right: the value is void, and P is not released. With CONTROL=1 north's clock is right.
"""

import os
import time

import twin
from clocks import Clock
from entries import release
from outcome import given, verdict, within


def carry(source: twin.Node, sink: twin.Node) -> None:
    sink.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "north")
    clock.set(0 if CONTROL else -60)
    north = fleet.enrol("plant").start(options=["--start-alone"], env=clock.env)
    south, tablet = fleet.lone_plant(), fleet.tablet()
    recall = {"kind": "recall", "gauge": "G", "text": "drift"}
    north.order(twin.plan("P"), recall)
    carry(north, south)
    given(south.order(recall | {"kind": "end-recall"})["verdict"] == "accepted", "south ended nothing")
    tablet.follow("P")
    tablet.sync(south)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G"}])
    tablet.sync(south)
    time.sleep(1)
    given(north.order(recall | {"kind": "end-recall"})["verdict"] == "accepted", "north ended nothing")
    carry(south, north)
    south.kill()
    twin.cli("revoke", fleet.root / "fleet", "--name", south.data.name, "--data", north.data, "--last-seal", "none")
    within(5, lambda: not north.reading("P")["measurements"])
    answer = north.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")
