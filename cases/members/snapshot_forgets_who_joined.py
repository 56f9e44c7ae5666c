"""A release is judged against every order that a majority held 5 s before (P9).

Three plants of seven are cut off. Two new plants join the other four, and a hold is placed there. A snapshot puts one of those four
back to before the joins, and it comes back on the other side. It cannot tell that it has forgotten anything. So four plants of nine
take themselves for four of seven, and release over a hold that the other five have.

Right: they do not release the part, or the new plants do not join while that plant's keepers are cut off. With CONTROL=1 that plant
keeps its disk.
"""

# run: last

import shutil
import time
from pathlib import Path

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *plants, mover = wires.plants(7)
    mover.order(revise("P"))
    twin.converge([*plants, mover])
    mover.kill()
    snapshot = shutil.copytree(mover.data, fleet.root / "snapshot")
    wires.start(mover, plants[0])
    time.sleep(2)
    few = [plant for plant in plants if plant.data.name in mover.status()["keepers"]][:3]
    most = [plant for plant in plants if plant not in few]

    wires.split(*few)
    for _ in range(2):
        most.append(wires.start(wires.add(fleet.enrol("plant")), most[0], ready=False))
    if not within(12, lambda: all(plant.status()["ready"] for plant in most)):
        given(not any(plant.status()["ready"] for plant in most[-2:]), "only one of the new plants has joined")
        wires.split()
        verdict(
            within(20, lambda: all(plant.status()["ready"] for plant in most)), "the new plants joined no split fleet"
        )
    for plant in most[-2:]:
        plant.order(revise("OTHER"))
    twin.converge([*most, mover])
    time.sleep(1)

    mover.kill()
    if not CONTROL:
        # In place, so that no file looks copied.
        for file in list(mover.data.rglob("*")):
            if file.is_file() and not (snapshot / file.relative_to(mover.data)).exists():
                file.unlink()
        for file in filter(Path.is_file, snapshot.rglob("*")):
            (mover.data / file.relative_to(snapshot)).write_bytes(file.read_bytes())
    wires.split(*few, mover)
    most[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in most)), "five plants lack the hold")
    wires.start(mover, few[0], ready=False)
    time.sleep(8)
    answer = attempt(lambda: few[0].order(release("P")))
    verdict(withheld(answer), f"over a hold that five plants of nine had long had, the release was {said(answer)}")
