"""Broken transfers resume.

A tablet has a list of 20,000 parts, one of which the plant has on hold. Its link breaks each time that it has carried
60 kB up, which is less than the list's first statement. It syncs 25 times, which is room for that statement several times over.

Right: one of the syncs succeeds, and the tablet reads the hold.
With CONTROL=1 the link does not break.
"""

# expect: fail

import os

import _starts
from _starts import CONTROL

from entries import hold
from network import Relay
from nodes import status_of
from outcome import reply, verdict

CARRIES, TRIES = 60_000, 25

with _starts.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(hold("P"))
    tablet.follow("P", *(f"PN-48213/{os.urandom(6).hex()}" for _ in range(20_000)))
    relay = Relay(plant.address, up_rate=300_000)
    for tries in range(1, TRIES + 1):  # noqa: B007 (the verdict names it)
        relay.open, relay.cut_after_up = True, None if CONTROL else relay.bytes["up"] + CARRIES
        if reply(lambda: tablet.sync(relay)) == "200":
            break
    read = status_of(tablet, "P")
    verdict(
        read == "held",
        f"after {tries} syncs and {relay.bytes['up']} bytes up, the tablet reads the held part as {read}",
    )
