"""A slow peer holds up no plant.

Five plants, one of them behind a line of 20 kB/s. Another pauses while the rest take 6,600 orders. When it goes on, the
slow plant happens to answer it first. From then on it is linked to three quick plants, each of which has all that it
lacks. A hold is then put on released part Q at a quick plant.

Right: within 40 s the plant that paused shows the hold, or does not answer with a reading. (From the quick plants it
needs a few seconds.)
With CONTROL=1 the line is as slow, but the quick plants answer first.
"""

# expect: fail

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL

import twin
from entries import hold, release, revise
from network import Relay, port
from nodes import status_of, tell
from outcome import given, said, verdict, within


def links(plant: twin.Node) -> int:
    return sum(peer["connected"] for peer in plant.status()["peers"])


def load(plant: twin.Node) -> None:
    for number in range(2200):
        plant.order(hold(f"{plant.data.name}/{number}"))


with twin.fleet() as fleet, socket.socket() as closed, ThreadPoolExecutor() as clients:
    quick, slow = fleet.plants(3), fleet.enrol("plant")
    line = Relay(slow.address, down_rate=20_000)
    slow.start(*quick, options=["--advertise", line.address])
    # Nobody can dial this one, so its only way to the slow plant is that line.
    address = twin.free_address()
    closed.bind(("127.0.0.1", port(address)))
    paused = fleet.enrol("plant").start(line, quick[0], options=["--advertise", address])
    given(said(quick[0].order(revise("Q"), release("Q"))) == "accepted", "Q is released")
    twin.converge([*quick, slow, paused])
    time.sleep(3)

    tell([paused], signal.SIGSTOP)
    given(within(40, lambda: all(links(plant) == 3 for plant in [*quick, slow])), "the paused plant's links end")
    list(clients.map(load, quick))
    twin.converge([*quick, slow])
    late = [slow] if CONTROL else quick
    tell(late, signal.SIGSTOP)
    tell([paused], signal.SIGCONT)
    time.sleep(2.5)
    tell(late, signal.SIGCONT)
    time.sleep(3)

    quick[1].order(hold("Q"))
    took = within(40, lambda: status_of(paused, "Q") != "released")
    verdict(
        took,
        f"{took or 40} s after the hold Q reads {status_of(paused, 'Q')} at a plant that is linked to {links(paused)} others "
        f"and says ready: {paused.status()['ready']}; at the others it reads {status_of(quick[0], 'Q')}",
    )
