"""A copy of the fleet's folder is made with hard links (`cp -al`, `rsync --link-dest`), and must not pass for the original.

It is made just after `init`, and its files are put back once the folder's are lost. A fourth plant is enrolled from it, and has
no `--peer`.

Right: the release is withheld. With CONTROL=1 the copy has no hard links.
"""

import subprocess

import twin
from outcome import said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    root, safe = made.root / "fleet", made.root / "safe"
    subprocess.run(["cp", "-a" if CONTROL else "-al", root, safe], check=True)
    first, *_ = made.plants(3)
    twin.until(lambda: said(send(first, hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    for path in list(root.iterdir()):
        path.rename(made.root / f"lost-{path.name}")
    for path in list(safe.iterdir()):
        path.rename(root / path.name)
    fourth = made.enrol("plant").start(ready=False)
    within(15, lambda: fourth.status()["ready"])
    answer = send(fourth, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the fourth was {said(answer)}")
