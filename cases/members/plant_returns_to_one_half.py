"""A release is judged against every order that a majority held 5 s before (P9).

One plant of five moves to a site with no link. The others retire it, and it retires them. The other four are later split two and two,
and the site is linked to one half. If it counted again at once, a hold there would be on three plants of five, while the other half
still counted four.

Right: the other half does not release the part, and the site's plant does not count yet. With CONTROL=1 nobody is retired.
"""

import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plants = holder, keeper, releaser, other, site = wires.plants(5)
    holder.order(revise("P"))
    twin.converge(plants)

    wires.split(site)
    time.sleep(1)
    if not CONTROL:
        twin.cli("retire", "--data", holder.data, site.data.name)
        twin.cli("retire", "--force", "--data", site.data, *(plant.data.name for plant in plants[:4]))
    time.sleep(2)

    wires.split(releaser, other)
    holder.order(hold("P"))
    is_held = within(15, lambda: all(status_of(plant, "P") == "held" for plant in (holder, keeper, site)))
    given(is_held, "the site's plant was not taken in")
    time.sleep(7)
    if site.status()["counts"] != CONTROL:
        verdict(False, "the site's plant counts, though two plants have not heard that it is back")
    answer = attempt(lambda: releaser.order(release("P")))
    verdict(withheld(answer), f"over a hold that three plants of five had long had, the release was {said(answer)}")
