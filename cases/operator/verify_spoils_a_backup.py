"""Checking a backup does not make it useless.

The operator backs up a plant, and checks the copy with `twinlaw verify --data BACKUP/data`. Later it is restored.

Right: `restore` succeeds. `verify` may refuse to look at a backup.
Wrong: `verify` says "sound", and `restore` then refuses the backup because `verify` has changed it.
CONTROL=1 leaves out `verify`.
"""

# expect: fail

from _tools import CONTROL, text

import twin
from entries import hold
from outcome import verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    plant.order(hold("P"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    if not CONTROL:
        print("verify:", text(twin.cli("verify", "--data", fleet.root / "backup" / "data", check=False)))
    done = twin.cli("restore", fleet.root / "backup", "--data", fleet.root / "restored", check=False)
    verdict(not done.returncode, "restore: " + text(done))
