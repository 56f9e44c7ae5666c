"""A plant that has heard half of the plants that count may release (C16). Rank 2, on the safe side.

One plant of five moves to a site with no link. The others retire it, and it retires them. Its line comes back, but only
to one of the four. The return leaves the site's own set, of one plant, and is passed on with it. Each plant must hear half of that set
itself, so the other three refuse every release, though four sound plants of five are linked to each other.

Right: a release is accepted. With CONTROL=1 nobody is retired.
"""

# expect: fail
# run: by hand

import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import release, revise
from outcome import attempt, given, said, verdict, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    *plants, site = wires.plants(5)
    plants[0].order(revise("P"))
    twin.converge([*plants, site])

    wires.split(site)
    time.sleep(1)
    if not CONTROL:
        twin.cli("retire", "--data", plants[0].data, site.data.name)
        twin.cli("retire", "--data", site.data, *(plant.data.name for plant in plants))
    time.sleep(2)

    wires.bridges = [{site, plants[1]}]
    given(within(20, lambda: any(it["connected"] for it in site.status()["peers"])), "the site was not linked")
    time.sleep(10)
    blocked = sum(bool(plant.status()["out_of_touch_with"]) for plant in plants)
    answer = said(attempt(lambda: plants[0].order(release("P"))))
    verdict(
        answer == "accepted", f"of four plants that are linked, {blocked} were out of touch. A release was {answer}"
    )
