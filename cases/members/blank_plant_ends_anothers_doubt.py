"""A release is judged against every order that a majority held 5 s before (P9).

As in two_wiped_plants_forget_who_joined.py, but the two wiped plants first meet only each other, and one of them then stops. It has
yet to learn that it has forgotten anything, so the other takes it for a plant with no doubt. With the three that were cut off, that makes
four of six. Four plants of eleven then release over a hold that six have.

Right: they do not release the part. With CONTROL=1 the two wiped plants never meet.
"""

# run: last

import signal
import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of, tell, wipe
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
        wipe(mover)
    wires.split(*few, *movers)
    most[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in most)), "six plants lack the hold")
    tell(few, signal.SIGSTOP)
    wires.start(first, few[0], ready=False)
    if not CONTROL:
        wires.start(movers[1], first, ready=False)
        given(within(10, lambda: movers[1].data.name in str(first.status()["peers"])), "the two have not met")
        time.sleep(1)
        movers[1].kill()
    tell(few, signal.SIGCONT)
    time.sleep(15)
    answer = attempt(lambda: few[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that six plants of eleven had long had, the release was {said(answer)}")
