"""A tag that was removed stays so when a backup brings the old ids of its moved adds.

A tablet adds one tag 40 times, is backed up, and adds it once more. An earlier batch loses a sector, with its parity, so the adds are moved.
An `untag` then lists only the last. That speaks for the moved adds below it, and not for their old copies, which the backup then brings.

Right: the part has no tag. With CONTROL=1 no sector is lost.
"""

import shutil

from _disk import CONTROL, log_files, lose_sector, stop

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, backup = fleet.plants(1)[0], fleet.tablet(), fleet.root / "backup"
    tag = {"kind": "tag", "part": "P", "tag": "checked"}
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.record([{"kind": "note", "part": "P", "text": "long " * 600}])
    tablet.record([tag] * 40)
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    tablet.record([tag])
    stop(tablet)
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[0], 1024)
    tablet.start().record([tag | {"kind": "untag"}])
    tablet.sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    tablet.start().sync(plant)
    tags = plant.reading("P")["tags"]
    verdict(not tags, f"the part has the tags {tags}")
