"""protocol.md, "Referrals": a plant that is still catching up sends tablets to a mate. Their syncs must not wait for its backlog.

Four plants are at one site. A tablet has synced with the first, which then loses power. The others take 10 MB of orders, and the
tablet syncs with one of them and records on what it has fetched. The first plant starts again, on a line over which that backlog
takes 40 s. From 3 s on, the tablet syncs with it once a second.

Right: a sync succeeds within 15 s, at that plant or at a mate.
With CONTROL=1 the tablet has never met the first plant.
"""

# expect: fail at times

import base64
import os
import time

import _faults
from _faults import CONTROL

import twin
from entries import hold
from outcome import given, reply, verdict, within

with _faults.fleet() as fleet:
    network = _faults.Network(fleet)
    plant, *mates = network.plants(4)
    tablet = fleet.tablet()
    tablet.follow("P")
    if not CONTROL:
        tablet.sync(plant)
    plant.kill()
    for number in range(200):
        mates[0].order(hold(f"H{number}") | {"text": base64.b64encode(os.urandom(50_000)).decode()})
    mates[0].order(twin.plan("P"))
    tablet.sync(mates[0])
    tablet.record([twin.measure("P", "C1", "10.00")])

    for door in network.doors.values():
        door.rate = {"up": 250_000, "down": 250_000}
    network.start(plant, *mates, ready=False)
    time.sleep(3)
    given(not plant.status()["ready"], "the plant has caught up already")
    began, answers = time.monotonic(), []
    within(90, lambda: answers.append(reply(lambda: tablet.sync(plant))) or answers[-1] == "200", every=1)
    took = time.monotonic() - began
    verdict(
        took < 15,
        f"with three mates ready, the tablet's syncs took {took:.0f} s and {len(answers)} tries. The first: {answers[0]}",
    )
