"""The plant that was enrolled first founds no second fleet alone, where the fleet's folder has a successor.

The root key is renewed as the manual says: `init --succeed`, and the old key is destroyed. The successor enrols three plants,
which found the fleet.

Right: the release is withheld. With CONTROL=1 the root key is not renewed.
"""

import time

import twin
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    spare, root = made.enrol("plant", founds=False), made.root / "fleet"
    if not CONTROL:
        twin.cli("init", made.root / "next", "--succeed", root)
        (root / "key").unlink()
        root = made.root / "next"
    for name in "abc":
        twin.cli("enrol", root, "--role", "plant", "--name", name, "--data", made.root / name)
        made.nodes.append(twin.Node(made.root / name))
    founder = made.nodes[1].start()
    founder.found()
    for plant in made.nodes[2:]:
        plant.start(founder)
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")
    spare.start()
    time.sleep(6)
    answer = send(spare, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants had a hold, and the release at a fourth was {said(answer)}")
