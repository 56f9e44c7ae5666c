"""Drives twinlaw as a user would, through its commands and its API. The binary is $TWINLAW."""

import contextlib
import http.client
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Protocol

from launcher import NodeProcess, claim_port
from room import RELEASES_WITH_NO_NOTE, UnnotedProcess

Json = dict[str, Any]
# The first keeps no list of the plants that count, and the others keep none in a fleet of one.
RELEASES_WITH_NO_LIST = ("TWINLAW_OLD", "TWINLAW_PREVIOUS", "TWINLAW_LAST")


def need(holds: object, shortfall: str) -> None:
    if not holds:
        sys.exit(shortfall)


def binary() -> str:
    return os.environ["TWINLAW"]


def cli(*args: object, check: bool = True, env: dict[str, str] | None = None) -> subprocess.CompletedProcess[bytes]:
    command, env = [binary(), *map(str, args)], os.environ | (env or {})
    done = subprocess.run(command, capture_output=True, check=False, timeout=600, env=env)
    need(not check or done.returncode == 0, f"twinlaw {args[0]} failed: {done.stderr[-150:]!r}")
    return done


def until(holds: Callable[[], object], what: str, seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if holds():
                return
        time.sleep(0.02)
    sys.exit(f"not within {seconds} s: {what}")


def free_address() -> str:
    return f"127.0.0.1:{claim_port()}"


class Peer(Protocol):
    address: str


class Node:
    def __init__(self, data: Path) -> None:
        self.data, self.api, self.address = data, free_address(), free_address()
        self.process: NodeProcess | None = None
        self.founds = False
        """The operator runs `found` here, as soon as this plant and its peers run."""
        self.keeps_room = False
        """Its logs stay as one of the first two releases leaves them, also where `room.py` would cut their zeros."""
        self._founding: threading.Thread | None = None

    def start(
        self,
        *peers: Peer | str,
        core: int | str | None = None,
        ready: bool = True,
        options: Sequence[str] = (),
        env: dict[str, str] | None = None,
    ) -> "Node":
        process = self.launch(*peers, core=core, options=options, env=env)
        try:
            until(lambda: self.status()["ready"] or not ready, f"{self.data.name} starts")
        except SystemExit as end:
            why = process.last_words() or "it gives no status"
            with contextlib.suppress(OSError):
                why = self.status().get("waiting_for")
            sys.exit(f"{end.code} ({why})")
        if ready:
            self.await_founding()
        return self

    def launch(
        self,
        *peers: Peer | str,
        core: int | str | None = None,
        options: Sequence[str] = (),
        env: dict[str, str] | None = None,
    ) -> NodeProcess:
        program = [binary()] if core is None else ["taskset", "-c", str(core), binary()]
        options = ["--api", self.api, "--listen", self.address, *options]
        options += [word for peer in peers for word in ("--peer", peer if isinstance(peer, str) else peer.address)]
        cuts_room = binary() in map(os.environ.get, RELEASES_WITH_NO_NOTE) and not self.keeps_room
        kind = UnnotedProcess if cuts_room else NodeProcess
        self.process = kind(program, self.data, options, Path(f"{self.data}.log"), env)
        if self.founds:
            keeps_no_list = binary() in map(os.environ.get, RELEASES_WITH_NO_LIST)
            self._founding = threading.Thread(target=self._found_once, args=(self.process, keeps_no_list), daemon=True)
            self._founding.start()
        return self.process

    def _found_once(self, process: NodeProcess, keeps_no_list: bool) -> None:
        """Tries again only while a peer is silent.

        A released program has no such call, and founds by itself. Its upgrade must need no `found`, unless it keeps no list.
        """

        def is_answered() -> bool:
            try:
                self.call("POST", "found", b"{}")
            except urllib.error.HTTPError as error:
                self.founds = keeps_no_list if error.code == 404 else error.code != 409
                return error.code < 500
            except http.client.HTTPException:
                return False
            self.founds = False
            return True

        process.lives_until(is_answered, 600)

    def await_founding(self) -> None:
        """Waits a while for the operator's `found` at this plant, if that is under way."""
        if self._founding:
            self._founding.join(10)

    def found(self, force: bool = False) -> None:
        cli("found", "--data", self.data, *["--force"] * force)

    def kill(self) -> None:
        if self.process:
            self.process.crash()

    def token(self) -> str:
        return (self.data / "api-token").read_text().strip()

    def call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        kind: str = "application/json",
        headers: dict[str, str] | None = None,
    ) -> bytes:
        headers = {"Authorization": f"Bearer {self.token()}", "Content-Type": kind, **(headers or {})}
        request = urllib.request.Request(f"http://{self.api}/v1/{path}", body, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=300) as answer:
            return answer.read()

    def status(self) -> Json:
        return json.loads(self.call("GET", "status"))

    def record(self, patches: Iterable[Json]) -> list[str]:
        lines = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
        return json.loads(self.call("POST", "patches", lines, "application/x-ndjson"))["ids"]

    def order(self, *steps: Json) -> Json:
        body = {"key": uuid.uuid4().hex, "by": "quality-1", "steps": steps}
        return json.loads(self.call("POST", "orders", json.dumps(body).encode()))

    def follow(self, *parts: str) -> None:
        self.call("PUT", "worklist", json.dumps({"parts": parts}).encode())

    def sync(self, peer: Peer) -> Json:
        return json.loads(self.call("POST", "sync", json.dumps({"peer": peer.address}).encode()))

    def reading_bytes(self, part: str, **query: str) -> bytes:
        return self.call("GET", "reading?" + urllib.parse.urlencode({"part": part, **query}))

    def reading(self, part: str) -> Json:
        return json.loads(self.reading_bytes(part))

    def trail(self, part: str) -> list[Json]:
        try:
            lines = self.call("GET", "trail?" + urllib.parse.urlencode({"part": part}))
        except urllib.error.HTTPError as error:
            if error.code != 404:
                raise
            return []
        return [json.loads(line) for line in lines.splitlines()]


class Fleet:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.nodes: list[Node] = []
        self._has_plant = False
        cli("init", root / "fleet")

    def enrol(self, role: str, founds: bool = True) -> Node:
        """The first plant will be told to found the fleet, unless `founds` says otherwise."""
        name = f"{role}-{len(self.nodes)}"
        cli("enrol", self.root / "fleet", "--role", role, "--name", name, "--data", self.root / name)
        self.nodes.append(Node(self.root / name))
        if role == "plant" and not self._has_plant:
            self.nodes[-1].founds, self._has_plant = founds, True
        return self.nodes[-1]

    def tablet(self) -> Node:
        return self.enrol("tablet").start()

    def lone_plant(self) -> Node:
        """A plant that is told to found a fleet, and to work without the others."""
        plant = self.enrol("plant")
        plant.founds = True
        return plant.start(options=["--start-alone"])

    def plants(self, count: int) -> list[Node]:
        first = self.enrol("plant").start()
        return [first] + [self.enrol("plant").start(first) for _ in range(count - 1)]


@contextlib.contextmanager
def fleet() -> Iterator[Fleet]:
    binary()
    with tempfile.TemporaryDirectory() as root:
        made = Fleet(Path(root))
        try:
            yield made
        finally:
            for node in made.nodes:
                node.kill()


def converge(nodes: list[Node], seconds: float = 60) -> None:
    until(lambda: len({node.status()["history_hash"] for node in nodes}) == 1, "one history hash", seconds)


def restore(node: Node, backup: Path) -> None:
    node.kill()
    shutil.rmtree(node.data)
    shutil.copytree(backup, node.data)


def measure(part: str, characteristic: str, value: str) -> Json:
    return {"kind": "measure", "part": part, "characteristic": characteristic, "value": value}


def plan(part: str) -> Json:
    limits = {"characteristic": "C1", "lower": "9.95", "upper": "10.05"}
    return {"kind": "revise", "part": part, "revision": "A", "characteristics": [limits]}


def shift(prefix: str, parts: int = 400, patches: int = 50_000) -> list[Json]:
    rng = random.Random(prefix)
    return [
        measure(f"{prefix}/SN-{part:07}", f"C{n + 1}", f"{10 + n * 0.7919 + rng.gauss(0, 0.01):.4f}")
        | {"gauge": f"G-{rng.randrange(8)}", "by": "insp-20417"}
        for part in range(parts)
        for n in range(patches // parts)
    ]


def kinds(node: Node, part: str, kind: str) -> int:
    return sum(entry["kind"] == kind for entry in node.trail(part))
