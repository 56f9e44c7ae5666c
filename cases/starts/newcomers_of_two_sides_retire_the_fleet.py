"""A release is judged against every order that a majority held 5 s before (C15, P9). Rank 2.

One plant of five moves to a site with no link. The others retire it, and it retires them. Each side later gains a plant, and the
site's line is laid between those two. Neither has retired the other, so each takes the other's retirements as they are. The fleet's
new plant is cut off just then. It now counts only the site, and releases over a hold that all four old plants have.

Right: it does not release the part. With CONTROL=1 the line goes to the site's first plant instead.
"""

# expect: fail

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    *old, site = wires.plants(5)
    old[0].order(revise("P"))
    twin.converge([*old, site])

    wires.split(site)
    time.sleep(1)
    twin.cli("retire", "--data", old[0].data, site.data.name)
    twin.cli("retire", "--data", site.data, *(plant.data.name for plant in old))
    second, new = (wires.add(fleet.enrol("plant")) for _ in range(2))
    wires.split(site, second)
    wires.start(second, site).order(revise("THERE"))
    wires.start(new, old[0]).order(revise("HERE"))
    twin.converge([site, second])
    twin.converge([*old, new])
    time.sleep(2)

    # The site is switched off while its line is laid.
    site.kill()
    second.kill()
    wires.split(new, site, second)
    old[0].order(hold("P"))
    given(within(5, lambda: all(status_of(plant, "P") == "held" for plant in old)), "the old plants lack the hold")
    time.sleep(6)

    for plant in (site, second) if CONTROL else (second, site):
        wires.start(plant, new, ready=False)
        time.sleep(3)
    answer = attempt(lambda: new.order(release("P")))
    verdict(withheld(answer), f"over a hold that four plants of seven had long had, the release was {said(answer)}")
