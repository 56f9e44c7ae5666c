"""An earlier release made the root key's folder, which was copied just after `init`. All else is done by this release.

The folder is lost and put back, and a fourth plant is enrolled. Nothing tells that folder from an original.

Right: the release is withheld, since only the plant that was enrolled first founds a fleet.
With CONTROL=1 the folder is not put back.
"""

# needs: earlier releases

import shutil

import twin
from outcome import said, verdict, withheld, within
from releases import earlier_release
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    root, safe = made.root / "fleet", made.root / "safe"
    shutil.rmtree(root)
    with earlier_release("TWINLAW_FOURTH"):
        twin.cli("init", root)
    shutil.copytree(root, safe)
    first = made.lone_plant()
    for _ in range(2):
        made.enrol("plant").start(first)
    twin.until(lambda: said(send(first, hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    if not CONTROL:
        shutil.rmtree(root)
        safe.rename(root)
    fourth = made.enrol("plant").start(ready=False)
    within(15, lambda: fourth.status()["ready"])
    answer = send(fourth, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the fourth was {said(answer)}")
