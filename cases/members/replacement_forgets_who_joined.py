"""A release is judged against every order that a majority held 5 s before (P9).

Three plants of seven are cut off. Two new plants are started alone beside the other four. One of those four then dies, and is revoked there, as the
guide says. Its replacement is started on the other side, which has heard of neither the joiners nor the revocation. It has a new id,
and starts as a member. So four plants of nine can take themselves for four of seven, and release over a hold that the other five have.

Right: they do not release the part. With CONTROL=1 the old plant is wiped and keeps its key.
"""

import time

import _commands
import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *plants, mover = wires.plants(7)
    mover.order(revise("P"))
    twin.converge([*plants, mover])
    few = [plant for plant in plants if plant.data.name in mover.status()["keepers"]][:3]
    most = [plant for plant in plants if plant not in few]

    wires.split(*few)
    for _ in range(2):
        most.append(wires.start(wires.add(fleet.enrol("plant")), most[0], options=["--start-alone"]))
        twin.converge([*most, mover])
        most[-1].order(revise("OTHER"))
    twin.converge([*most, mover])
    time.sleep(1)

    mover.kill()
    if CONTROL:
        wipe(mover)
    else:
        root, name, data = fleet.root / "fleet", mover.data.name, fleet.root / "new"
        twin.cli("revoke", root, "--name", name, "--data", most[0].data, "--allow-stale")
        twin.cli("enrol", root, "--role", "plant", "--name", name, "--data", data)
        mover = wires.add(_commands.node_at(fleet, data))
    wires.split(*few, mover)
    most[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in most)), "five plants lack the hold")
    wires.start(mover, few[0], ready=False)
    time.sleep(8)
    answer = attempt(lambda: few[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that five plants of nine had long had, the release was {said(answer)}")
