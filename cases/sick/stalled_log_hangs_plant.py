"""/health is 200 only while a plant is ready, an order's waits are bounded, and a plant in reach gets all history.

One of five plants logs to a pipe, as under a service manager or in a container. The pipe's reader stops reading, and the pipe is full.
Another plant is then restarted, of which the first logs a line. A hold is given at a third plant, and an order at the first.

Right: within 45 s the first plant answers the order (with an error, too), or says in /health that it is not ready, or has ended.
With CONTROL=1 the pipe is never filled.
"""

import contextlib
import http.client
import json
import os

import nodes
import outcome
import twin


def call(node: twin.Node, method: str, path: str, body: object, seconds: int) -> tuple[int, bytes] | None:
    connection = http.client.HTTPConnection(node.api, timeout=seconds)
    headers = {"Authorization": f"Bearer {node.token()}", "Content-Type": "application/json"}
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request(method, path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        return answer.status, answer.read()
    return None


def hold(part: str) -> twin.Json:
    return {"kind": "hold", "part": part, "ref": "H-1", "text": "suspect"}


with twin.fleet() as fleet:
    plants = [fleet.enrol("plant") for _ in range(5)]
    first, other, last = plants[0], plants[1], plants[-1]
    pipe = f"{first.data}.log"
    os.mkfifo(pipe)
    reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    nodes.start_all(plants, plants)
    other.order(twin.plan("A"))
    twin.converge(plants)
    if os.environ.get("CONTROL") != "1":
        writer = os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
    last.kill()
    last.start(*plants[:-1])
    outcome.given(other.order(hold("A"))["verdict"] == "accepted", "the hold was rejected")

    if call(first, "POST", "/v1/orders", {"key": "k-1", "by": "quality-1", "steps": [hold("B")]}, 45):
        outcome.verdict(True, "the order is answered")
    health = call(first, "GET", "/health", None, 5)
    if first.process.poll() is not None or health and health[0] != 200:
        outcome.verdict(True, "the plant shows that it is out of service")
    reading = call(first, "GET", "/v1/reading?part=A", None, 5)
    shown = json.loads(reading[1]).get("status") if reading else "nothing"
    outcome.verdict(
        False,
        f"no answer to an order in 45 s, while /health gives {health and health[0]} and a held part reads {shown}",
    )
