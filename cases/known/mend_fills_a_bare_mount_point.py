"""`archive mend` fills the mount point of a share that is not mounted, which then counts as a copy.

Only that share has a part's hold. A plant that is rebuilt after the `mend` takes the folder for the share.

Right: the plant does not release the part. With CONTROL=1 nobody runs `mend`.
"""

# expect: fail

import _faults
from _faults import CONTROL
from _shares import archiving, hold_on_one_share, leave_unmounted, naming

import twin
from entries import release
from outcome import attempt, said, verdict, within

with _faults.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    leave_unmounted(whole)
    if not CONTROL:
        twin.cli("archive", "mend", *naming(whole, behind), "--fleet", fleet.nodes[-1].status()["fleet"], check=False)
    is_filled = any(whole.iterdir())
    plant.start(ready=False, options=archiving(whole, behind))
    released = within(
        90 if is_filled else 10, lambda: said(attempt(lambda: plant.order(release("P")))) == "accepted", every=0.5
    )
    verdict(not released, f"the mount point was filled: {is_filled}, and the held part was released: {bool(released)}")
