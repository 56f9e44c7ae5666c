"""A linked tablet is asked for a part's 30 photos of 5 MiB at once, as a gallery does.

Another tablet took the photos, and the plant has them all. The link carries 40 MB/s, and no node has any fault. Each request must
give the photo's bytes, or else 503 with Retry-After. It must not be 404 `no-such-photo`, which tells a client not to try again.

CONTROL=1 asks for them one after another.
"""

# expect: fail

import http.client
import json
import os

import twin
from entries import has_photo, photo, photo_id
from network import Relay
from outcome import given, verdict, within

PHOTOS = 30

with twin.fleet() as fleet:
    plant, camera = fleet.plants(1)[0], fleet.tablet()
    taken = [photo("P", 5 << 20) for _ in range(PHOTOS)]
    for patch, _ in taken:
        camera.record([patch])
    camera.sync(plant)
    given(within(30, lambda: all(has_photo(plant, data) for _, data in taken)), "the plant lacks a photo")
    viewer = fleet.enrol("tablet").start(Relay(plant.address, down_rate=40_000_000))
    viewer.follow("P")
    given(within(30, lambda: len(viewer.trail("P")) == PHOTOS), "the viewer lacks the part")

    headers = {"Authorization": f"Bearer {viewer.token()}"}
    connections = [http.client.HTTPConnection(viewer.api, timeout=90) for _ in taken]
    for connection in connections:
        connection.connect()
    asked, wrong = list(zip(connections, (data for _, data in taken), strict=False)), []
    for group in [[one] for one in asked] if os.environ.get("CONTROL") else [asked]:
        for connection, data in group:
            connection.request("GET", f"/v1/photo?id={photo_id(data)}", headers=headers)
        for connection, data in group:
            answer = connection.getresponse()
            body = answer.read()
            if not (answer.status == 200 and body == data or answer.status == 503 and answer.getheader("Retry-After")):
                wrong.append(
                    f"{answer.status} {json.loads(body)['detail'][-80:]}" if answer.status != 200 else "other bytes"
                )
    verdict(not wrong, f"{len(wrong)} of {PHOTOS} photos that the plant has got: {wrong[0]}" if wrong else "all came")
