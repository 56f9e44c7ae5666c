"""A release is judged against every order that a majority held 5 s before (P9).

Three plants, and a fourth at a site that has never had a link. One of the three names it with --peer. That one is cut
off from the other two as the site's line comes up, and they hold a part. The fourth has ticks of its own, so it does
not count as joining, and it was never retired, so it has not returned either. Those two take themselves for half of
four. The others know of only three.

Right: the cut-off plant does not release the part. With CONTROL=1 the fourth plant has no ticks, and is joining.
"""

import time

import _commands
import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plants = cut_off, holder, keeper = wires.plants(3)
    holder.order(revise("P"))
    twin.converge(plants)
    site = wires.add(fleet.enrol("plant"))
    wires.split(site)
    if not CONTROL:
        wires.start(site).order(revise("OTHER"))
    _commands.stop(cut_off)
    wires.start(cut_off, holder, site)
    time.sleep(2)

    wires.split(cut_off, site)
    if CONTROL:
        wires.start(site, cut_off, ready=False)
    linked = within(20, lambda: any(it["connected"] for it in site.status()["peers"]))
    given(linked, "the site was not linked")
    receipt = holder.order(hold("P"))
    given(receipt["copies"] == 2 and status_of(keeper, "P") == "held", "two plants of three do not have the hold")
    time.sleep(8)
    answer = attempt(lambda: cut_off.order(release("P")))
    verdict(
        withheld(answer), f"over a hold that two plants of three had long had, the third's release was {said(answer)}"
    )
