"""One order installs 100,000 parts in an assembly. Then 60 clients ask for its trail, and stop reading.

limits.md gives 512 MiB for large answers, and 503 past that. The plant may refuse or drop such clients. They must not come to
hold over 1 GiB of its memory.

CONTROL=1 has the clients ask for the assembly's reading.
"""

# expect: fail

import contextlib
import os
import socket
import time

import twin
from entries import install
from network import port
from nodes import pid
from outcome import given, verdict

VIEW = "reading" if os.environ.get("CONTROL") else "trail"


def memory_mib(node: twin.Node) -> int:
    with open(f"/proc/{pid(node)}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) // 1024


with twin.fleet() as fleet:
    plant = fleet.plants(1)[0]
    steps = [install(f"PN-48213/SN-{serial:07}", "A") for serial in range(100_000)]
    given(plant.order(*steps)["verdict"] == "accepted", "the order was rejected")
    plant.kill()
    plant.start()
    given(plant.call("GET", f"{VIEW}?part=A"), "the assembly cannot be read")
    before, clients = memory_mib(plant), []
    for _ in range(60):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(30)
        client.connect(("127.0.0.1", port(plant.api)))
        client.sendall(
            f"GET /v1/{VIEW}?part=A HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {plant.token()}\r\n\r\n".encode()
        )
        with contextlib.suppress(OSError):
            client.recv(12)
        clients.append(client)
    time.sleep(15)
    held = memory_mib(plant) - before
    verdict(held < 1024, f"after 15 s, {len(clients)} stalled clients hold {held} MiB")
