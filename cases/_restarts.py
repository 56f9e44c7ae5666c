"""What the cases about damage, backups and starts share."""

import contextlib
import json
import os
import socket
import threading
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path

import twin
from network import Relay, port
from nodes import lose_parity, preload
from outcome import attempt
from twin import Fleet, Json, Node

CONTROL = os.environ.get("CONTROL") == "1"
SECTOR = 512


def zero_sector(file: Path, offset: int) -> None:
    """The aligned sector with this offset reads as zeros, and the parity is lost too. The file keeps its length."""
    lose_parity(file)
    start = offset - offset % SECTOR
    with open(file, "r+b") as disk:
        disk.seek(start)
        disk.write(bytes(min(SECTOR, file.stat().st_size - start)))


def locate(node: Node, pattern: str, content: bytes) -> tuple[Path, int] | None:
    """The file of the store, and the place in it, that has these bytes."""
    for file in sorted((node.data / "store").glob(pattern)):
        if (at := file.read_bytes().find(content)) >= 0:
            return file, at
    return None


def keyed(tablet: Node, key: str, patches: Sequence[Json]) -> Json:
    """Records under an Idempotency-Key. An error's body comes back with its status as `http`."""
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    headers = {
        "Authorization": f"Bearer {tablet.token()}",
        "Content-Type": "application/x-ndjson",
        "Idempotency-Key": key,
    }
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return attempt(lambda: json.load(opener.open(request, timeout=60)))


SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <arpa/inet.h>
#include <stdlib.h>
int connect(int fd, const struct sockaddr *to, socklen_t size) {
    int (*next)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    if (to->sa_family == AF_INET) {
        struct sockaddr_in own = {.sin_family = AF_INET};
        inet_pton(AF_INET, getenv("DIAL_FROM"), &own.sin_addr);
        bind(fd, (struct sockaddr *)&own, sizeof own);
    }
    return next(fd, to, size);
}
"""


class Gate(Relay):
    """The one way in to a plant. Each caller dials from a loopback address of its own."""

    def __init__(self, wires: "Wires", plant: Node) -> None:
        self.wires, self.plant = wires, plant
        super().__init__(plant.address)

    def accept(self) -> None:
        while True:
            near, (source, _) = self.listener.accept()
            caller, far = self.wires.callers.get(source), socket.socket()
            with self.wires.lock:
                if self.wires.is_cut(caller, self.plant) or far.connect_ex(("127.0.0.1", port(self.target))):
                    self.drop((near, far))
                    continue
                self.wires.open.append((caller, self.plant, self, (near, far)))
            for start, end, receiver in ((near, far, self.plant), (far, near, caller)):
                threading.Thread(target=self.carry, args=(start, end, receiver), daemon=True).start()

    def carry(self, start: socket.socket, end: socket.socket, receiver: Node | None) -> None:
        with contextlib.suppress(OSError):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := start.recv(4096 if receiver in self.wires.rates else 65536):
                if rate := self.wires.rates.get(receiver):
                    time.sleep(len(data) / rate)
                end.sendall(data)
        self.drop((start, end))


class Wires:
    """Plants whose links can be split, or slowed (`rates`: bytes a second on each connection towards a plant)."""

    def __init__(self, made: Fleet) -> None:
        self.fleet, self.lock, self.env = made, threading.Lock(), preload(made.root / "source.so", SOURCE)
        self.gates: dict[Node, Gate] = {}
        self.callers: dict[str, Node] = {}
        self.rates: dict[Node | None, int] = {}
        self.side: set[Node] = set()
        self.bridges: list[set[Node | None]] = []  # Pairs that may dial each other across a split.
        self.open: list[tuple[Node | None, Node, Gate, tuple[socket.socket, socket.socket]]] = []

    def add(self, plant: Node) -> Node:
        self.gates[plant], self.callers[f"127.0.0.{20 + len(self.callers)}"] = Gate(self, plant), plant
        return plant

    def start(self, plant: Node, *peers: Node, ready: bool = True, options: Sequence[str] = ()) -> Node:
        env = self.env | {"DIAL_FROM": next(source for source, it in self.callers.items() if it is plant)}
        options = ["--advertise", self.gates[plant].address, *options]
        return plant.start(
            *(self.gates[peer] for peer in peers if peer is not plant), ready=ready, options=options, env=env
        )

    def plants(self, count: int, options: Sequence[str] = ()) -> list[Node]:
        """The options are the last plant's."""
        plants = [self.start(self.add(self.fleet.enrol("plant")))]
        for number in range(2, count + 1):
            plants.append(
                self.start(self.add(self.fleet.enrol("plant")), plants[0], options=options if number == count else ())
            )
        twin.until(
            lambda: all(len(it.status()["keepers"]) == min(4, count - 1) for it in plants), "full lists of keepers"
        )
        time.sleep(2)
        return plants

    def is_cut(self, one: Node | None, other: Node) -> bool:
        return (one in self.side) != (other in self.side) and {one, other} not in self.bridges

    def split(self, *side: Node) -> None:
        """Cuts these plants off from the rest, and ends any earlier split."""
        with self.lock:
            self.side = set(side)
            for caller, plant, gate, pair in self.open:
                if self.is_cut(caller, plant):
                    gate.drop(pair)
