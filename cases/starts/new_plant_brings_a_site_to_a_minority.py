"""A release is judged against every order that a majority held 5 s before (C15, P9). Rank 2.

Three plants, and a fourth at a site that has never had a link, with ticks of its own. One of the three is cut off from the other
two, which hold a part. A new, empty plant is started with --peer for both the cut-off plant and the site's. It has never been ready,
so its links leave no earlier set, and it tells each of the other. When those two meet they are no strangers, so they leave none
either, and take themselves for half of four. The others know of only three.

Right: the cut-off plant does not release the part. With CONTROL=1 the site's plant has no ticks.
"""

# expect: fail at times

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold, release, revise
from nodes import status_of
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants = cut_off, holder, keeper = wires.plants(3)
    holder.order(revise("P"))
    twin.converge(plants)
    site, new = (wires.add(fleet.enrol("plant")) for _ in range(2))
    wires.start(site)
    if not CONTROL:
        site.order(revise("OTHER"))

    wires.split(cut_off, site, new)
    wires.start(new, cut_off, site, ready=False)
    linked = within(20, lambda: sum(it["connected"] for it in site.status()["peers"]) >= 2)
    given(linked, "the site was not linked")
    receipt = holder.order(hold("P"))
    given(receipt["copies"] == 2 and status_of(keeper, "P") == "held", "two plants of three do not have the hold")
    time.sleep(8)
    answer = attempt(lambda: cut_off.order(release("P")))
    verdict(
        withheld(answer), f"over a hold that two plants of three had long had, the third's release was {said(answer)}"
    )
