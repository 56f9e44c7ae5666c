"""A plant that lost one sector early in its log must come back about as quickly as one that lost its whole store.

Four plants take single holds for about a minute, which makes 48,000 small ticks and 12 MB of log. Two of them are stopped, in turn.
The first loses its whole store. The second loses one early sector, and its checkpoint, as it does itself when a read meets such damage.

Right: the second is ready, with the others' history hash, within 10 s and five times what the first took.
Wrong: it takes a time that grows with the square of the log.

CONTROL=1 loses only the checkpoint.
"""

# run: by hand

import http.client
import json
import multiprocessing
import time
import uuid

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import hold
from nodes import mesh, wipe
from outcome import given, verdict, within

ORDERS = 12_000


def load(api: str, token: str, name: int) -> None:
    connection = http.client.HTTPConnection(api)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    for count in range(ORDERS):
        order = {"key": uuid.uuid4().hex, "by": "quality-1", "steps": [hold(f"P{count % 2000}", f"H{name}-{count}")]}
        connection.request("POST", "/v1/orders", json.dumps(order), headers)
        connection.getresponse().read()


def seconds_to_return(node: twin.Node, limit: float) -> float | None:
    began = time.monotonic()
    node.start(*(other for other in plants if other is not node), ready=False)
    is_back = lambda: (status := node.status())["ready"] and status["history_hash"] == sound.status()["history_hash"]
    return within(limit, is_back, every=1) and round(time.monotonic() - began, 1)


with twin.fleet() as fleet:
    plants = wiped, hurt, sound, _ = mesh(fleet, 4)
    fork = multiprocessing.get_context("fork")
    clients = [fork.Process(target=load, args=(plant.api, plant.token(), name)) for name, plant in enumerate(plants)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    twin.converge(plants)
    wipe(wiped)
    whole = seconds_to_return(wiped, 60)
    given(whole, "the wiped plant does not come back")
    stop(hurt)
    found = records(hurt)
    batches = sum(record[3] == "commit" for record in found)
    given(batches > 20_000, f"this machine made only {batches} batches")
    if not CONTROL:
        lose_sector(*found[200][:2])
    (hurt.data / "store/index.checkpoint").unlink(missing_ok=True)
    limit = 10 + 5 * whole
    took = seconds_to_return(hurt, limit)
    outcome = f"took {took} s" if took else f"is not back after {limit:.0f} s ({hurt.status()['waiting_for']})"
    verdict(took, f"with {batches} batches in its log, the plant {outcome}; a wiped one took {whole} s")
