"""A restored founder does not release on the word of a tablet that has only read from the later plants.

Right: the release is withheld. With CONTROL=1 one of those syncs also delivers a value.
"""

import shutil

import twin
from outcome import said, verdict, withheld
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net, backup = Net(made), made.root / "backup"
    founder, tablet = net.start(net.enrol()), made.tablet()
    founder.order(empty_plan("SN-1"))
    tablet.follow("SN-2")
    tablet.sync(founder)
    twin.cli("backup", "--data", founder.data, "--output", backup)
    later = [net.start(net.enrol(), founder) for _ in range(2)]
    twin.until(lambda: all(it.status()["counts"] for it in later), "three plants count")
    twin.until(lambda: said(send(later[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    if CONTROL:
        tablet.record([twin.measure("SN-2", "C1", "10.0")])
    for plant in (founder, *later):
        tablet.sync(plant)

    founder.kill()
    net.split(founder)
    shutil.rmtree(founder.data)
    twin.cli("restore", backup, "--data", founder.data)
    tablet.sync(net.start(founder))
    answer = send(founder, release("SN-1"))
    verdict(withheld(answer), f"the tablet had synced with all three plants, and the release was {said(answer)}")
