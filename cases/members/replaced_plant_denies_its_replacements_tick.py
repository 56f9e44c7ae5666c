"""A replaced plant's denial does not pass for its replacement's, so no plant adopts half of the replacement's order.

A replacement is cut off, and holds two released parts in one order. A tablet follows one, and builds on the hold. The
replacement is stopped, and its repaired forerunner is switched on.

Right: a plant shows both holds or neither. With CONTROL=1 the forerunner stays off.
"""

import twin
from nodes import status_of
from outcome import given, reply, said, verdict, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    plant, old, _ = plants = net.plants("", "", "")
    for part in ("SN-1", "SN-2"):
        plant.order(empty_plan(part), release(part))
    twin.converge(plants)
    old.kill()
    twin.until(lambda: twin.cli("retire", "--data", plant.data, old.data.name, check=False).returncode == 0, "retired")
    made.nodes.append(new := net.add(twin.Node(made.root / "replacement")))
    twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", new.data)
    net.start(new, plant)
    twin.until(lambda: send(new, hold("OTHER"), min_copies=3).get("copies") == 3, "the replacement has keepers")

    net.split(new)
    given(said(send(new, hold("SN-1"), hold("SN-2"))) == "accepted", "the order was not accepted")
    tablet = made.tablet()
    tablet.follow("SN-1")
    tablet.sync(new)
    tablet.record([{"kind": "note", "part": "SN-1", "text": "set aside"}])
    new.kill()
    if not CONTROL:
        net.start(old, plant)
    within(20, lambda: reply(lambda: tablet.sync(plant)) and status_of(plant, "SN-1") != "released", 1)
    first, second = (status_of(plant, part) for part in ("SN-1", "SN-2"))
    verdict(first == second, f"one order of a plant that counts held two parts, which read {first} and {second}")
