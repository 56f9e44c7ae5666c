"""A slow peer holds up no plant.

Five plants, one of them behind a line of 20 kB/s. A sixth joins a fleet with 2 MB of history, and names the slow plant and a
quick one with --peer. The slow plant happens to answer first, since the others are silent for 0.8 s. From then on the joiner is
linked to four quick plants, each of which has all that it lacks.

Right: it is ready within 40 s. (From the quick plants it needs under a second.)
With CONTROL=1 the line is as slow, but the quick plants answer first.
"""

# expect: fail

import os
import signal
import socket
import time

import twin
from network import Relay, port
from nodes import tell
from outcome import verdict, within

with twin.fleet() as fleet, socket.socket() as closed:
    quick, slow, tablet = fleet.plants(4), fleet.enrol("plant"), fleet.tablet()
    line = Relay(slow.address, down_rate=20_000)
    slow.start(*quick, options=["--advertise", line.address])
    for number in range(8):
        tablet.record(twin.shift(f"S{number}"))
        tablet.sync(quick[0])
    twin.converge([*quick, slow])

    # Nobody can dial the joiner, so its only way to the slow plant is that line.
    address = twin.free_address()
    closed.bind(("127.0.0.1", port(address)))
    late = [slow] if os.environ.get("CONTROL") else quick
    tell(late, signal.SIGSTOP)
    joiner = fleet.enrol("plant").start(line, quick[0], options=["--advertise", address], ready=False)
    time.sleep(0.8)
    tell(late, signal.SIGCONT)

    took = within(40, lambda: joiner.status()["ready"])
    status = joiner.status()
    linked = sum(peer["connected"] for peer in status["peers"])
    told = f"ready after {took} s" if took else f"not ready after 40 s ({(status['waiting_for'] or '')[:50]})"
    verdict(
        took,
        f"linked to {linked} plants, it is {told}, with {status['log_bytes']} of {quick[0].status()['log_bytes']} bytes",
    )
