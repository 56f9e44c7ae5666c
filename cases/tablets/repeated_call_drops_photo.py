"""An answer to a call means that its patches, with their attachments, are durable on that tablet.

A tablet saves a note with a photo under an Idempotency-Key. Its sync breaks off after the pack and before the photo.
The tablet is then restored from an earlier backup, and syncs. The client sends the same call again, photo and all.

Right: the call is answered with 200, the note counts once, and the photo can be read on the tablet, and at the plant
after a sync. Or the call is refused. Wrong: it is answered with 200, and the photo is on no node.

With CONTROL=1 the first sync does not break.
"""

# expect: fail

import json
import os
import shutil
import urllib.request

import twin
from entries import has_photo, photo
from network import Relay
from outcome import attempt, given, verdict, within


def record(tablet: twin.Node, patch: twin.Json, key: str) -> twin.Json:
    headers = {"Authorization": f"Bearer {tablet.token()}", "Idempotency-Key": key}
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", json.dumps(patch).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
        return json.load(answer)


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.follow("SN-1")
    backup = fleet.root / "backup"
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    patch, picture = photo("SN-1", 5_000_000)
    first = record(tablet, patch, "crack-17")
    relay = Relay(plant.address)
    if os.environ.get("CONTROL") != "1":
        relay.cut_after_up = 1 << 20
    attempt(lambda: tablet.sync(relay))
    given(within(5, lambda: plant.trail("SN-1")), "the plant should have the note")

    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    tablet.start()
    tablet.sync(plant)
    again = attempt(lambda: record(tablet, patch, "crack-17"))
    if "http" in again:
        verdict(True, f"the repeat was refused: {again['http']} {again['detail']}")
    tablet.sync(plant)
    at_plant = bool(within(5, lambda: has_photo(plant, picture)))
    notes, status = twin.kinds(plant, "SN-1", "note"), tablet.status()
    verdict(
        at_plant and notes == 1,
        f"the repeat got 200 (same ids: {again['ids'] == first['ids']}), and a sync succeeded; notes: {notes}, photo at "
        f"the plant: {at_plant}, on the tablet: {has_photo(tablet, picture)}, unsent: {status['unsent']}",
    )
