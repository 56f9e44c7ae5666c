"""A plant that is catching up does not say that a photo does not exist.

A tablet delivers a photo, and both plants get it. Both stop, and one loses its store and starts alone, so it waits for the other.
A second tablet, which never had the photo, has that plant as its `--peer`.

Right: the plant answers 503 `catching-up` for the photo, as it does for the reading.
With CONTROL=1 the second tablet is not linked.
"""

import time

import splits
from _restarts import CONTROL
from entries import has_photo, photo, photo_id
from nodes import mesh, status_of, wipe
from outcome import attempt, given, verdict, within

with splits.fleet() as fleet:
    (plant, other), tablet = mesh(fleet, 2), fleet.tablet()
    note, data = photo("A", 1000)
    tablet.record([note])
    tablet.sync(plant)
    given(within(10, lambda: has_photo(other, data)), "the other plant lacks the photo")
    other.kill()
    wipe(plant)
    plant.start(other, ready=False)
    fleet.enrol("tablet").start(*([] if CONTROL else [plant]))
    time.sleep(2)
    given(status_of(plant, "A") == "catching-up", "the plant does not wait")
    answer = attempt(lambda: plant.call("GET", f"photo?id={photo_id(data)}"))
    verdict(answer["code"] == "catching-up", f"the plant answers {answer['http']} {answer['code']}: {answer['detail']}")
