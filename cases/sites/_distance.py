"""Shared by the cases about plants that find their sites by round trips."""

import contextlib
import json
import socket
import time
import uuid

import twin
from _faults import Door, Network
from entries import hold
from outcome import attempt
from twin import Fleet, Json, Node


class SlowDoor(Door):
    def pump(self, source: socket.socket, sink: socket.socket, way: str) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(0.05)
                sink.sendall(data)
        self.drop((source, sink))


def slow_pair(fleet: Fleet, *sites: str | None) -> Node:
    """The first of two new plants at these sites, whose round trips take 100 ms."""
    network, plants = Network(fleet, SlowDoor), []
    for site in sites:
        plants.append(network.start(network.enrol(), *plants, options=["--site", site] if site else []))
    twin.until(lambda: plants[0].status()["keepers"], "the first plant has a keeper")
    return plants[0]


def hold_twice_copied(plant: Node) -> Json:
    """The answer to a new hold with `min_copies: 2`."""
    key = uuid.uuid4().hex
    body = json.dumps({"key": key, "by": "ana", "min_copies": 2, "steps": [hold(f"P-{key}")]}).encode()
    return attempt(lambda: json.loads(plant.call("POST", "orders", body)))
