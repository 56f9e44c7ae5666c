"""Removing a token takes effect at once, also on an order that waits for its verdict.

A client sends a release to a plant that is cut off, and its token is removed. No tick takes the release
until its 30 s are over. If it kept its place, a hold on that part would wait behind it.

Right: the hold has its receipt within 10 s. With CONTROL=1 the client hangs up when its token is removed.
"""

# run: by hand

import http.client
import json
import re
import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from outcome import given, verdict, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plant, *_ = wires.plants(4)
    plant.order(revise("P"))
    (token,) = re.findall("[0-9a-f]{64}", twin.cli("token", "add", "--data", plant.data, "erp").stdout.decode())
    wires.split(plant)
    client = http.client.HTTPConnection(plant.api)
    body = json.dumps({"key": "release-1", "by": "erp", "steps": [release("P")]})
    client.request("POST", "/v1/orders", body, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
    given(within(5, lambda: plant.status()["orders_waiting"]), "the release does not wait")
    twin.cli("token", "remove", "--data", plant.data, "erp")
    if CONTROL:
        client.close()
    began = time.monotonic()
    plant.order(hold("P"))
    took = time.monotonic() - began
    verdict(took < 10, f"after the token was removed, a hold waited {took:.0f} s for its release")
