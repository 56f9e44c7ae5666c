"""A release is judged against every order that a majority held 5 s before (P9).

One plant of seven dies and is revoked, as the guide says, so six count. They are split three and three, and the replacement is
started on the side with three of the old plant's keepers. It has that plant's list, so it needs only half of the plants, where a
new plant needs over half. A hold there is then on four plants of seven, and the other side, which counts six, releases.

Right: the replacement waits, or the other side does not release. With CONTROL=1 the new plant has another name.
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
    time.sleep(1)
    twin.cli("revoke", fleet.root / "fleet", "--name", dead.data.name, "--data", near[0].data)
    twin.converge(plants)
    time.sleep(2)

    wires.split(*far)
    name, data = "another" if CONTROL else dead.data.name, fleet.root / "new"
    twin.cli("enrol", fleet.root / "fleet", "--role", "plant", "--name", name, "--data", data)
    new = wires.start(wires.add(_commands.node_at(fleet, data)), near[0], ready=False)
    if not within(15, lambda: new.status()["ready"]):
        verdict(True, "the new plant waits")
    new.order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in near)), "four plants lack the hold")
    time.sleep(7)
    answer = attempt(lambda: far[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that four plants of seven had long had, the release was {said(answer)}")
