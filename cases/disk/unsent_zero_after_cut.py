"""`unsent` counts the patches and photos that no plant has.

A tablet fetches its work list, records a measurement and a photo on one of its parts, and writes a suffix file that nobody takes in.
It is stopped, and loses one sector of the lanes that it had fetched. It starts again, offline. Its patches are on its shelf, and on no other node.

Right: `unsent` is not 0, or the status lists them as deferred. Wrong: the status shows nothing that losing the tablet would lose.

CONTROL=1 loses no sector.
"""

# expect: fail

import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import has_photo, photo
from outcome import given, reply, verdict, within

PART = "OTHER/SN-0000001"
with twin.fleet() as fleet:
    plant, earlier, tablet = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    earlier.record(twin.shift("OTHER", 20, 4000))
    earlier.sync(plant)
    tablet.follow(*(f"OTHER/SN-{n:07}" for n in range(20)))
    tablet.sync(plant)
    file, at, size, _ = max(records(tablet), key=lambda record: record[2])
    note, picture = photo(PART, 30_000)
    tablet.record([note, twin.measure(PART, "C1", "99")])
    tablet.call("POST", "send", b"{}")
    before = tablet.status()["unsent"]
    given(before, "nothing is unsent")
    stop(tablet)
    if not CONTROL:
        lose_sector(file, at + size // 2)
    tablet.start()
    time.sleep(3)
    status = tablet.status()
    reply(lambda: tablet.sync(plant))
    came = bool(within(5, lambda: has_photo(plant, picture)))
    verdict(
        status["unsent"] or status["deferred"],
        f"unsent was {before}, and is {status['unsent']}, with {len(status['deferred'])} deferred; a later sync brought the photo: {came}",
    )
