"""In each of 130 shifts, a tablet attaches the same document of 32 MiB to a part, and syncs. No node has any fault.

The plant's store has about 35 MB. A suffix file of its history is then written for a site with no link. No node takes a suffix of
over 4 GiB, so the file must be within that, and a new plant must admit it. (The plant may need 4.4 GB of disk to write it.)

CONTROL=1 attaches the document in only the first shift.
"""

# expect: fail

import http.client
import json
import os

import twin
from entries import has_photo, photo
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    note, document = photo("PART", 32 << 20)
    attached = json.dumps(note).encode()
    plain = json.dumps({"kind": "note", "part": "PART", "text": "no document"}).encode()
    for shift in range(130):
        body = plain if shift and os.environ.get("CONTROL") else attached
        tablet.call("POST", "patches", body.replace(b'"PART"', b'"SN-%d"' % shift, 1), "application/x-ndjson")
        tablet.sync(plant)
    given(within(30, lambda: has_photo(plant, document)), "the plant lacks the document")
    stored = sum(path.stat().st_size for path in plant.data.rglob("*") if path.is_file())

    connection = http.client.HTTPConnection(plant.api, timeout=300)
    connection.request("POST", "/v1/send", b"{}", {"Authorization": f"Bearer {plant.token()}"})
    answer = connection.getresponse()
    size = int(answer.getheader("Content-Length", "0"))
    told = f"a store of {stored // 1_000_000} MB gave {answer.status} and a file of {size // 1_000_000} MB"
    if answer.status != 200 or size > (4 << 30) + 38:
        verdict(False, f"{told}, which no node can take")
    other, file = fleet.lone_plant(), answer.read()
    received = reply(lambda: other.call("POST", "receive", file, "application/octet-stream"))
    verdict(received == "200" and has_photo(other, document), f"{told}; receive: {received}")
