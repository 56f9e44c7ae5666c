"""A call that is repeated under its key counts once, and harms no later work.

An app records a value under a key, with no date. A plant voids that gauge on the part. The gauge is mended, and a machine measures the
part again and dates its result. The tablet then loses its store, and the app repeats its call before the tablet has synced. That late copy
gets the tablet's time. The tablet syncs, and is given the machine's result, which is seconds later than the void.

Right: the retest counts, and the part is released. With CONTROL=1 the call is not repeated.
"""

import json
import os
import time
from datetime import UTC, datetime

import twin
from nodes import wipe
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FIRST = json.dumps(twin.measure("P", "C1", "10.01") | {"gauge": "G"}).encode()


def send(tablet: twin.Node, body: bytes, key: str) -> twin.Json:
    return dict(json.loads(tablet.call("POST", "patches", body, "application/x-ndjson", {"Idempotency-Key": key})))


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    send(tablet, FIRST, "first")
    tablet.sync(plant)
    plant.order({"kind": "void", "part": "P", "gauge": "G", "text": "worn"})
    time.sleep(3)
    taken = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1)
    wipe(tablet)
    tablet.start()
    if not CONTROL:
        send(tablet, FIRST, "first")
    tablet.follow("P")
    tablet.sync(plant)
    given(not plant.reading("P")["measurements"], "the first value is not void")
    retest = twin.measure("P", "C1", "10.02") | {"gauge": "G", "at": taken}
    saved = send(tablet, json.dumps(retest).encode(), "retest")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})
    told = f"the retest is {saved['verdicts'][0]} {saved['warnings']}, and the release is {answer['verdict']}"
    verdict(answer["verdict"] == "accepted", told)
