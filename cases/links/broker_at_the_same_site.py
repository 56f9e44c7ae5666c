"""Two plants that cannot dial each other reach each other through a plant that both name with --peer.

A broker that all can dial, and two plants behind NAT elsewhere (each advertises a port that refuses connections). A fourth plant then
joins on the broker's own private network: it advertises a name that only the broker can resolve. All three name the broker with --peer,
which is what the manual and the status ask for.

Right: within 40 s the fourth plant is ready, and an order there has copies of 2 or more.
With CONTROL=1 the broker cannot resolve that name either.
"""

import os
import socket

import twin
from entries import hold
from network import port, zone
from outcome import verdict, within

with twin.fleet() as fleet:
    (fleet.root / "inside").mkdir()
    (fleet.root / "outside").mkdir()
    (private, inside), (public, outside) = zone(fleet.root / "inside"), zone(fleet.root / "outside")
    if not os.environ.get("CONTROL"):
        (private / "mate.lan").write_text("127.0.0.1")
    broker, closed = fleet.enrol("plant").start(env=inside), []
    for _ in range(2):
        closed.append(socket.socket())
        address = twin.free_address()
        closed[-1].bind(("127.0.0.1", port(address)))
        fleet.enrol("plant").start(broker, options=["--advertise", address], env=outside)

    mate = fleet.enrol("plant")
    mate.start(broker, options=["--advertise", f"mate.lan:{port(mate.address)}"], env=inside, ready=False)
    took = within(40, lambda: mate.status()["ready"])
    if not took:
        verdict(
            False, f"every plant is up, and the fourth is not ready after 40 s: {mate.status()['waiting_for'][:90]}"
        )
    copied = within(20, lambda: mate.order(hold("P"))["copies"] >= 2, every=1)
    verdict(copied, f"ready after {took} s, and its orders have {'copies' if copied else 'one copy'}")
