"""Every plant gets all history, and a link that has broken is ended and dialled again.

Four plants, each behind a firewall that forgets a TCP connection on which nothing has passed for a while, and silently drops
its packets from then on. (Real ones do so after some minutes. This one does after 12 s.) Busy connections and new ones pass.
After a quiet spell a tablet delivers a shift to plant 0, with a failed value in it.

Right: within 75 s all four plants show the failure.
With CONTROL=1 the firewalls forget nothing.
"""

# expect: fail

import contextlib
import ctypes
import os
import socket
import struct
import threading
import time

import twin
from entries import hold, require
from network import Relay
from nodes import status_of
from outcome import attempt, given, verdict, within

IDLE_S, SO_ATTACH_FILTER, SEGMENTS_IN_AT = 12, 26, 140
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))


def segments(end):
    """Packets that have come to this end, so that TCP's own keepalives count as traffic."""
    return struct.unpack_from("I", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), SEGMENTS_IN_AT)[0]


def forget_idle(firewalls, forgotten):
    last = {}
    while True:
        for pair in [pair for firewall in firewalls for pair in firewall.pairs if pair not in forgotten]:
            with contextlib.suppress(OSError):
                count = sum(map(segments, pair))
                if last.get(pair, (None,))[0] != count:
                    last[pair] = (count, time.monotonic())
                elif time.monotonic() > last[pair][1] + IDLE_S:
                    for end in pair:
                        end.setsockopt(
                            socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
                        )
                    forgotten.append(pair)
        time.sleep(0.25)


with twin.fleet() as fleet:
    plants = [fleet.enrol("plant") for _ in range(4)]
    firewalls, forgotten = [Relay(plant.address) for plant in plants], []
    for plant, own in zip(plants, firewalls, strict=False):
        plant.start(*(it for it in firewalls if it is not own), options=["--advertise", own.address], ready=False)
    twin.until(lambda: all(plant.status()["ready"] for plant in plants), "the plants are ready")
    time.sleep(2)
    given(plants[0].order(require("P", ["C1"]))["copies"] >= 2, "an order had one copy")
    twin.converge(plants)
    tablet = fleet.tablet()
    tablet.follow("P")
    tablet.sync(plants[0])

    if not os.environ.get("CONTROL"):
        threading.Thread(target=forget_idle, args=(firewalls, forgotten), daemon=True).start()
    time.sleep(IDLE_S + 3)
    print("connections forgotten:", len(forgotten))

    tablet.record([twin.measure("P", "C1", "11.0"), *twin.shift("S", parts=100, patches=20_000)])
    began = time.monotonic()
    synced = attempt(lambda: tablet.sync(plants[0]))
    given(status_of(plants[0], "P") == "nonconforming", f"plant 0 does not have the shift: {synced}")
    took = within(
        75 - (time.monotonic() - began), lambda: all(status_of(it, "P") == "nonconforming" for it in plants), 0.5
    )
    if took:
        verdict(True, f"all plants had the shift after {time.monotonic() - began:.0f} s")
    copies = attempt(lambda: plants[0].order(hold("Q"))).get("copies")
    reads = [status_of(it, "P") for it in plants]
    verdict(False, f"75 s after the sync the plants read {reads}, with their links up (a hold has copies: {copies})")
