"""A release is judged against every order that a majority held 5 s before (P9).

One plant of seven dies, and the other six are split three and three. The dead one is revoked on one side, which then counts six.
Its replacement is started on the other, which has not heard of that. If it started as a member, with half of the plants, a hold
there would be on four plants of seven, and the first side would release.

Right: the replacement waits, or the first side does not release. With CONTROL=1 the revocation is made on the replacement's side.
"""

import time

import _commands
import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *plants, dead = wires.plants(7)
    dead.order(revise("P"))
    twin.converge([*plants, dead])
    near = [plant for plant in plants if plant.data.name in dead.status()["keepers"]][:3]
    far = [plant for plant in plants if plant not in near]
    dead.kill()
    wires.split(*far)

    root, name, data = fleet.root / "fleet", dead.data.name, fleet.root / "new"
    twin.cli("revoke", root, "--name", name, "--data", (near if CONTROL else far)[0].data, "--allow-stale")
    twin.cli("enrol", root, "--role", "plant", "--name", name, "--data", data)
    new = wires.start(wires.add(_commands.node_at(fleet, data)), near[0], ready=False)
    if not within(15, lambda: new.status()["ready"]):
        verdict(True, "the new plant waits")
    new.order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in near)), "four plants lack the hold")
    time.sleep(7)
    answer = attempt(lambda: far[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that four plants of seven had long had, the release was {said(answer)}")
