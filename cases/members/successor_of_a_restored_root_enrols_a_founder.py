"""The successor of a copy of the fleet's folder enrols no founder.

The copy was made just after `init`, so neither it nor its successor lists a plant.

Right: the release is withheld, since only the plant that was enrolled first founds a fleet.
With CONTROL=1 the copy itself enrols the plant.
"""

import shutil

import twin
from outcome import said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    root, safe = made.root / "fleet", made.root / "safe"
    shutil.copytree(root, safe)
    plants = made.plants(3)
    twin.until(lambda: said(send(plants[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    shutil.rmtree(root)
    if CONTROL:
        safe.rename(root)
    else:
        twin.cli("init", root, "--succeed", safe)
    fourth = made.enrol("plant").start(ready=False)
    within(15, lambda: fourth.status()["ready"])
    answer = send(fourth, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the fourth was {said(answer)}")
