"""A damaged tablet whose disk is out of inodes delivers, and records again once it is not.

A tablet records a crack and a count, and loses a sector of an earlier shift with its parity. Another program's small files use up the
inodes, and are later removed. It needs the right to mount a small tmpfs.

Right: both patches reach the plant once, and the tablet then records with nobody restarting it. With CONTROL=1 the inodes stay free.
"""

import contextlib
import itertools
import os

from _disk import CONTROL, lose_sector, records, stop
from _small import small_tablet

import twin
from nodes import serve
from outcome import reply, verdict, within

with twin.fleet() as fleet, small_tablet(fleet, inodes=200) as tablet:
    plant, disk = fleet.plants(1)[0], tablet.data.parent
    tablet.record({"kind": "note", "part": "P", "text": os.urandom(2000).hex()} for _ in range(100))
    tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "11"), {"kind": "count", "part": "P", "counter": "n", "delta": 1}])
    stop(tablet)
    log, at, size, _ = max(records(tablet), key=lambda record: record[2])
    lose_sector(log, at + size // 2)
    with contextlib.suppress(OSError):
        for number in () if CONTROL else itertools.count():
            (disk / f"cache-{number}").touch()
    if words := serve(tablet):
        verdict(False, f"the tablet exits: {words}")
    tablet.sync(plant)
    cracks = twin.kinds(plant, "Q", "measure")
    for file in disk.glob("cache-*"):
        file.unlink()
    if not within(30, lambda: reply(lambda: tablet.record([twin.measure("R", "C1", "10")])) == "200"):
        verdict(False, "the tablet does not record again")
    tablet.sync(plant)
    count = int(plant.reading("P")["counters"]["n"])
    verdict((cracks, count) == (1, 1), f"the plant had {cracks} of 1 cracks, and a count of 1 reads {count}")
