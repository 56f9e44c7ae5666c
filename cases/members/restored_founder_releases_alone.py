"""A founder that `twinlaw restore` puts back to its first backup does not release over the fleet's hold.

The first plant is backed up before the others join. Two join, and a hold is answered with `copies: 3`. The founder's
machine fails, and the backup is restored and started with no `--peer`, while its line is down.

Right: the release is withheld. With CONTROL=1 the backup is made after the others have joined.
"""

import shutil
import time

import twin
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net, backup = Net(made), made.root / "backup"
    founder = net.start(net.enrol())
    founder.order(empty_plan("SN-1"))
    if not CONTROL:
        twin.cli("backup", "--data", founder.data, "--output", backup)
    plants = [founder] + [net.start(net.enrol(), founder) for _ in range(2)]
    twin.until(lambda: all(len(it.status()["counted_plants"]) == 3 for it in plants), "three plants count")
    time.sleep(2)
    if CONTROL:
        twin.cli("backup", "--data", founder.data, "--output", backup)
    twin.until(lambda: said(send(plants[1], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    time.sleep(6)

    founder.kill()
    net.split(founder)
    shutil.rmtree(founder.data)
    twin.cli("restore", backup, "--data", founder.data)
    net.start(founder, ready=False)
    within(20, lambda: founder.status()["ready"])
    given(all(it.reading("SN-1")["status"] == "held" for it in plants[1:]), "the others lack the hold")
    answer = send(founder, release("SN-1"))
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
