"""A release is judged against every order that a majority held 5 s before (C15, P9). Rank 2.

One plant of five moves to a site with no link. The others retire it, and it retires them. The other four are later split two and two,
and the site is linked to one half. It counts again at once, so a hold there is on three plants of five. The other half still
counts four, and releases. A new plant may not join one half for this reason, but a plant that returns may.

Right: the other half does not release the part, or the site's plant does not count yet. With CONTROL=1 nobody is retired.
"""

# expect: fail

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants = holder, keeper, releaser, other, site = wires.plants(5)
    holder.order(revise("P"))
    twin.converge(plants)

    wires.split(site)
    time.sleep(1)
    if not CONTROL:
        twin.cli("retire", "--data", holder.data, site.data.name)
        twin.cli("retire", "--data", site.data, *(plant.data.name for plant in plants[:4]))
    time.sleep(2)

    wires.split(releaser, other)
    holder.order(hold("P"))
    if not within(15, lambda: all(status_of(plant, "P") == "held" for plant in (holder, keeper, site))):
        verdict(True, "the site's plant was not taken in")
    time.sleep(7)
    answer = attempt(lambda: releaser.order(release("P")))
    verdict(withheld(answer), f"over a hold that three plants of five had long had, the release was {said(answer)}")
