"""Damage on a tablet must not make patches that a plant already has count a second time.

A tablet follows P, adds 5 to a counter in each of some calls, and syncs, so that it has nothing unsent. It is stopped, loses one
sector, starts again and syncs. In one round the sector is in the lanes that it had fetched. In the other it is in its journal.

Right: the plant's counter is what it was, and its trail has each patch once. Wrong: the delivered patches come again under new ids.

CONTROL=1 loses no sector.
"""

# expect: fail

from _disk import CONTROL, log_files, lose_sector, records, stop

import twin
from entries import require
from outcome import finish, given, reply

CALLS = 40
faults = []
with twin.fleet() as fleet:
    plant, earlier = fleet.plants(1)[0], fleet.tablet()
    earlier.record(twin.shift("OTHER", 20, 4000))
    earlier.sync(plant)
    for place in ("log", "journal"):
        part, tablet = f"P-{place}", fleet.tablet()
        plant.order(require(part, ["C1"]))
        tablet.follow(part, *(f"OTHER/SN-{n:07}" for n in range(20)))
        tablet.sync(plant)
        file, at, size, _ = max(records(tablet), key=lambda record: record[2])
        for _ in range(CALLS):
            tablet.record([{"kind": "count", "part": part, "counter": "cycles", "delta": 5}])
        tablet.sync(plant)
        before = plant.reading(part)["counters"]
        given(
            twin.kinds(plant, part, "count") == CALLS and tablet.status()["unsent"] == 0,
            "the patches were not delivered",
        )
        stop(tablet)
        if place == "journal":
            file, at, size = log_files(tablet, "journal")[-1], 512, 1
        if not CONTROL and file.stat().st_size > at:
            lose_sector(file, at + size // 2)
        tablet.start()
        synced = [reply(lambda: tablet.sync(plant)) for _ in range(3)]
        after, count = plant.reading(part)["counters"], twin.kinds(plant, part, "count")
        print(place, synced, tablet.status()["recovery"])
        if (after, count) != (before, CALLS):
            faults.append(
                f"a sector of the {place}: the plant's counter went from {before} to {after}, with {count} patches for {CALLS}"
            )
finish(faults, "each patch counts once")
