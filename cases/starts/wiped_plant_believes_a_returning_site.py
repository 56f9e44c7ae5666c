"""A wiped plant fetches every order that it acknowledged with two copies before it answers (C11, C15). Rank 2.

One plant of five moves to a site with no link. The others retire it, and it retires them. A plant of the fleet holds a part, with
three copies, and loses its disk. When it starts again, the site has a line to it and the others are out of reach. An empty roster
takes the site's retirements as they are, so the plant waits for nobody, not even its --peer, and releases over its own hold.

Right: it waits for the fleet. With CONTROL=1 the site has retired nobody.
"""

# expect: fail

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants = wiped, *others, site = wires.plants(5)
    wiped.order(revise("P"))
    twin.converge(plants)

    wires.split(site)
    time.sleep(1)
    twin.cli("retire", "--data", wiped.data, site.data.name)
    if not CONTROL:
        twin.cli("retire", "--data", site.data, *(plant.data.name for plant in plants[:4]))
    time.sleep(2)
    copies = wiped.order(hold("P"))["copies"]
    given(
        copies > 1 and within(5, lambda: all(status_of(it, "P") == "held" for it in others)), "the hold did not spread"
    )

    wipe(wiped)
    wires.split(wiped, site)
    wires.start(wiped, *others, ready=False)
    if not within(15, lambda: wiped.status()["ready"]):
        verdict(True, "the wiped plant waits")
    status, answer = status_of(wiped, "P"), attempt(lambda: wiped.order(release("P")))
    verdict(
        status == "held" and withheld(answer),
        f"after its hold with {copies} copies, the plant read the part as {status}, and its release was {said(answer)}",
    )
