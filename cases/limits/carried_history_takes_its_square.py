"""A tablet carries a plant's suffix file, and syncs with a new tablet. No node has any fault.

This is done with 4,000 ticks and with 16,000, each about a part of its own. Four times the history must cost the new tablet less
than eight times the processor time, or else under 5 s.

CONTROL=1 has all the ticks be about 40 parts.
"""

# run: last

import http.client
import json
import os

import twin
from entries import hold
from nodes import pid
from outcome import given, verdict

PARTS = 40 if os.environ.get("CONTROL") else 1_000_000


def processor_seconds(node: twin.Node) -> float:
    with open(f"/proc/{pid(node)}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


with twin.fleet() as fleet:
    plant, costs = fleet.plants(1)[0], []
    connection, headers = http.client.HTTPConnection(plant.api), {"Authorization": f"Bearer {plant.token()}"}
    for numbers in (range(4_000), range(4_000, 16_000)):
        for number in numbers:
            order = {"key": f"co-{number}", "by": "quality", "steps": [hold(f"PN-48213/SN-{number % PARTS:07}")]}
            connection.request("POST", "/v1/orders", json.dumps(order), headers)
            given(json.load(connection.getresponse()).get("verdict") == "accepted", "an order was not accepted")
        carrier, other = fleet.tablet(), fleet.tablet()
        carrier.call("POST", "receive", plant.call("POST", "send", b"{}"), "application/octet-stream")
        carrier.sync(other)
        costs.append(processor_seconds(other))
    verdict(
        costs[1] < max(5, 8 * costs[0]),
        f"4,000 ticks took {costs[0]} s of processor time, and 16,000 took {costs[1]} s",
    )
