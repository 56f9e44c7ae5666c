"""Runs are adopted as pieces only after their writer lacks the pack. No disk is lost here.

Graz moves to a site with no link, and is retired as the guide says. It goes on there, and accepts one order that holds
parts A and B. An inspector who follows A visits graz, measures A, and comes back to lyon. The file with graz's history
has not been carried over yet.

Right: lyon shows both holds, or neither. It may defer the tablet's shift until the file comes.
Wrong: lyon shows half of the order, marks A for good as having a piece of lost history, and releases B.
CONTROL=1 does not retire graz.
"""

# expect: fail

import time

from _tools import CONTROL, stop

import twin
from entries import hold, release, revise
from nodes import mesh, start_all, status_of
from outcome import attempt, given, said, verdict, within

with twin.fleet() as fleet:
    plants = lyon, *others, graz = mesh(fleet, 4)
    graz.order(revise("A"), revise("B"))
    twin.converge(plants)
    stop(graz)
    time.sleep(0.5)
    if not CONTROL:
        twin.cli("retire", "--data", lyon.data, graz.data.name)
    time.sleep(1)

    # The two sites take turns to run, which stands in for having no link.
    for plant in (lyon, *others):
        stop(plant)
    graz.start(options=["--start-alone"])
    given(graz.order(hold("A"), hold("B"))["verdict"] == "accepted", "graz holds both parts")
    tablet = fleet.tablet()
    tablet.follow("A")
    tablet.sync(graz)
    tablet.record([twin.measure("A", "C1", "10.00")])
    stop(graz)

    start_all([lyon, *others], [lyon, *others])
    print("sync:", attempt(lambda: tablet.sync(lyon)))
    within(20, lambda: status_of(lyon, "A") == "held", every=1)
    a, b = lyon.reading("A"), lyon.reading("B")
    print("deferred:", [(it["writer"], it["awaits"]) for it in lyon.status()["deferred"]])
    if a["status"] == b["status"]:
        verdict(True, f"both parts read {a['status']}")
    verdict(
        False,
        f"A reads {a['status']} with {len(a['pieces'])} piece, B reads {b['status']}, "
        f"and B's release is {said(attempt(lambda: lyon.order(release('B'))))}",
    )
