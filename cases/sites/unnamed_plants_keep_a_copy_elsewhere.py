"""Plants with no `--site` place a copy at the far site, and never claim two sites.

Three plants stand together, and one is 200 ms away. The line is cut the moment that a hold with `min_copies: 2` is answered.

Right: the far plant has that hold, its receipt says `sites: 1`, and another such hold is refused while the line is down.
With CONTROL=1 the plants name their sites, and the receipt says `sites: 2`.
"""

import twin
from nodes import status_of
from outcome import finish, said, within
from splits import CONTROL, Net, fleet, hold, send

with fleet() as made:
    net = Net(made)
    first, *_, far = plants = [net.enrol() for _ in range(4)]
    net.far.add(far)
    for plant in plants:
        net.start(plant, first, site=("east" if plant is far else "west") if CONTROL else "")
    twin.until(lambda: all(it.status()["counts"] for it in plants), "four plants count")
    twin.until(lambda: said(send(first, hold("SN-0"), min_copies=2)) == "accepted", "a hold with two copies")

    receipt = send(first, hold("SN-1"), min_copies=2)
    net.split(far)
    faults = []
    if (said(receipt), receipt.get("sites")) != ("accepted", 2 if CONTROL else 1):
        faults.append(f"the hold got {receipt}")
    if not within(20, lambda: status_of(far, "SN-1") == "held"):
        faults.append("the far plant lacks the answered hold")
    if (answer := said(send(first, hold("SN-2"), min_copies=2))) != "too-few-copies":
        faults.append(f"with the line down, a hold with min_copies: 2 was {answer}")
    finish(faults, "the far plant had the hold, and none was answered without it")
