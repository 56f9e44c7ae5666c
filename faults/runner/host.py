"""One host's share of a run: its nodes, its clock and its threads."""

import json
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import ParamSpec

from .network import Network, reserve_port
from .node import Node
from .plan import Shape, draw_members, draw_shifts
from .record import Record

Arguments = ParamSpec("Arguments")
STALL_S = 5
BUDGET_MIB = 32
WATCHED_TABLETS_MAX = 16
"""Tablets that have readers and auditors. A host with more has a *crowd*."""


@dataclass(frozen=True)
class Places:
    binary: Path
    keys: Path
    data: Path
    record: Path


def make_keys(shape: Shape, binary: Path, keys: Path) -> None:
    def twinlaw(*arguments: str | Path) -> bytes:
        return subprocess.run([binary, *arguments], check=True, stdout=subprocess.PIPE).stdout

    keys.mkdir(parents=True)
    twinlaw("init", keys / "root")
    writers = {}
    for name, role in sorted({(member.identity, member.role) for member in draw_members(shape)}):
        enrolled = twinlaw("enrol", keys / "root", "--role", role, "--name", name, "--data", keys / name, "--json")
        writers[name] = json.loads(enrolled)["id"]
    (keys / "fleet.json").write_text(json.dumps({"shape": asdict(shape), "writers": writers}))


class Host:
    """With no `first_port` the whole fleet is here, behind proxies."""

    def __init__(self, places: Places, index: int, first_port: int | None) -> None:
        fleet = json.loads((places.keys / "fleet.json").read_text())
        self.shape = Shape(**fleet["shape"] | {"hosts": tuple(fleet["shape"]["hosts"])})
        self.writers: dict[str, str] = fleet["writers"]
        self.index = index
        self.places = places
        self.start = 0.0
        self.members = draw_members(self.shape)
        self.shifts = draw_shifts(self.shape, self.members)
        self.record = Record(places.record, index)
        self.nodes = {
            member.name: Node(member, places.binary, places.keys, places.data, places.record, self.record)
            for member in self.members
            if member.host == index
        }
        self.plants = [node for node in self.nodes.values() if node.member.role == "plant"]
        self.tablets = [node for node in self.nodes.values() if node not in self.plants and not node.member.courier]
        self.network = None if first_port else Network(self.nodes.values())
        self.addresses = self.network.addresses if self.network else {}
        if first_port:
            for port, member in enumerate(self.members, first_port):
                self.addresses[member.name] = f"{self.shape.hosts[member.host]}:{port}"
        crowded = self.network and len(self.tablets) > WATCHED_TABLETS_MAX
        self._ports = {plant.name: reserve_port() for plant in self.plants if crowded}
        for node in self.nodes.values():
            address = self.addresses[node.name]
            listen = self._direct(node.name) or "127.0.0.1:0" if self.network else f"0.0.0.0:{address.split(':')[1]}"
            node.flags = ["--listen", listen, *(["--advertise", address] if node in self.plants else [])]
            node.flags += [f"--peer={self.address(peer, node)}" for peer in node.member.peers]
            if node in self.plants and self.shape.sites > 1:
                node.flags.append(f"--site=site-{node.member.site}")
        self.archives = [places.data / f"archive-{name}" for name in "ab" if self.shape.has_archives]
        for archive in self.archives:
            archive.mkdir(parents=True, exist_ok=True)
        for plant in self.plants if self.archives else ():
            plant.flags += [f"--disk-budget={BUDGET_MIB}MiB", *(f"--archive={archive}" for archive in self.archives)]
        self._threads: list[threading.Thread] = []
        threading.Thread(target=self.watch_for_stalls, daemon=True).start()
        members = [asdict(member) | {"writer": self.writers[member.identity]} for member in self.members]
        self.record.write("begin", host=index, shape=asdict(self.shape), members=members, proxied=not first_port)

    def _direct(self, name: str) -> str | None:
        return f"127.0.0.1:{self._ports[name].getsockname()[1]}" if name in self._ports else None

    def address(self, name: str, dialler: Node) -> str:
        """A crowd of tablets would swamp the proxies, so it dials the plants directly, and no cut touches it."""
        return (None if dialler in self.plants else self._direct(name)) or self.addresses[name]

    @property
    def loaded(self) -> bool:
        return time.time() < self.start + self.shape.seconds

    def wait_until(self, due_s: float) -> None:
        time.sleep(max(0.0, self.start + due_s - time.time()))

    def is_past(self, due_s: float) -> bool:
        return self.start + due_s < time.time()

    def spawn(self, work: Callable[Arguments, object], *arguments: Arguments.args, **named: Arguments.kwargs) -> None:
        def guarded() -> None:
            try:
                work(*arguments, **named)
            except Exception:  # noqa: BLE001 (it goes on record, and fails the run)
                self.record.write("hang", what=f"the runner failed: {traceback.format_exc()}")

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self._threads.append(thread)

    def watch_for_stalls(self) -> None:
        """Puts on record when this whole process or its proxies stood still, so that its timeouts are not taken for a node's."""
        while True:
            before = time.time()
            time.sleep(0.5)
            if self.network:
                self.network.wait_for_proxies()
            if (seconds := time.time() - before) > STALL_S:
                self.record.write("stall", seconds=seconds)

    def join(self) -> None:
        while self._threads:
            self._threads.pop().join()
