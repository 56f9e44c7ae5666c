"""A wiped plant does not make up the majority for a plain `retire`, or for its handover.

Two of three plants have a hold. One of them is wiped, and the other is cut off. The two that lack the hold are asked
to retire that one with no `--force`, and to release the part.

Right: `retire` refuses, or the release is withheld. With CONTROL=1 the plant is restarted but not wiped.
"""

import shutil
import time

import twin
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    holder, wiped, behind = plants = net.plants("west", "east", "south")
    holder.order(empty_plan("SN-1"))
    twin.converge(plants)
    net.split(behind)
    receipt = send(holder, hold("SN-1"), min_copies=2, min_sites=2)
    given(said(receipt) == "accepted", f"the hold got {receipt}")
    time.sleep(6)
    wiped.kill()
    if not CONTROL:
        shutil.rmtree(wiped.data / "store")
    net.split(holder)
    net.start(wiped, *plants, site="east", ready=False)
    time.sleep(3)
    retired = twin.cli("retire", "--data", behind.data, holder.data.name, check=False)
    print((retired.stdout + retired.stderr).decode())
    within(10, lambda: wiped.status()["ready"])
    time.sleep(1)
    answer = send(behind, release("SN-1"))
    verdict(withheld(answer), f"`retire` exited {retired.returncode}, and the release over a hold was {said(answer)}")
