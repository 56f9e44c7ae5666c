"""A release is judged against every order that a majority held 5 s before (P9).

One plant of four moves to a site with no link. The others retire it, and it retires them. That site gets a second plant.
Later one of the three is cut off, and the other two hold a part. The site's second plant is then given a link to the one
that is cut off. Each end adds the other to its roster before the rosters meet, so the set of plants that "counted before the
return" has the stranger in it, and those two are half of it.

Right: the cut-off plant does not release the part. With CONTROL=1 the site's first plant is given that link instead.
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
    plants = cut_off, holder, keeper, site = wires.plants(4)
    holder.order(revise("P"))
    twin.converge(plants)

    wires.split(site)
    time.sleep(1)
    twin.cli("retire", "--data", holder.data, site.data.name)
    twin.cli("retire", "--force", "--data", site.data, *(plant.data.name for plant in plants[:3]))
    second = wires.add(fleet.enrol("plant"))
    wires.split(site, second)
    wires.start(second, site)
    second.order(revise("OTHER"))
    twin.converge([site, second])
    time.sleep(2)

    # The site is switched off while its line is laid.
    site.kill()
    second.kill()
    wires.split(cut_off, site, second)
    time.sleep(1)
    receipt = holder.order(hold("P"))
    given(receipt["copies"] == 2 and status_of(keeper, "P") == "held", "two plants of three do not have the hold")
    time.sleep(6)

    for plant in (site, second) if CONTROL else (second, site):
        wires.start(plant, cut_off, ready=False)
        time.sleep(3)
    given(within(20, lambda: site.status()["ready"] and second.status()["ready"]), "the site did not start")
    time.sleep(3)
    answer = attempt(lambda: cut_off.order(release("P")))
    verdict(
        withheld(answer), f"over a hold that two plants of three had long had, the third's release was {said(answer)}"
    )
