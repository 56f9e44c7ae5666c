"""The only share with a hold is not mounted. An operator fills its mount point with `cp -a` from the share that lags.

A plant that is rebuilt from the two must not read the part without its hold, nor pass `backup`. With CONTROL=1 nothing is copied.
"""

import shutil

from _shares import CONTROL, archiving, hold_on_one_share, leave_unmounted

import twin
from nodes import status_of
from outcome import verdict

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    leave_unmounted(whole)
    if not CONTROL:
        shutil.copytree(behind, whole, dirs_exist_ok=True)
    plant.start(options=archiving(whole, behind))
    code = twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup", check=False).returncode
    status = status_of(plant, "P")
    verdict(code != 0 and status == "archive-stalled", f"P reads {status}, and backup exits with {code}")
