"""A patch that a plant has counts once, whatever the tablet loses later (P8).

A tablet fetches a lane, counts 1 there, and delivers that. Its store is put back to a copy from before the delivery, which leaves no
trace. The sector of the log with the fetched lane is lost, with its parity.

Right: the counter reads 1. Wrong: the tablet takes the count for unsent, gives it a new id, and every node reads 2.
With CONTROL=1 the store is not put back.
"""

import os
import shutil

from _disk import CONTROL, lose_sector, records

import twin
from outcome import attempt, verdict

with twin.fleet() as fleet:
    plant, other, tablet = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    other.record([{"kind": "note", "part": "P", "text": os.urandom(4000).hex()}])
    other.sync(plant)
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([{"kind": "count", "part": "P", "counter": "n", "delta": 1}])
    tablet.kill()
    shutil.copytree(tablet.data / "store", fleet.root / "image")
    tablet.start().sync(plant)
    tablet.kill()
    if not CONTROL:
        shutil.rmtree(tablet.data / "store")
        shutil.copytree(fleet.root / "image", tablet.data / "store")
    log, at, size, _ = max(records(tablet), key=lambda record: record[2])
    lose_sector(log, at + size // 2)
    tablet.start()
    for _ in range(2):
        attempt(lambda: tablet.sync(plant))
    count = int(plant.reading("P")["counters"]["n"])
    verdict(count == 1, f"a count of 1 reads {count} at the plant")
