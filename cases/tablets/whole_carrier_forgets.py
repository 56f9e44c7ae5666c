"""A tablet carries another's patches and photos, and hands them to every peer, until two plants have them.

A tablet that follows everything, and has a standing link to a neighbour, takes two writers' shifts. The second has a
failure and a photo. The carrier is stopped with SIGTERM just after that sync has succeeded, and is started again. The
writers are lost, and the neighbour is switched off. The carrier is given a work list, and syncs with the plant three times.

Right: the plant shows the failure, and has the photo. Wrong: the carrier has both on its disk and never hands them over.

With CONTROL=1 the carrier runs for 12 s more before it is stopped.
"""

# expect: fail

import os
import time

import twin
from entries import has_photo, photo
from nodes import mesh
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant = mesh(fleet, 4)[0]
    neighbour, first, second = fleet.tablet(), fleet.tablet(), fleet.tablet()
    carrier = fleet.enrol("tablet").start(neighbour)
    carrier.call("PUT", "worklist", b'{"all": true}')
    first.record([twin.measure("SN-1", "C1", "10.00")])
    first.sync(carrier)
    time.sleep(1)
    note, picture = photo("SN-2", 100_000)
    second.record([twin.measure("SN-2", "C1", "99") | {"verdict": "fail"}, note])
    second.sync(carrier)
    given(has_photo(carrier, picture), "the carrier should have the photo")
    for lost in (first, second):
        lost.kill()
    if os.environ.get("CONTROL") == "1":
        time.sleep(12)
    assert carrier.process
    carrier.process.terminate()
    carrier.process.wait()
    neighbour.kill()

    carrier.start().follow("SN-3")
    syncs = []
    for _ in range(3):
        syncs.append(reply(lambda: carrier.sync(plant)))
        time.sleep(2)
    within(10, lambda: plant.trail("SN-2") and has_photo(plant, picture))
    entries, has_picture = len(plant.trail("SN-2")), has_photo(plant, picture)
    verdict(
        entries == 2 and has_picture,
        f"syncs: {syncs}; the plant shows {entries} of the second writer's 2 patches, and has its photo: {has_picture}; "
        f"it awaits {[it.get('awaits') for it in plant.status()['deferred']]}",
    )
