"""`unsent` counts only the patches and photos that no plant has.

A tablet records a shift with a photo, hands it to a carrier, and delivers it to a plant. It loses its store, starts with `--peer`,
follows everything, and records one more value. The carrier then syncs with it, and so gives the photo back.

Right: within 20 s `unsent` is 0, since both plants have all of it.
With CONTROL=1 the carrier does not sync.
"""

# expect: fail

import os
import time

import twin
from entries import has_photo, photo
from nodes import mesh, wipe
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plants, tablet, carrier = mesh(fleet, 2), fleet.tablet(), fleet.tablet()
    note, data = photo("A", 100)
    tablet.record([note])
    tablet.sync(carrier)
    tablet.sync(plants[0])
    wipe(tablet)
    tablet.start(plants[0])
    tablet.call("PUT", "worklist", b'{"all": true}')
    tablet.record([twin.measure("A", "C1", "10.00")])
    twin.converge([tablet, *plants])
    time.sleep(4)
    if os.environ.get("CONTROL") != "1":
        carrier.sync(tablet)
    given(within(10, lambda: all(has_photo(plant, data) for plant in plants)), "a plant lacks the photo")
    took = within(20, lambda: not tablet.status()["unsent"])
    status = tablet.status()
    verdict(took, f"unsent is {status['unsent']}, and level is {[peer['level'] for peer in status['peers']]}")
