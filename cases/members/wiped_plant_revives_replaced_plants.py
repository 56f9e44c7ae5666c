"""Half of an even fleet cannot replace the other half unheard, since that half is enough to end a wiped plant's doubt.

East, with two of four plants, is cut off. Both are replaced under their names, with no `retire` and no `--force`. A hold
reaches west and the replacements. One of west's plants is wiped, reaches only east, and is asked to release the part.

Right: the replacements wait to count, or the release is withheld. With CONTROL=1 the plant is only restarted.
With REVOKE=1 east is revoked first.
"""

import os
import time

import twin
from nodes import status_of, wipe
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    first, second, *east = plants = net.plants("west", "west", "east", "east")
    first.order(empty_plan("SN-1"))
    twin.converge(plants)
    net.split(*east)
    new = [net.add(twin.Node(made.root / f"new-{it.data.name}")) for it in east]
    made.nodes += new
    for old, plant in zip(east, new, strict=True):
        if os.environ.get("REVOKE") == "1":
            twin.cli("revoke", made.root / "fleet", "--name", old.data.name, "--data", first.data, "--allow-stale")
        twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", plant.data)
    for plant in new:
        net.start(plant, first, site="east", ready=False)
    if not within(20, lambda: any(it.status()["counts"] for it in new)):
        awaited = [it.status()["joining_awaits"] for it in new]
        verdict(all(awaited), f"the replacements do not count, and await {awaited}")
    twin.until(lambda: said(send(first, hold("SN-1"), min_copies=4)) == "accepted", "a hold with four copies")
    time.sleep(6)

    if CONTROL:
        second.kill()
    else:
        wipe(second)
    net.split(second, *east)
    net.start(second, first, *east, site="west", ready=False)
    within(20, lambda: second.status()["ready"])
    given(all(status_of(it, "SN-1") == "held" for it in [first, *new]), "three plants do not have the hold")
    answer = send(second, release("SN-1"))
    verdict(withheld(answer), f"3 of the 4 plants that count have a hold, and the release was {said(answer)}")
