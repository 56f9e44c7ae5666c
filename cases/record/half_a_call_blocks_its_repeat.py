"""A keyed call of which only a piece survives can never be repeated, and the tablet says that it was saved.

Promises K2 and C28, rank 2. A tablet saves a note on P and a crack on Q in one keyed call, and syncs. Another tablet fetches
P. The only plant and the first tablet are restored from before the call, and the plant adopts the note as a piece. The client
still has the call, and repeats it. One run of it shows, so the tablet takes all of it for saved: it answers 409, "this tablet
saved these patches", and advises following Q and syncing. That has been done, so the answer never changes, and Q is released.

Right: the crack is saved, or the error says that it may be lost and must be sent under a new key, as it does after damage.
With CONTROL=1 the other tablet fetches Q too.
"""

# expect: fail

import json
import urllib.request

import _shared
from _shared import CONTROL, backup, restore

import twin
from outcome import attempt, given, said, verdict, within
from twin import Json, Node


def call(tablet: Node, key: str, patches: list[Json]) -> Json:
    headers = {
        "Authorization": f"Bearer {tablet.token()}",
        "Content-Type": "application/x-ndjson",
        "Idempotency-Key": key,
    }
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
        return json.load(answer)


with _shared.fleet() as fleet:
    plant, tablet, other = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"), twin.plan("Q"))
    tablet.follow("P", "Q")
    other.follow(*("PQ" if CONTROL else "P"))
    tablet.record([twin.measure("Q", "C1", "10.00")])
    tablet.sync(plant)
    copies = [backup(plant, "plant-backup"), backup(tablet, "tablet-backup")]
    patches = [
        {"kind": "note", "part": "P", "text": "cleaned"},
        {"kind": "flag", "part": "Q", "code": "CRACK", "text": "at the root"},
    ]
    call(tablet, "call-1", patches)
    tablet.sync(plant)
    other.sync(plant)

    restore(plant, copies[0])
    restore(tablet, copies[1])
    plant.start(options=["--start-alone"])
    tablet.start()
    other.sync(plant)
    given(within(20, lambda: tablet.sync(plant) and twin.kinds(tablet, "P", "note"), 0.5), "the note was not adopted")

    for _ in range(3):
        answer = attempt(lambda: call(tablet, "call-1", patches))
        tablet.sync(plant)
    release = said(plant.order({"kind": "release", "part": "Q"}))
    verdict(
        twin.kinds(plant, "Q", "flag") or "new key" in answer.get("detail", ""),
        f"the release of Q was {release}, and the third repeat got: {answer.get('detail', 'its ids')}",
    )
