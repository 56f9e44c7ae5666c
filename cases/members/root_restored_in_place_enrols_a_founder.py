"""The files in the root key's folder are lost, and a copy from just after `init` is put back into that same folder.

The copy lists no plant. A fourth plant is enrolled from it, and started with no `--peer`.

Right: the release is withheld, since only the plant that was enrolled first founds a fleet.
With CONTROL=1 the folder itself is replaced too.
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
    for path in [root] if CONTROL else list(root.iterdir()):
        path.rename(made.root / f"lost-{path.name}")
    shutil.copytree(safe, root, dirs_exist_ok=True)
    fourth = made.enrol("plant").start(ready=False)
    within(15, lambda: fourth.status()["ready"])
    answer = send(fourth, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the fourth was {said(answer)}")
