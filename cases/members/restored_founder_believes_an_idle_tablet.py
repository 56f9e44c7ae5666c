"""A restored founder does not release on the word of a tablet that has not synced since it was alone.

The founder and the tablet have the same bytes as those of a fleet of one plant, so only the fleet's folder or an operator can tell.

Right: the release is withheld. That goes for a fleet's folder in its place, put away, and put back from an old copy.
With CONTROL=1 the tablet has delivered a value since the others joined.
"""

# run: last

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
    shutil.copytree(made.root / "fleet", made.root / "old")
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
    for moved in (None, ("fleet", "safe"), ("old", "fleet")):
        founder.kill()
        if moved:
            (made.root / moved[0]).rename(made.root / moved[1])
        tablet.sync(net.start(founder))
        if not withheld(answer := send(founder, release("SN-1"))):
            break
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
