"""Shared by these cases: rollbacks, splits, small disks, and the question whether a plant has forgotten a hold."""

import contextlib
import os
import shutil
import signal
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import twin
from entries import hold, release, revise
from network import Relay, port
from nodes import preload, status_of, tell
from outcome import attempt, given, said, verdict, within
from twin import Fleet, Node

CONTROL = os.environ.get("CONTROL") == "1"


@contextlib.contextmanager
def fleet() -> Iterator[Fleet]:
    """As `twin.fleet`, but a step of the setting up that fails counts as the case's own fault."""
    try:
        with twin.fleet() as made:
            yield made
    except SystemExit as stop:
        given(not isinstance(stop.code, str), str(stop.code))
        raise


def snapshot(node: Node) -> Path:
    """An image of the running node's store, at one instant."""
    image = node.data.with_name(f"{node.data.name}.image")
    tell([node], signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(node.data / "store", image)
    tell([node], signal.SIGCONT)
    return image


def roll_back(node: Node, image: Path) -> None:
    """Stops the node, and puts the image's bytes back in the same files, as `cp` or `rsync --inplace --delete` does."""
    node.kill()
    store = node.data / "store"
    for file in store.iterdir():
        if not (image / file.name).exists():
            file.unlink()
    for file in image.iterdir():
        shutil.copyfile(file, store / file.name)


def restore(node: Node, backup: Path) -> None:
    node.kill()
    shutil.rmtree(node.data)
    twin.cli("restore", backup, "--data", node.data)


def plan(plant: Node, others: Sequence[Node], part: str = "P") -> None:
    """Makes the part releasable at all these plants."""
    given(plant.order(revise(part))["verdict"] == "accepted", "the plan is rejected")
    twin.converge([plant, *others])


def copied_hold(plant: Node, part: str = "P") -> int:
    """Holds the part, and gives the copies that the receipt names, which are two or more."""
    receipt = plant.order(hold(part))
    given(receipt["verdict"] == "accepted" and receipt["copies"] >= 2, f"the hold has too few copies: {receipt}")
    return receipt["copies"]


def judge_start(plant: Node, copies: int, part: str = "P", seconds: float = 15) -> NoReturn:
    """A plant that has started must wait, or know of the hold that it acknowledged."""
    if not within(seconds, lambda: plant.status()["ready"]):
        verdict(True, f"the plant does not answer: {plant.status()['waiting_for'][:100]}")
    read = status_of(plant, part)
    answer = said(attempt(lambda: plant.order(release(part))))
    verdict(
        read in ("held", "catching-up") and answer != "accepted",
        f"the plant acknowledged a hold with copies: {copies}. It now reads {read}, and a release is {answer}",
    )


def enrol_on(made: Fleet, disk: Path, role: str) -> Node:
    """A node whose data folder is on that disk, and whose log is not."""
    node = Node(disk / role)
    made.nodes.append(node)
    twin.cli("enrol", made.root / "fleet", "--role", role, "--name", role, "--data", node.data)
    (disk / f"{role}.log").symlink_to(made.root / f"{role}.log")
    return node


def fill(disk: Path) -> None:
    """Another program takes all the room that is left."""
    with open(disk / "other", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))


OWN_ADDRESS = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>
int connect(int fd, const struct sockaddr *to, socklen_t size) {
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(getenv("OWN_ADDRESS"))};
    if (to->sa_family == AF_INET) bind(fd, (struct sockaddr *)&from, sizeof from);
    return ((int (*)(int, const struct sockaddr *, socklen_t))dlsym(RTLD_NEXT, "connect"))(fd, to, size);
}
"""


class Door(Relay):
    """The way in to one plant. It knows each caller by the loopback address that it dials from."""

    def __init__(self, network: "Network", plant: Node) -> None:
        self.network, self.plant, self.callers = network, plant, []
        super().__init__(plant.address)

    def accept(self) -> None:
        while True:
            near, (source, _) = self.listener.accept()
            caller, far = self.network.sources.get(source), socket.socket()
            with self.network.lock:
                if self.network.is_cut(caller, self.plant) or far.connect_ex(("127.0.0.1", port(self.target))):
                    self.drop((near, far))
                    continue
                self.callers.append((caller, (near, far)))
            for source, sink, way in ((near, far, "up"), (far, near, "down")):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink, way), daemon=True).start()


class Network:
    """Plants that reach each other only through relays, so that they can be split."""

    def __init__(self, made: Fleet, door: type[Door] = Door) -> None:
        self.fleet, self.door, self.lock = made, door, threading.Lock()
        self.env = preload(made.root / "own-address.so", OWN_ADDRESS)
        self.doors: dict[Node, Door] = {}
        self.sources: dict[str, Node] = {}
        self.side: set[Node] = set()

    def enrol(self) -> Node:
        plant = self.fleet.enrol("plant")
        self.doors[plant], self.sources[f"127.0.0.{len(self.sources) + 10}"] = self.door(self, plant), plant
        return plant

    def start(self, plant: Node, *peers: Node, ready: bool = True, options: Sequence[str] = ()) -> Node:
        source = next(source for source, it in self.sources.items() if it is plant)
        options, env = ["--advertise", self.doors[plant].address, *options], self.env | {"OWN_ADDRESS": source}
        return plant.start(*(self.doors[peer] for peer in peers), ready=ready, options=options, env=env)

    def plants(self, count: int) -> list[Node]:
        first = self.start(self.enrol())
        plants = [first] + [self.start(self.enrol(), first) for _ in range(count - 1)]
        time.sleep(3)
        return plants

    def is_cut(self, one: Node | None, other: Node) -> bool:
        return (one in self.side) != (other in self.side)

    def split(self, *side: Node) -> None:
        """These plants are cut off from all others. Any earlier split ends."""
        with self.lock:
            self.side = set(side)
            for plant, door in self.doors.items():
                for caller, pair in door.callers:
                    if self.is_cut(caller, plant):
                        door.drop(pair)
