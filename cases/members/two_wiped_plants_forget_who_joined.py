"""A release is judged against every order that a majority held 5 s before (P9).

Three plants of seven are cut off, and four new plants are started alone beside the other four. Two of those four then lose their
disks, and come back on the other side of the split. Each has met four of its six others there, one of which has forgotten the
joiners too. So five plants of eleven take themselves for five of seven, and release over a hold that the other six have.

Right: they do not release the part. With CONTROL=1 the two plants keep their disks.
"""

# run: last

import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *plants, first = wires.plants(7)
    first.order(revise("P"))
    twin.converge([*plants, first])
    few = [plant for plant in plants if plant.data.name in first.status()["keepers"]][:3]
    most = [plant for plant in plants if plant not in few]
    most.sort(key=lambda plant: sum(it.data.name in plant.status()["keepers"] for it in few))
    movers = [first, most.pop()]

    wires.split(*few)
    for _ in range(4):
        most.append(wires.start(wires.add(fleet.enrol("plant")), most[0], options=["--start-alone"]))
        twin.converge([*most, *movers])
        most[-1].order(revise("OTHER"))
    twin.converge([*most, *movers])
    time.sleep(1)

    for mover in movers:
        mover.kill()
        if not CONTROL:
            wipe(mover)
    wires.split(*few, *movers)
    most[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in most)), "six plants lack the hold")
    for mover in movers:
        wires.start(mover, few[0], ready=False)
    time.sleep(15)
    answer = attempt(lambda: few[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that six plants of eleven had long had, the release was {said(answer)}")
