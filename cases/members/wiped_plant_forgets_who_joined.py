"""A release is judged against every order that a majority held 5 s before (P9).

Three plants of seven are cut off. Two new plants are started alone beside the other four, and a hold is placed there. One of those four then loses its
disk, and comes back on the other side of the split, where three of its keepers are. It was the only plant there that knew of the
joiners. So four plants of nine take themselves for four of seven, and release over a hold that the other five have.

Right: they do not release the part. With CONTROL=1 that plant keeps its disk.
"""

import time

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
    if not CONTROL:
        wipe(mover)
    wires.split(*few, mover)
    most[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in most)), "five plants lack the hold")
    wires.start(mover, few[0], ready=False)
    time.sleep(8)
    answer = attempt(lambda: few[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that five plants of nine had long had, the release was {said(answer)}")
