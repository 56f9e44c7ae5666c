"""Two plants that cannot dial each other reach each other through a plant that both name with --peer.

A hub and three other plants, as on a network whose sites have a line only to the head office. The hub can dial each of them and
each can dial the hub, but only the hub can resolve the names that they advertise.

Right: within 60 s each is ready and linked to the three others, and its orders have copies of 2 or more.
With CONTROL=1 the hub cannot resolve those names either.
"""

import os

import twin
from entries import hold
from network import port, zone
from outcome import verdict, within

with twin.fleet() as fleet:
    (fleet.root / "inside").mkdir()
    (fleet.root / "outside").mkdir()
    (private, inside), (_, outside) = zone(fleet.root / "inside"), zone(fleet.root / "outside")
    hub, sites = fleet.enrol("plant").start(env=inside), [fleet.enrol("plant") for _ in range(3)]
    for number, site in enumerate(sites):
        if not os.environ.get("CONTROL"):
            (private / f"site{number}.lan").write_text("127.0.0.1")
        site.start(hub, options=["--advertise", f"site{number}.lan:{port(site.address)}"], env=outside, ready=False)

    def links() -> list[int]:
        statuses = [site.status() for site in sites]
        return [sum(peer["connected"] for peer in status["peers"]) * status["ready"] for status in statuses]

    took = within(60, lambda: links() == [3, 3, 3])
    if not took:
        verdict(False, f"every plant is up, and after 60 s those that are ready have {links()} links")
    copied = within(20, lambda: all(site.order(hold("P"))["copies"] >= 2 for site in sites), every=1)
    verdict(copied, f"all were linked after {took} s, and their orders have {'copies' if copied else 'one copy'}")
