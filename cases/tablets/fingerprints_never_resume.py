"""Broken transfers resume.

A tablet holds 20,000 parts. The plant puts every tenth on hold and restarts, so the next sync is a first contact, and the plant
sends about 160 kB of fingerprints. The link breaks each time that it has carried 100 kB down. The tablet syncs 25 times.

Right: one of the syncs succeeds. Wrong: the fingerprints start again each time. With CONTROL=1 the link does not break.
"""

# expect: fail

import contextlib
import os
import socket

import twin
from entries import hold
from network import Relay
from outcome import reply, verdict

CARRIES, TRIES = None if os.environ.get("CONTROL") else 100_000, 25


class Breaking(Relay):
    def pump(self, source: socket.socket, sink: socket.socket, way: str) -> None:
        carried = 0
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                carried += len(data)
                if way == "down" and CARRIES and carried > CARRIES:
                    break
                sink.sendall(data)
        self.drop((source, sink))


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    parts = [f"SN-{serial:05}" for serial in range(20_000)]
    tablet.follow(*parts)
    tablet.record({"kind": "note", "part": part, "text": "seen"} for part in parts)
    tablet.sync(plant)
    for start in range(0, len(parts), 1_000):
        plant.order(*map(hold, parts[start : start + 1_000 : 10]))
    plant.kill()
    plant.start()
    relay = Breaking(plant.address)
    is_level = any(reply(lambda: tablet.sync(relay)) == "200" for _ in range(TRIES))
    verdict(is_level, f"one of {TRIES} syncs succeeded: {is_level}")
