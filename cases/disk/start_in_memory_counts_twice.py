"""Patches that a tablet delivered after a start in memory count once, whatever later starts do.

A tablet loses its journal's parity, a sector of its first call, and the end of its last. Its disk is out of inodes, and gets
them back one at a time. After each the tablet is started, and syncs. It needs the right to mount a small tmpfs.

Right: a count of 1 that lies between the two reads 1. With CONTROL=1 the end is sound.
"""

import contextlib
import itertools
import os

from _disk import CONTROL, lose_sector, records, stop
from _small import small_tablet

import twin
from nodes import serve
from outcome import reply, verdict

with twin.fleet() as fleet, small_tablet(fleet, inodes=200) as tablet:
    plant, disk = fleet.plants(1)[0], tablet.data.parent
    note = {"kind": "note", "part": "P", "text": os.urandom(2000).hex()}
    for call in ([note], [{"kind": "count", "part": "P", "counter": "n", "delta": 1}, note], [note]):
        tablet.record(call)
    stop(tablet)
    data = [record for record in records(tablet, "journal") if record[3] == "data"]
    journal, at, size, _ = data[0]
    lose_sector(journal, at + size // 2)
    if not CONTROL:
        _, at, size, _ = data[-1]
        with open(journal, "r+b") as file:
            file.seek(at + size // 2)
            file.write(bytes(journal.stat().st_size - file.tell()))
    with contextlib.suppress(OSError):
        for number in itertools.count():
            (disk / f"cache-{number}").touch()
    for number in range(10):
        if words := serve(tablet):
            verdict(False, f"the tablet exits: {words}")
        reply(lambda: tablet.sync(plant))
        stop(tablet)
        (disk / f"cache-{number}").unlink()
    count = int(plant.reading("P")["counters"]["n"])
    verdict(count == 1, f"a count of 1 reads {count}")
