"""Plants that can only dial out reach each other through a broker.

Four plants can all be dialled, and three name the first with --peer. The broker stays up throughout. One of the three restarts, so that a dial
of each of the others fails, and the broker tells them that they need no broker. A moment later the three can only dial out, as when their sites
fall back to a mobile line.

Right: within 25 s they are linked through the broker, and an order has copies of 2 or more.
Wrong: a plant that was declined does not ask again for 10 minutes, so it has no link but to the broker, and its receipts say `copies: 1`.
With CONTROL=1 no plant restarts before the change.
"""

import os
import time

import twin
from entries import hold
from network import Relay
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    broker, sites = fleet.plants(1)[0], [fleet.enrol("plant") for _ in range(3)]
    doors = [Relay(site.address) for site in sites]
    for site, door in zip(sites, doors, strict=True):
        site.start(broker, options=["--advertise", door.address])
    plant = sites[0]
    given(within(20, lambda: len(plant.status()["keepers"]) == 3), "the plants have not all met")
    time.sleep(2)
    if os.environ.get("CONTROL") != "1":
        sites[2].kill()
        time.sleep(2)
        sites[2].start(broker, options=["--advertise", doors[2].address])
        time.sleep(2)
    given(plant.order(hold("P"))["copies"] >= 2, "an order had one copy before the change")

    for door in doors:
        door.open = False
        door.cut()
    time.sleep(1)
    took = within(25, lambda: attempt(lambda: plant.order(hold("P"))).get("copies", 0) >= 2, 1)
    linked = sorted(peer["name"] for peer in plant.status()["peers"] if peer["connected"])
    verdict(
        took,
        f"after {took or 25} s an order has {'its copies' if took else 'one copy'}, and the plant is linked to {linked}",
    )
