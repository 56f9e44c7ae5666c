"""A replacement under the same name, at the old address, is found by the other plants and starts.

Four plants: two that can be dialled, and two that can only dial out (each advertises a port that refuses connections) and
name the first with --peer. They find the second by themselves. The second is then replaced exactly as docs/operating.md
says: stopped, revoked, enrolled again under its name, given its old address, and started with a --peer.

Right: within 40 s it is ready, and has the order that the old one acknowledged.
With CONTROL=1 the replacement gets a new address.
"""

import os
import shutil
import socket
import time

import twin
from entries import hold
from nodes import status_of
from outcome import given, verdict, within

with twin.fleet() as fleet:
    (first, second), sites, closed = fleet.plants(2), [], []
    for _ in range(2):
        closed.append(socket.socket())
        address = twin.free_address()
        closed[-1].bind(("127.0.0.1", int(address.rpartition(":")[2])))
        sites.append(fleet.enrol("plant").start(first, options=["--advertise", address]))
    given(within(30, lambda: len(second.status()["keepers"]) == 3), "the plants have not all met")
    given(second.order(hold("P"))["copies"] >= 2, "the order had one copy")
    time.sleep(2)
    twin.converge([first, second, *sites])

    second.kill()
    twin.cli("revoke", fleet.root / "fleet", "--name", second.data.name, "--data", first.data)
    shutil.rmtree(second.data)
    twin.cli("enrol", fleet.root / "fleet", "--role", "plant", "--name", second.data.name, "--data", second.data)
    time.sleep(2)
    if os.environ.get("CONTROL"):
        second.address = twin.free_address()
    second.start(first, ready=False)
    took = within(40, lambda: second.status()["ready"])
    if not took:
        verdict(
            False,
            f"every plant is up, and the replacement is not ready after 40 s: {second.status()['waiting_for'][:60]}",
        )
    verdict(status_of(second, "P") == "held", f"ready after {took} s, and the part reads {status_of(second, 'P')}")
