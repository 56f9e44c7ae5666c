"""Damage to history that a plant still has must not cost a tablet its own, undamaged, unsent patches.

A tablet fetches its work list from a plant. Offline, it records a failing measurement of P and a photo, and pauses, so that it
moves its journal into its log. At the end of the shift it records a little more and writes a suffix file, which nobody
takes in. It is stopped, and loses one sector in the middle of the lanes that it had fetched. No byte of its own patches is touched. It starts
again, and syncs with the plant, which has everything that the sector held.

Right: the failing measurement and the photo reach the plant, under their old ids or under new ones, and P reads nonconforming.
Wrong: no node shows them any more.

CONTROL=1 loses no sector.
"""

# expect: fail

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import has_photo, photo, release, require
from outcome import attempt, given, reply, verdict, within

with twin.fleet() as fleet:
    plant, earlier, tablet = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(require("P", ["C1"]))
    earlier.follow("P")
    earlier.sync(plant)
    earlier.record([twin.measure("P", "C1", "10.00"), *twin.shift("OTHER", 20, 4000)])
    earlier.sync(plant)
    tablet.follow("P", *(f"OTHER/SN-{n:07}" for n in range(20)))
    tablet.sync(plant)
    file, at, size, _ = max(records(tablet), key=lambda record: record[2])
    given(size > 4096, "the fetched lanes take too little of the log")

    note, picture = photo("P", 400_000)
    tablet.record([twin.measure("P", "C1", "11.00"), note])
    within(15, lambda: any(record[2] > 400_000 for record in records(tablet)))
    tablet.record([twin.measure("Q", "C1", "10.00")])
    tablet.call("POST", "send", b"{}")
    print("before the fault, unsent:", tablet.status()["unsent"], "and P reads", tablet.reading("P")["status"])
    stop(tablet)
    if not CONTROL:
        lose_sector(file, at + size // 2)
    tablet.start()
    has_all = lambda: plant.reading("P")["status"] == "nonconforming" and has_photo(plant, picture) and plant.trail("Q")
    for turn in range(8):
        synced = reply(lambda: tablet.sync(plant))
        if within(2, has_all):
            verdict(True, "all of the shift reached the plant")
        if turn == 3:
            stop(tablet)
            tablet.start()
    status = tablet.status()
    print({key: status[key] for key in ("unsent", "damage", "recovery", "refusals", "deferred", "stranded")})
    here = sum(entry.get("value") == "11.00" for entry in tablet.trail("P"))
    released = attempt(lambda: plant.order(release("P")))
    verdict(
        False,
        f"the shift is not at the plant after 8 syncs (the last: {synced}); the tablet shows the failing value {here} times, "
        f"and says unsent: {status['unsent']}; the release of P: {released.get('verdict') or released['code']}",
    )
