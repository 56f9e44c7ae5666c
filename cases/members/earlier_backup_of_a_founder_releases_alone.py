"""A founder that is restored from an earlier release's backup, of when it was alone, releases over no hold.

Right: the release is withheld. With CONTROL=1 this release makes the backup.
"""

# needs: earlier releases

import contextlib
import shutil

import twin
from outcome import said, verdict, withheld
from releases import earlier_release
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with contextlib.ExitStack() as stack:
    with earlier_release("TWINLAW" if CONTROL else "TWINLAW_FOURTH"):
        made = stack.enter_context(fleet())
        net, backup = Net(made), made.root / "backup"
        founder = net.start(net.enrol())
        founder.order(empty_plan("SN-1"))
        twin.cli("backup", "--data", founder.data, "--output", backup)
    founder.kill()
    net.start(founder)
    later = [net.start(net.enrol(), founder) for _ in range(2)]
    twin.until(lambda: all(it.status()["counts"] for it in later), "three plants count")
    twin.until(lambda: said(send(later[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")

    founder.kill()
    net.split(founder)
    shutil.rmtree(founder.data)
    twin.cli("restore", backup, "--data", founder.data)
    answer = send(net.start(founder), release("SN-1"))
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
