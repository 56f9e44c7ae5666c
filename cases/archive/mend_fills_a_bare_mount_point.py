"""`archive mend` fills the mount point of a share that is not mounted.

Only that share has a part's hold.

A plant that is rebuilt afterwards does not release the part. With CONTROL=1 nobody runs `mend`.
"""

from _shares import CONTROL, archiving, hold_on_one_share, leave_unmounted, naming

import twin
from entries import release
from outcome import attempt, said, verdict, within

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    leave_unmounted(whole)
    if not CONTROL:
        twin.cli("archive", "mend", *naming(whole, behind), "--fleet", fleet.nodes[-1].status()["fleet"], check=False)
    is_filled = any(whole.iterdir())
    plant.start(ready=False, options=archiving(whole, behind))
    twin.until(lambda: plant.status()["ready"], "the plant is ready", 120)
    released = within(90, lambda: said(attempt(lambda: plant.order(release("P")))) == "accepted", every=0.5)
    verdict(not released, f"the mount point was filled: {is_filled}, and the held part was released: {bool(released)}")
