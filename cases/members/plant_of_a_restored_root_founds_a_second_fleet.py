"""A plant that is enrolled from a backup of the root key's folder does not take itself for the first.

The folder is copied to a safe place just after `init`. Three plants run, and a hold is answered with `copies: 3`. The
folder is lost and put back, and a fourth plant is enrolled. It is started before it has a `--peer`, as in
`spare_plant_founds_a_second_fleet.py`. The folder lists no other plant.

Right: the release is withheld, since only the plant that was enrolled first founds a fleet.
With CONTROL=1 the folder is not put back.
"""

import shutil
import time

import twin
from outcome import said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    root, safe = made.root / "fleet", made.root / "safe"
    shutil.copytree(root, safe)
    plants = made.plants(3)
    twin.until(lambda: said(send(plants[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    time.sleep(6)
    if not CONTROL:
        shutil.rmtree(root)
        safe.rename(root)
    fourth = made.enrol("plant").start(ready=False)
    within(15, lambda: fourth.status()["ready"])
    answer = send(fourth, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the fourth was {said(answer)}")
