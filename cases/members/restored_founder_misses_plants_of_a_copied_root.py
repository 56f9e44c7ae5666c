"""A restored founder does not take itself for the whole fleet, even if only a copy of the fleet's folder enrolled the later plants.

The original folder is still in its place, and the tablet has been idle. They have the bytes of a fleet of one plant.

Right: the release is withheld. With CONTROL=1 the original enrols the later plants.
"""

import shutil

import twin
from outcome import said, verdict, withheld
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net, backup, root, original = Net(made), made.root / "backup", made.root / "fleet", made.root / "original"
    founder, tablet = net.start(net.enrol()), made.tablet()
    founder.order(empty_plan("SN-1"))
    tablet.sync(founder)
    twin.cli("backup", "--data", founder.data, "--output", backup)
    if not CONTROL:
        shutil.copytree(root.rename(original), root)
    later = [net.start(net.enrol(), founder) for _ in range(2)]
    if not CONTROL:
        root.rename(made.root / "copy")
        original.rename(root)
    twin.until(lambda: all(it.status()["counts"] for it in later), "three plants count")
    twin.until(lambda: said(send(later[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")

    founder.kill()
    net.split(founder)
    shutil.rmtree(founder.data)
    twin.cli("restore", backup, "--data", founder.data)
    tablet.sync(net.start(founder))
    answer = send(founder, release("SN-1"))
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
