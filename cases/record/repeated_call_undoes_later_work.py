"""A keyed call that is repeated after a restore takes effect a second time, if it has a correction or an `untag`.

Promises C28 and K2, rank 2. docs/laws.md says that a keyed call counts once, even if it was saved again after a restore.
A tablet corrects a value and removes a tag in one keyed call, and syncs. Another tablet then corrects the value again.
The first tablet is restored, works on offline, tags the part anew, and its client repeats the old call. The laws merge
the copies of a measurement, a tag and a count, but not those of a correction or an `untag`. So the old correction
overrides the later one, and the old `untag` removes a tag that was added after it.

With CONTROL=1 the call is not repeated.
"""

# expect: fail

import json
import os
import shutil
import urllib.request

import twin
from outcome import finish, given
from twin import Json, Node


def keyed(tablet: Node, key: str, patches: list[Json]) -> Json:
    headers = {
        "Authorization": f"Bearer {tablet.token()}",
        "Content-Type": "application/x-ndjson",
        "Idempotency-Key": key,
    }
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
        return json.load(answer)


with twin.fleet() as fleet:
    plant, first, second = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"))
    for tablet in (first, second):
        tablet.follow("P")
    first.sync(plant)
    tag = {"kind": "tag", "part": "P", "tag": "quarantine"}
    target = first.record([twin.measure("P", "C1", "10.00"), tag])[0]
    first.sync(plant)
    twin.cli("backup", "--data", first.data, "--output", fleet.root / "backup")

    correct = {"kind": "correct", "part": "P", "target": target, "text": "read again"}
    call = [correct | {"value": "10.01"}, tag | {"kind": "untag"}]
    keyed(first, "call-1", call)
    first.sync(plant)
    second.sync(plant)
    second.record([correct | {"value": "10.04"}])
    second.sync(plant)
    given(plant.reading("P")["measurements"]["C1"]["value"] == "10.04", "the later correction does not hold")

    first.kill()
    shutil.rmtree(first.data)
    twin.cli("restore", fleet.root / "backup", "--data", first.data)
    first.start()
    first.record([{"kind": "note", "part": "P", "text": f"note {n}"} for n in range(10)] + [tag])
    if not os.environ.get("CONTROL"):
        keyed(first, "call-1", call)
    first.sync(plant)

    reading, faults = plant.reading("P"), []
    if (value := reading["measurements"]["C1"]["value"]) != "10.04":
        faults.append(f"the repeated correction brought back {value} over the later 10.04")
    if reading["tags"] != ["quarantine"]:
        faults.append("the repeated untag removed a tag that was added after the call")
    finish(faults, "the call counts once")
