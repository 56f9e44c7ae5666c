"""With four or more plants, one dead plant costs no receipt its copies.

Five plants: two that can be dialled, and three that can only dial out (each advertises a port that refuses connections).
Those three name both of the others with --peer, as spec/networks.md says ("so name two"). The second broker is restarted
once, so that the links go through the first, as most do anyway. When all is well again, the first broker falls silent, as a
machine that has lost power does (SIGSTOP). For 25 s a client sends holds to a plant that can only dial out.

Right: every receipt has copies of 2 or more, however long it took. A 503 is right too. The other four plants are up
throughout, and can all reach each other through the second broker.
With CONTROL=1 it is the second broker that falls silent.
"""

import os
import signal
import socket
import threading
import time

import twin
from entries import hold
from nodes import tell
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    brokers, sites, closed = fleet.plants(2), [], []
    for _ in range(3):
        closed.append(socket.socket())
        address = twin.free_address()
        closed[-1].bind(("127.0.0.1", int(address.rpartition(":")[2])))
        sites.append(fleet.enrol("plant").start(*brokers, options=["--advertise", address]))
    plant = sites[0]
    given(within(30, lambda: len(plant.status()["keepers"]) == 4), "the plants have not all met")
    brokers[1].kill()
    time.sleep(3)
    brokers[1].start(brokers[0])
    given(within(30, lambda: len(plant.status()["keepers"]) == 4), "the second broker is not back")
    time.sleep(4)
    given(plant.order(hold("first"))["copies"] >= 2, "an order had one copy before the fault")

    tell([brokers[1] if os.environ.get("CONTROL") else brokers[0]], signal.SIGSTOP)
    began, answers, clients = time.monotonic(), [], []

    def send(part):
        answer = attempt(lambda: plant.order(hold(part)))
        answers.append((time.monotonic() - began, answer.get("copies")))

    while time.monotonic() < began + 25:
        clients.append(threading.Thread(target=send, args=(f"P-{len(clients)}",)))
        clients[-1].start()
        time.sleep(0.1)
    for client in clients:
        client.join()
    given(len(answers) == len(clients), "some calls broke")
    single = [at for at, copies in answers if copies == 1]
    span = f", from {min(single):.1f} s to {max(single):.1f} s after it fell silent" if single else ""
    verdict(not single, f"with one dead plant of five, {len(single)} of {len(answers)} receipts said copies: 1{span}")
