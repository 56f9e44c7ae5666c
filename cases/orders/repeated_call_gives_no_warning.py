"""Recording warns of each value that fails.

A client records a value above the plan's limit under an Idempotency-Key, and its connection breaks before it reads the
answer. It repeats the call, as docs/api.md says. The repeat's answer is the only one that it ever sees.

Right: that answer warns of the failing value. With CONTROL=1 the first call is left out.
"""

# expect: fail

import http.client
import json
import os

import twin
from outcome import given, verdict, within

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)

    def send() -> http.client.HTTPConnection:
        headers = {
            "Authorization": f"Bearer {tablet.token()}",
            "Content-Type": "application/x-ndjson",
            "Idempotency-Key": "k-1",
        }
        link = http.client.HTTPConnection(tablet.api, timeout=60)
        link.request("POST", "/v1/patches", json.dumps(twin.measure("P", "C1", "11.00")), headers)
        return link

    if os.environ.get("CONTROL") != "1":
        unread = send()
        given(within(10, lambda: tablet.reading("P")["measurements"]), "the first call is saved")
        unread.close()
    answer = json.load(send().getresponse())
    verdict(
        answer["warnings"],
        f"P reads {tablet.reading('P')['status']}, and the call's only answer has the warnings {answer['warnings']}",
    )
