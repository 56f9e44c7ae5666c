"""A start does not take the word of a plant that had never run for that of its replacement.

A third plant's machine fails before its first start, and is replaced under its name. With the second off, a hold is
answered with `copies: 2`, the copy being on the replacement. That goes down, its repaired forerunner is switched on,
and the hold's plant loses its disk.

Right: the plant waits, or shows the hold. With CONTROL=1 the forerunner stays off.
"""

import time

import twin
from nodes import status_of, wipe
from outcome import said, verdict, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    plant, second = net.plants("", "")
    plant.order(empty_plan("SN-1"), release("SN-1"))
    old = net.enrol()
    made.nodes.append(new := net.add(twin.Node(made.root / "replacement")))
    twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", new.data)
    net.start(new, plant)
    twin.until(lambda: new.status()["counts"], "the replacement counts")
    twin.until(lambda: send(plant, hold("OTHER"), min_copies=3).get("copies") == 3, "the replacement is a keeper")
    time.sleep(2)

    second.kill()
    twin.until(lambda: said(send(plant, hold("SN-1"), min_copies=2)) == "accepted", "a hold with two copies")
    new.kill()
    wipe(plant)
    net.start(second, plant, ready=False)
    if not CONTROL:
        net.start(old, plant, second, ready=False)
    net.start(plant, second, ready=False)
    within(25, lambda: plant.status()["ready"])
    status = status_of(plant, "SN-1")
    verdict(status != "released", f"the plant answered a hold with two copies, and the part is now: {status}")
