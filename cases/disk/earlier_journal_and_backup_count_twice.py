"""Nothing from either life of a restored tablet counts twice.

A tablet of version 0.1.0 saves three calls of counts on one part, and is backed up. Its journal loses a sector of the second call. The
upgraded tablet cannot tell the third call's ids, and syncs. To get the lost call back, the operator restores the backup.
That has the third call under its old ids.

Right: the plant's counter is the sum of the three calls. Wrong: the third counts twice. With CONTROL=1 no sector is lost.
"""

# needs: earlier releases

import shutil

from _disk import CONTROL, log_files, lose_sector

import twin
from outcome import verdict
from releases import earlier_release


def count(delta: int) -> twin.Json:
    return {"kind": "count", "part": "P", "counter": "cycles", "delta": delta}


with twin.fleet() as fleet:
    plant, backup = fleet.plants(1)[0], fleet.root / "backup"
    with earlier_release():
        tablet = fleet.tablet()
    tablet.record([count(1)])
    tablet.record([count(10), {"kind": "note", "part": "P", "text": "long " * 600}])
    tablet.record([count(100)])
    tablet.kill()
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[0], 1024)
    tablet.start().sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    tablet.start().sync(plant)
    counters = plant.reading("P")["counters"]
    verdict(counters == {"cycles": "111"}, f"counts of 1, 10 and 100 read {counters}")
