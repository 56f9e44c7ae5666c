"""The only share with a hold is not mounted. An operator copies the eras and objects of the other share to its mount point.

A rebuilt plant doubts that folder, so `archive export` must fail too. With CONTROL=1 the file `id` is copied as well.
"""

import shutil

from _shares import CONTROL, hold_on_one_share, leave_unmounted, naming

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    leave_unmounted(whole)
    shutil.copytree(behind, whole, dirs_exist_ok=True, ignore=None if CONTROL else shutil.ignore_patterns("id"))
    file = fleet.root / "P.export"
    words = ["archive", "export", *naming(whole, behind), "--data", plant.data, "--output", file, "P"]
    code = twin.cli(*words, check=False).returncode
    verdict(code != 0, f"the export, which lacks the hold, exits with {code}")
