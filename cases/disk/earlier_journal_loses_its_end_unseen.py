"""`verify` and `backup` must not succeed over acknowledged patches that are lost.

A tablet of version 0.1.0 acknowledges six batches and is killed. The last sector of its journal reads as zeros.
That version kept no note of where its journal ends, so the last batch looks like one that a crash cut short.

Right: the tablet has every patch, or `verify` and `backup` both fail. CONTROL=1 loses no sector.
"""

# needs: earlier releases

from _disk import CONTROL, log_files, lose_sector

import twin
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release():
        tablet = fleet.tablet()
    saved = sum(len(tablet.record([twin.measure("P", f"C{j}", f"{i}.{j}") for j in range(60)])) for i in range(6))
    tablet.kill()
    file = log_files(tablet, "journal")[-1]
    if not CONTROL:
        lose_sector(file, len(file.read_bytes().rstrip(b"\0")) - 1)
    verify = twin.cli("verify", "--data", tablet.data, check=False).returncode
    backup = twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup", check=False).returncode
    left = len(tablet.start().trail("P"))
    verdict(
        left == saved or bool(verify and backup),
        f"{left} of {saved} patches are left; verify exits with {verify}, and backup with {backup}",
    )
