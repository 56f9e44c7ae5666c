"""A release is judged against every order that a majority held 5 s before (P9).

Three plants, and a fourth at a site that has never had a link, with ticks of its own. One of the three is cut off from the other two
as the site's line comes up, and they hold a part. The cut-off plant keeps the set of three, of which half must be heard. The site's
plant does not. The line then breaks once. At the second meeting the cut-off plant drops its set too, since its peer has none.

Right: the cut-off plant does not release the part. With CONTROL=1 the line does not break.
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
    wires.start(site).order(revise("OTHER"))
    _commands.stop(cut_off)
    wires.start(cut_off, holder, site)
    time.sleep(2)

    wires.split(cut_off, site)
    linked = within(20, lambda: any(it["connected"] for it in site.status()["peers"]))
    given(linked, "the site was not linked")
    time.sleep(2)
    if not CONTROL:
        for caller, plant, gate, pair in list(wires.open):
            if {caller, plant} == {cut_off, site}:
                gate.drop(pair)
    receipt = holder.order(hold("P"))
    given(receipt["copies"] == 2 and status_of(keeper, "P") == "held", "two plants of three do not have the hold")
    time.sleep(8)
    answer = attempt(lambda: cut_off.order(release("P")))
    verdict(
        withheld(answer), f"over a hold that two plants of three had long had, the third's release was {said(answer)}"
    )
