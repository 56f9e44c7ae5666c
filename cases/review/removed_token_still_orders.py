"""Removing a token takes effect at once.

A client with a named token begins a call, and sends its body slowly: a space every 5 s. The token is removed, and a new call with it
gets 401. 40 s later, the client chooses its order, a release, and sends it as the rest of that body.

Right: anything but a receipt, such as 401, 408 or a closed connection. With CONTROL=1 the call begins after the removal.
"""

# expect: fail

import contextlib
import json
import os
import socket
import time

import twin
from network import port
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("SN-1"))
    tablet.follow("SN-1")
    tablet.sync(plant)
    tablet.record([twin.measure("SN-1", "C1", "10.00")])
    tablet.sync(plant)
    token = twin.cli("token", "add", "--data", plant.data, "erp").stdout.decode().split()[0]

    def begin() -> socket.socket:
        call = socket.create_connection(("127.0.0.1", port(plant.api)), timeout=60)
        head = f"POST /v1/orders HTTP/1.1\r\nHost: plant\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n"
        call.sendall(f"{head}Content-Type: application/json\r\nContent-Length: 500\r\n\r\n".encode())
        return call

    def end(call: socket.socket, step: twin.Json, sent: int = 0) -> str:
        with contextlib.suppress(OSError):
            call.sendall(json.dumps({"key": step["kind"], "by": "erp", "steps": [step]}).ljust(500 - sent).encode())
            return call.recv(4096).decode().partition("\r")[0]
        return "a closed connection"

    given(" 200 " in end(begin(), twin.plan("SN-2")), "the token does not work")
    slow = None if os.environ.get("CONTROL") == "1" else begin()
    time.sleep(0.5)
    twin.cli("token", "remove", "--data", plant.data, "erp")
    given(" 401 " in end(begin(), twin.plan("SN-3")), "a new call is not refused")
    slow = slow or begin()
    for _ in range(8):
        with contextlib.suppress(OSError):
            slow.sendall(b" ")
        time.sleep(5)
    answer = end(slow, {"kind": "release", "part": "SN-1"}, sent=8)
    status = plant.reading("SN-1")["status"]
    verdict(
        status != "released", f"an order sent 40 s after its token's removal got {answer!r}, and the part is {status}"
    )
