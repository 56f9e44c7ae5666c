"""Nothing from either life of a restored tablet counts twice.

A tablet saves three calls of counts on one part, and is backed up. Its journal loses a sector of the second call, with its parity. The
start gives the third call's patches new ids, and the tablet delivers them. To get the lost call back, the operator restores the backup.
That has the third call under its old ids.

Right: the plant's counter is the sum of the three calls. Wrong: the third counts twice. With CONTROL=1 no sector is lost.
"""

import shutil

from _disk import CONTROL, log_files, lose_sector, stop

import twin
from outcome import verdict


def count(delta: int) -> twin.Json:
    return {"kind": "count", "part": "P", "counter": "cycles", "delta": delta}


with twin.fleet() as fleet:
    plant, tablet, backup = fleet.plants(1)[0], fleet.tablet(), fleet.root / "backup"
    tablet.record([count(1)])
    tablet.record([count(10), {"kind": "note", "part": "P", "text": "long " * 600}])
    tablet.record([count(100)])
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    stop(tablet)
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[0], 1024)
    tablet.start().sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    tablet.start().sync(plant)
    counters = plant.reading("P")["counters"]
    verdict(counters == {"cycles": "111"}, f"counts of 1, 10 and 100 read {counters}")
