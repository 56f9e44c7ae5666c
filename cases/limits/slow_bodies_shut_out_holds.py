"""Clients take all of a plant's connections. Each has begun a read's body, and sends one more byte every 10 s.

The limit on open files is 4,096, so the plant has 2,048 connections. A hold from another client must be answered within 45 s. The
plant may close or refuse the slow ones as it likes.

CONTROL=1 has those clients send nothing after their request's first line.
"""

import contextlib
import os
import resource
import socket
import threading
import time

import twin
from entries import hold
from network import port
from outcome import reply, verdict

CONTROL = bool(os.environ.get("CONTROL"))
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))

with twin.fleet() as fleet:
    plant, clients, answers = fleet.plants(1)[0], [], []
    fields = f"Host: x\r\nAuthorization: Bearer {plant.token()}\r\nContent-Length: 1000\r\n\r\n{{"
    for _ in range(2_100):
        clients.append(socket.create_connection(("127.0.0.1", port(plant.api)), timeout=30))
        clients[-1].sendall(("POST /v1/reading HTTP/1.1\r\n" + ("" if CONTROL else fields)).encode())
    began = time.monotonic()
    order = threading.Thread(target=lambda: answers.append(reply(lambda: plant.order(hold("P")))), daemon=True)
    order.start()
    while order.is_alive() and time.monotonic() < began + 45:
        for client in [] if CONTROL else clients:
            with contextlib.suppress(OSError):
                client.sendall(b" ")
        order.join(min(10, began + 45 - time.monotonic()))
    verdict(
        answers == ["200"],
        f"after {time.monotonic() - began:.0f} s the hold had {answers[0] if answers else 'no answer'}",
    )
