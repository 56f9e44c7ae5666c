"""Nothing that a tablet recorded before or after a restore may be counted twice.

A tablet is backed up, takes a call under an Idempotency-Key, and delivers it. It is then restored from the backup. Its client
repeats the same call under the same key while the tablet is offline, and the tablet syncs.

Right: the plant counts the call once, or the tablet refuses the repeat until it has synced.
With CONTROL=1 the tablet syncs before the repeat.
"""

# expect: fail

import json
import urllib.request

import _faults
from _faults import CONTROL

import twin
from outcome import attempt, given, verdict, within


def call() -> twin.Json:
    body = json.dumps({"kind": "count", "part": "P", "counter": "cycles", "delta": 10}).encode() + b"\n"
    headers = {
        "Authorization": f"Bearer {tablet.token()}",
        "Content-Type": "application/x-ndjson",
        "Idempotency-Key": "run-1",
    }
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))


with _faults.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    _faults.plan(plant, [])
    tablet.follow("P")
    tablet.sync(plant)
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    first = call()["ids"]
    tablet.sync(plant)
    given(plant.reading("P")["counters"]["cycles"] == "10", "the call is not delivered")

    _faults.restore(tablet, fleet.root / "backup")
    tablet.start()
    if CONTROL:
        tablet.sync(plant)
    again = attempt(call).get("ids")
    tablet.sync(plant)
    within(3, lambda: plant.reading("P")["counters"]["cycles"] != "10")
    cycles = plant.reading("P")["counters"]["cycles"]
    verdict(cycles == "10", f"one keyed call of +10 counts {cycles}. The repeat got the same ids: {again == first}")
