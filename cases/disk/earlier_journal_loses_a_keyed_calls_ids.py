"""A keyed call that is repeated saves its patches once, also after damage has taken their ids.

A tablet of release 0.1.0 saves a note and then a keyed call, and is killed. A sector of the note reads as zeros, so the call's patch is set aside.
That release's journal does not have the old id, by which the key names the patch. The tablet is upgraded and syncs, and the call is repeated.

Right: the answer is 200, and the call counts once. Wrong: it is 409. CONTROL=1 loses no sector.
"""

# needs: earlier releases

import http.client
import json
import random

from _disk import CONTROL, log_files, lose_sector

import twin
from outcome import verdict
from releases import earlier_release


def call(tablet: twin.Node) -> tuple[int, str]:
    body = json.dumps({"kind": "count", "part": "P", "counter": "cycles", "delta": 10})
    headers = {"Authorization": f"Bearer {tablet.token()}", "Content-Type": "application/x-ndjson"}
    link = http.client.HTTPConnection(tablet.api, timeout=60)
    link.request("POST", "/v1/patches", body, headers | {"Idempotency-Key": "run-1"})
    answer = link.getresponse()
    return answer.status, answer.read().decode().strip()


with twin.fleet() as fleet:
    plant = fleet.plants(1)[0]
    with earlier_release():
        tablet = fleet.tablet()
    tablet.record([{"kind": "note", "part": "P", "text": random.Random(1).randbytes(4000).hex()}])
    call(tablet)
    tablet.kill()
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[-1], 2048)
    tablet.start().follow("P")
    tablet.sync(plant)
    status, text = call(tablet)
    tablet.sync(plant)
    cycles = plant.reading("P")["counters"]["cycles"]
    verdict((status, cycles) == (200, "10"), f"a count of 10 reads {cycles}, and its repeat gets {status} {text}")
