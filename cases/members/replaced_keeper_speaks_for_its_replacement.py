"""A start does not take a replaced plant's word for that of its replacement.

A broken plant is replaced under its name, with no revocation. While a third plant is off, a hold is answered with
`copies: 2`, the copy being on the replacement. The replacement goes down, and its repaired forerunner is switched on.
The hold's plant loses its disk. It hears a plant of each name, and none of them has the hold.

Right: the plant waits, or shows the hold. With CONTROL=1 the forerunner stays off.
"""

import time

import twin
from nodes import mesh, status_of, wipe
from outcome import said, verdict, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    plant, old, third = mesh(made, 3)
    plant.order(empty_plan("SN-1"), release("SN-1"))
    twin.converge([plant, old, third])
    old.kill()
    twin.until(lambda: twin.cli("retire", "--data", plant.data, old.data.name, check=False).returncode == 0, "retired")
    made.nodes.append(new := twin.Node(made.root / "replacement"))
    twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", new.data)
    new.start(plant, third)
    twin.until(lambda: new.status()["counts"], "the replacement counts")
    twin.until(lambda: send(plant, hold("OTHER"), min_copies=3).get("copies") == 3, "the replacement is a keeper")
    time.sleep(2)

    third.kill()
    twin.until(lambda: said(send(plant, hold("SN-1"), min_copies=2)) == "accepted", "a hold with two copies")
    new.kill()
    wipe(plant)
    third.start(plant, ready=False)
    if not CONTROL:
        old.start(plant, third, ready=False)
    plant.start(old, third, ready=False)
    within(30, lambda: plant.status()["ready"])
    status = status_of(plant, "SN-1")
    verdict(status != "released", f"the plant answered a hold with two copies, and the part is now: {status}")
