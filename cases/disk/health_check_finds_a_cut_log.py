"""Another program cuts an idle plant's log short. Only health checks follow.

The plant does not pass for sound: it restarts, and reports the loss. With CONTROL=1 the log is not cut, and nothing is reported.
"""

import http.client
import os

from _disk import CONTROL

import twin
from entries import hold
from outcome import verdict, within


def ask_health(node: twin.Node) -> int | None:
    connection = http.client.HTTPConnection(node.api)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().status
    except OSError:
        return None


with twin.fleet() as fleet:
    plant = fleet.enrol("plant").start()
    for number in range(200):
        plant.order(hold(f"P-{number}"))
    if not CONTROL:
        os.truncate(max(plant.data.glob("store/log.v*")), 4096)
    is_healthy = ask_health(plant) == 200
    is_reported = bool(within(5 if CONTROL else 60, lambda: plant.status()["recovery"]["losses"]))
    verdict((is_healthy, is_reported) == (CONTROL, not CONTROL), f"healthy: {is_healthy}, reported: {is_reported}")
