"""P8. Nothing that a tablet recorded before or after a restore may be counted twice.

Under release 0.1.0 a tablet is backed up, takes a call under an Idempotency-Key, and delivers it. Both nodes are upgraded, and
the tablet is restored from the backup. Its client repeats the call while the tablet is offline, and the tablet syncs.

Right: the plant counts the call once. With CONTROL=1 the present version takes both calls.
"""

# expect: limit
# needs: earlier releases

import contextlib
import http.client
import json

import _faults
import twin
from _faults import CONTROL
from outcome import given, verdict
from releases import earlier_release


def call(tablet: twin.Node) -> None:
    body = json.dumps({"kind": "count", "part": "P", "counter": "cycles", "delta": 10})
    headers = {"Authorization": f"Bearer {tablet.token()}", "Content-Type": "application/x-ndjson"}
    link = http.client.HTTPConnection(tablet.api, timeout=60)
    link.request("POST", "/v1/patches", body, headers | {"Idempotency-Key": "run-1"})
    link.getresponse().read()


with twin.fleet() as fleet:
    with contextlib.nullcontext() if CONTROL else earlier_release():
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
        call(tablet)
        tablet.sync(plant)
    given(plant.reading("P")["counters"]["cycles"] == "10", "the call is not delivered")
    plant.kill()
    plant.start()
    _faults.restore(tablet, fleet.root / "backup")
    tablet.start()
    call(tablet)
    tablet.sync(plant)
    cycles = plant.reading("P")["counters"]["cycles"]
    verdict(cycles == "10", f"one keyed call of +10 counts {cycles}")
