"""A wiped plant fetches every order that it acknowledged with two copies before it answers (C11). Rank 2.

Four plants lose the line between two and two, so orders say `copies: 1`. The operator retires one plant of the far side. A retired
keeper counts as having each tick, so the one keeper in reach lets a new list take effect, and a hold gets `copies: 2`. The plant then
loses its disk, the line is mended, and that keeper is down. The start hears the far two, and takes them for enough of its old list.

Right: the plant waits for that keeper, or never said `copies: 2`. With CONTROL=1 nobody is retired.
"""

# expect: fail

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import attempt, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants = plant, keeper, *away = wires.plants(4)
    plant.order(revise("P"))
    twin.converge(plants)

    wires.split(*away)
    time.sleep(1)
    if not CONTROL:
        twin.cli("retire", "--data", plant.data, away[0].data.name)
    time.sleep(2)
    if (copies := plant.order(hold("P"))["copies"]) == 1:
        verdict(True, "the hold was said to have one copy")

    keeper.kill()
    wipe(plant)
    wires.split()
    wires.start(plant, *away, ready=False)
    if not within(15, lambda: plant.status()["ready"]):
        verdict(True, "the wiped plant waits")
    status, answer = status_of(plant, "P"), attempt(lambda: plant.order(release("P")))
    verdict(
        status == "held" and withheld(answer),
        f"after its hold with {copies} copies, the plant read the part as {status}, and its release was {said(answer)}",
    )
