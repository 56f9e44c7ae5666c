"""P9 at the site itself, in the story of site_with_no_link_joins_a_minority.py.

The site's plant knows of no tick of the plants that it cannot reach.

Right: its release is refused. CONTROL=1 leaves out what it does there.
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
    answer = attempt(lambda: site.order(release("P")))
    verdict(
        withheld(answer), f"over a hold that two plants of three had long had, the site's release was {said(answer)}"
    )
