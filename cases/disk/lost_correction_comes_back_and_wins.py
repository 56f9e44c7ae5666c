"""A later correction wins over an earlier one, whichever life of a tablet delivers them.

A tablet measures, corrects the value to 10.00 at the end of a batch, and is backed up. It then corrects the value to 10.04. That batch loses a sector,
with its parity, so the second correction is moved to a lower height. It is delivered, and the backup is restored to get the batch back.

Right: the value is 10.04. Wrong: the first correction wins by its height. With CONTROL=1 no sector is lost.
"""

import shutil

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import require
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, backup = fleet.plants(1)[0], fleet.tablet(), fleet.root / "backup"
    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(plant)
    (target,) = tablet.record([twin.measure("P", "C1", "10.01")])
    fix = {"kind": "correct", "part": "P", "target": target, "text": "misread"}
    tablet.record([{"kind": "note", "part": "P", "text": "long " * 600}, fix | {"value": "10.00"}])
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    tablet.record([fix | {"value": "10.04"}])
    stop(tablet)
    if not CONTROL:
        file, at, size, _ = max(records(tablet, "journal"), key=lambda record: record[2])
        lose_sector(file, at + size // 2)
    tablet.start().sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    tablet.start().sync(plant)
    value = plant.reading("P")["measurements"]["C1"]["value"]
    verdict(value == "10.04", f"the value reads {value}")
