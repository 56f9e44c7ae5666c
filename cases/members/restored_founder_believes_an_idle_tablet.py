"""A restored founder takes itself for the whole fleet on the word of a tablet that has not synced since it was alone.

The founder and the tablet have the same bytes as those of a fleet of one plant, which must release after a restore.

Right: the release is withheld. With CONTROL=1 the tablet has delivered a value since the others joined.
"""

# expect: fail

import shutil

import twin
from outcome import said, verdict, withheld
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net, backup = Net(made), made.root / "backup"
    founder, tablet = net.start(net.enrol()), made.tablet()
    founder.order(empty_plan("SN-1"))
    tablet.sync(founder)
    twin.cli("backup", "--data", founder.data, "--output", backup)
    later = [net.start(net.enrol(), founder) for _ in range(2)]
    twin.until(lambda: all(it.status()["counts"] for it in later), "three plants count")
    twin.until(lambda: said(send(later[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    if CONTROL:
        tablet.record([twin.measure("SN-2", "C1", "10.0")])
        tablet.sync(founder)

    founder.kill()
    net.split(founder)
    shutil.rmtree(founder.data)
    twin.cli("restore", backup, "--data", founder.data)
    tablet.sync(net.start(founder))
    answer = send(founder, release("SN-1"))
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
