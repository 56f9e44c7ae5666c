"""A replacement does not need its own dead forerunners to save its first list of keepers.

One of three plants is replaced under its name, and later again. No old machine is revoked or retired. All three plants
run and count.

Right: its holds get two copies. With CONTROL=1 the plant is replaced once.
"""

import twin
from nodes import mesh
from outcome import said, verdict, within
from splits import CONTROL, fleet, hold, send

with fleet() as made:
    *others, plant = mesh(made, 3)
    name = plant.data.name
    for number in range(1 if CONTROL else 2):
        plant.kill()
        made.nodes.append(plant := twin.Node(made.root / f"replacement-{number}"))
        twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", name, "--data", plant.data)
        plant.start(*others)
        twin.until(lambda plant=plant: plant.status()["counts"], "the replacement counts")
    is_copied = within(20, lambda: said(send(plant, hold("SN-1"), min_copies=2)) == "accepted", every=1)
    verdict(is_copied, f"all three plants run, and a hold has copies: {send(plant, hold('SN-2')).get('copies')}")
