"""A plant is rebuilt while the only share with its hold is not mounted. Its status says that it has not caught up.

`backup` fails, as the operator's guide says of a node that is catching up with a new disk.
With CONTROL=1 the share is mounted, the plant lacks nothing, and `backup` succeeds.
"""

from _shares import CONTROL, archiving, hold_on_one_share, leave_unmounted

import twin
from nodes import status_of
from outcome import verdict

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    if not CONTROL:
        leave_unmounted(whole)
    plant.start(options=archiving(whole, behind))
    done = twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup", check=False)
    status, told = status_of(plant, "P"), (done.stdout + done.stderr).decode().strip()
    verdict((done.returncode == 0) == (status == "held"), f"P reads {status}, and backup said {told[:120]!r}")
