"""A trail gives each entry once. An answer that the node did not finish must not pass for a whole one.

A part has 200,000 passing values, and then a failing one. A client asks the plant for its trail in HTTP/1.0, as a proxy does (it is
the default of nginx, and the manual puts `--api-plain` behind a proxy). The plant is killed while it answers. This is done five times.

Right: each answer is whole, or can be told from a whole one: an error status, a reset, a length that is not met, or half a line.
With CONTROL=1 the client speaks HTTP/1.1.
"""

# expect: fail

import http.client
import os
import threading
import time

import twin
from outcome import finish, given

VALUES = 200_000


class Connection(http.client.HTTPConnection):
    if os.environ.get("CONTROL") != "1":
        _http_vsn, _http_vsn_str = 10, "HTTP/1.0"


def trail(plant: twin.Node, kill_after_s: float | None) -> bytes | None:
    """None if the client can see that the call failed."""
    connection = Connection(plant.api, timeout=60)
    connection.request("GET", "/v1/trail?part=SN-1", headers={"Authorization": f"Bearer {plant.token()}"})
    answer = connection.getresponse()
    killer = threading.Timer(kill_after_s or 0, plant.kill if kill_after_s else lambda: None)
    killer.start()
    try:
        body = answer.read()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        killer.join()
    return body if answer.status == 200 and body.endswith(b"\n") else None


with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("SN-1"))
    tablet.follow("SN-1")
    tablet.sync(plant)
    tablet.record([twin.measure("SN-1", "C1", "10.00")] * VALUES + [twin.measure("SN-1", "C1", "11.00")])
    tablet.sync(plant)
    began = time.monotonic()
    whole = plant.call("GET", "trail?part=SN-1")
    took_s, count = time.monotonic() - began, whole.count(b"\n")
    given(count > VALUES and b'"11.00"' in whole, "the trail is not whole to begin with")
    cut = []
    for n in range(5):
        body = trail(plant, took_s * (n + 1) / 12)
        if body is not None and body.count(b"\n") < count:
            cut.append(body.count(b"\n"))
        plant.start(options=["--start-alone"])
    finish(
        [f"{len(cut)} of 5 answers were 200, ended in good order, and had only {cut} whole lines of {count}"]
        if cut
        else [],
        "no cut trail looked whole",
    )
