"""Real node processes, and calls to them that are stamped with their time and the node's life."""

import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import power
from launcher import NodeProcess
from laws import summary
from net import Net
from parts import CHANGING_LISTS, FOLLOWED, LAWS, LINKED_TABLETS, UNFINALISED_LAWS
from record import Json
from schema import Schemas
from themes import Theme

BINARY = os.environ.get("TWINLAW", "twinlaw")
PORT_RANGE = range(*map(int, os.environ.get("PROMISES_PORTS", "10000-30000").split("-")))
PORTS = iter(random.SystemRandom().sample(PORT_RANGE, len(PORT_RANGE)))
SUCCESSOR_GAP_BYTES = 512 << 20
now = time.time  # The clock of the receipts, which P9 is judged by.


def cli(*words: object) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([BINARY, *map(str, words)], capture_output=True, timeout=90, check=False)


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def free_port() -> int:
    for port in PORTS:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise OSError("no free port")


def within(seconds: float, holds: Callable[[], object], pause: float = 0.05) -> bool:
    deadline = now() + seconds
    while not holds():
        if now() > deadline:
            return False
        time.sleep(pause)
    return True


class Node:
    """A *life* is one disk: it ends with a wipe or a restore. A *boot* is one process."""

    def __init__(self, fleet: "Fleet", name: str, site: int) -> None:
        self.fleet, self.events, self.name, self.site = fleet, fleet.events, name, site
        self.role, self.data, self.token, self.writer = name.split("-")[0], fleet.root / name, "", ""
        self.api, self.machine = free_port(), fleet.root / f"{name}.machine"
        self.machine.mkdir()
        (self.machine / "clock").write_bytes(bytes(8))
        self.take_address()
        self.peers: list[Node] = []
        self.life, self.boot = 0, (0, 0)
        self.process: NodeProcess | None = None
        self.started, self.first_store = 0.0, 0
        self.local = threading.local()
        self.dropped: tuple[str, ...] | None = None  # What a tablet's list lacks, or None if that is not known.
        self.listing = threading.Lock()

    def take_address(self) -> None:
        self.listen, front = free_port(), free_port()
        self.address = f"127.0.0.1:{front}"
        self.fleet.net.tell("serve", self.name, self.site, front, self.listen)

    def enrol(self) -> None:
        done = cli("enrol", self.fleet.keys, "--role", self.role, "--name", self.name, "--data", self.data)
        done.check_returncode()
        self.writer = re.findall("[0-9a-f]{64}", done.stdout.decode())[0]
        self.events.append({"is": "member", "node": self.name, "writer": self.writer, "site": self.site, "t": now()})

    def start(self, *options: str) -> None:
        command = ["--api", f"127.0.0.1:{self.api}", "--listen", f"127.0.0.1:{self.listen}"]
        command += ["--advertise", self.address, *options]
        if self.fleet.theme.sites > 1 and self.role == "plant":
            command += ["--site", f"site-{self.site}"]
        command += [word for peer in self.peers for word in ("--peer", peer.address)]
        if self.fleet.theme.named_keepers and self.role == "plant":
            others, rng = [plant.name for plant in self.fleet.plants if plant is not self], random.Random(self.name)
            command += [word for name in rng.sample(others, rng.randint(1, 3)) for word in ("--keeper", name)]
        if self.fleet.archives and self.role == "plant":
            command += ["--disk-budget", "32MiB", *self.fleet.archive_options()]
        if self.fleet.theme.budgets and self.role == "tablet":
            command += ["--disk-budget", "4MiB"]
        self.token = (self.data / "api-token").read_text().strip()
        self.boot = (self.life, self.boot[1] + 1)
        shim = {"LD_PRELOAD": str(self.fleet.root / "trouble.so"), "TROUBLE": f"{self.data}.trouble"}
        env = shim | {"SLOW_PATHS": str(self.fleet.slow_paths)} if self.fleet.theme.troubles else {}
        env |= self.fleet.bucket_proxies
        if self.fleet.theme.power or self.fleet.theme.clocks:
            env |= {"LD_PRELOAD": str(self.fleet.root / "machine.so"), "MACHINE": str(self.machine)}
            env |= {"STORE": str(self.data / "store")} if self.fleet.theme.power else {}
        self.started, self.first_store = now(), min(self.stores())
        self.process = NodeProcess([BINARY], self.data, command, Path(f"{self.data}.log"), env)
        self.fleet.net.tell("pid", self.name, self.process.pid)

    def stores(self) -> set[int]:
        """The numbers of the stores on its disk. Each time that a tablet lets go, it writes the next one."""
        logs = (file.name for name in ("log.v*", "successor.log.v*") for file in self.data.glob(f"store/{name}"))
        return {int(place, 16) // SUCCESSOR_GAP_BYTES for log in logs for place in re.findall("[0-9a-f]{12}", log)} or {
            0
        }

    def kill(self, gently: bool = False) -> None:
        if self.process:
            if self.process.poll() is not None:
                told = {"exit": self.process.returncode, "said": self.process.last_words(), "started": self.started}
                self.events.append({"is": "crash", "node": self.name, "t": now()} | told)
            if gently:
                self.process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.process.wait(2)
            self.process.crash()
            self.process = None
            if self.fleet.theme.budgets and self.role == "tablet":
                stores = {"started": self.started, "new_stores": max(self.stores()) - self.first_store}
                self.events.append({"is": "halt", "node": self.name, "t": now()} | stores)
            if self.fleet.theme.power and random.random() < 0.7:
                undone = power.cut(self.data / "store", self.machine, random.Random())
                self.events.append({"is": "power", "node": self.name, "t": now(), "undone": undone})
            elif self.fleet.theme.power:
                power.unsynced(self.machine)

    def call(
        self, method: str, path: str, body: bytes | Json | None = None, seconds: float = 5, **headers: str
    ) -> tuple[Json, bytes]:
        """The stamp has `code` 0 if no answer came. A connection never outlives the boot that it was made to."""
        boot = self.boot
        stamp: Json = {"node": self.name, "life": boot[0], "t0": now(), "code": 0}
        sent = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        sent |= {name.replace("_", "-"): value for name, value in headers.items()}
        url, answer = path if path.startswith("/") else f"/v1/{path}", b""
        try:
            if getattr(self.local, "boot", None) != boot:
                self.local.linked = stamp["t0"]
                self.local.link = http.client.HTTPConnection("127.0.0.1", self.api, timeout=seconds)
                self.local.link.connect()
                if self.boot != boot:
                    raise ConnectionError
                self.local.boot = boot
            self.local.link.sock.settimeout(seconds)
            self.local.link.request(method, url, json.dumps(body) if isinstance(body, dict) else body, sent)
            response = self.local.link.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException):
            self.local.boot = None
            self.local.link.close()
            return stamp | {"t1": now()}, b""
        stamp |= {"code": response.status, "t1": now()}
        if response.will_close:
            self.local.boot = None
        self.fleet.inspect(method, url.split("?")[0], stamp, response, answer)
        if stamp.get("problem") == "no-such-part":
            asked = body if isinstance(body, dict) else dict(parse_qsl(urlsplit(url).query))
            if asked.get("part") in FOLLOWED and "frontier" not in asked:
                self.events.append(stamp | {"is": "absent", "part": asked["part"], "path": url})
        return stamp, answer

    def get(self, path: str, **query: str) -> tuple[Json, bytes]:
        return self.call("GET", f"{path}?{urlencode(query)}" if query else path, seconds=20)

    def status(self) -> Json:
        stamp, answer = self.call("GET", "status")
        return dict(json.loads(answer)) if stamp["code"] == 200 else {"ready": False}

    def reading(self, part: str, **at: object) -> tuple[Json, Json | None]:
        """Records a reading: the latest, or one at a `basis` or `frontier`. Gives the event and the whole answer."""
        stamp, answer = self.call("POST", "reading", {"part": part, **at}, seconds=3)
        event = stamp | {"is": "read", "part": part, "asked": at.get("basis"), "wait_ms": at.get("wait_ms", 0)}
        event["latest"] = not at.keys() & {"basis", "frontier"}
        if isinstance(frontier := at.get("frontier"), dict):
            event["frontier"] = frontier["history_hash"]
        reading = json.loads(answer) if stamp["code"] == 200 else None
        if reading:
            event |= {"basis": reading["basis"], "laws": reading["laws"], "sha": sha(answer)}
            event |= {"asked_laws": at.get("laws", LAWS), "chose_laws": "laws" in at}
            event["shows"] = summary(reading) if reading["laws"] >= UNFINALISED_LAWS else None
        self.events.append(event)
        return event, reading

    def read(self, part: str, **at: object) -> Json:
        return self.reading(part, **at)[0]

    def follow(self, dropped: tuple[str, ...] = ()) -> None:
        listed: Json = {"parts": [part for part in FOLLOWED if part not in dropped]}
        with self.listing:
            began, life, before, self.dropped = now(), self.life, self.dropped, None
            method, body = "PUT", {"all": True} if self.name == "tablet-4" else listed
            if self.fleet.theme.webbed and self.name in CHANGING_LISTS and random.random() < 0.25:
                body = {"all": True}
            elif before and not self.fleet.theme.webbed and random.random() < 0.5:
                method, body = "PATCH", {"add": sorted(set(before) - set(dropped)), "drop": dropped}
            if within(10, lambda: self.call(method, "worklist", body)[0]["code"] == 200) and life == self.life:
                self.dropped = dropped
            self.events.append({"is": "follow", "node": self.name, "t0": began, "t1": now(), "dropped": self.dropped})

    def sync(self, peer: "Node", seconds: float = 8, why: str = "load") -> Json:
        dropped, lives = self.dropped, {node.name: node.life for node in self.fleet.nodes}
        stamp, answer = self.call("POST", "sync", {"peer": peer.address}, seconds)
        event: Json = stamp | {"is": "sync", "asked": peer.name, "peer": peer.name, "why": why}
        event["dropped"] = dropped if dropped is self.dropped else None
        event["answer"] = json.loads(answer) if stamp["code"] == 200 else None
        if event["answer"] and event["answer"]["peer"] != peer.name.removesuffix("-clone"):
            event["peer"] = event["answer"]["peer"]  # It was referred.
        served = next((node for node in self.fleet.nodes if node.name == event["peer"]), None)
        twice = event["peer"] != peer.name and f"{event['peer']}-clone" in lives
        is_known = served and not twice and served.life == lives.get(served.name)
        event["peer_life"] = served.life if served and is_known else None
        self.events.append(event)
        return event


class Fleet:
    def __init__(self, root: Path, theme: Theme, plants: int) -> None:
        self.root, self.keys, self.theme, self.net = root, root / "fleet", theme, Net()
        self.events: list[Json] = []
        self.stopping = threading.Event()
        self.shifts: list[list[str]] = []
        self.photos: list[str] = []  # Those that `photos.take` had acknowledged.
        self.schemas: Schemas | None = None
        self.gauge = 0  # The next gauge to be recalled.
        self.nodes: list[Node] = []
        self.revoked: list[Node] = []
        self.hire: Callable[[Node], None] = lambda _: None  # Starts the clients of a node that joins.
        self.archives = [root / f"archive-{n}" for n in range(2 * theme.archives)]
        self.slow_paths = root / "paths.trouble"
        self.bucket_proxies: dict[str, str] = {}
        for site, archive in enumerate(self.archives):
            self.add_bucket(archive, site % theme.sites) if theme.buckets else archive.mkdir()
        self.id = re.findall("[0-9a-f]{64}", cli("init", self.keys).stdout.decode())[0]
        if shim := "trouble" if theme.troubles else "machine" if theme.power or theme.clocks else "":
            source = Path(__file__).with_name(f"{shim}.c")
            subprocess.run(["cc", "-shared", "-fPIC", source, "-o", root / f"{shim}.so"], check=True)
        self.plants = [self.enrol(f"plant-{n}", n) for n in range(plants)]
        self.tablets = [self.enrol(f"tablet-{n}", n) for n in range(theme.tablets)]
        self.bulk, self.forger = self.enrol("tablet-bulk", 0), self.enrol("tablet-forger", 0)
        open_plants = self.plants[: plants - theme.dial_out]
        for n, plant in enumerate(open_plants):
            plant.peers = (open_plants[n + 1 :] + open_plants[:n])[:3]
        for plant in self.plants[len(open_plants) :]:
            plant.peers = open_plants[:3]
            self.net.tell("hide", plant.name)
        for n, tablet in enumerate(self.tablets[: len(LINKED_TABLETS)]):
            tablet.peers = [self.plants[n % plants]]
        if theme.webbed:
            self.tablets[0].peers += [self.plants[-1], self.tablets[4]]
            self.tablets[1].peers += [self.tablets[2], self.tablets[7]]
            self.tablets[3].peers += [self.plants[1], self.tablets[5]]

    def enrol(self, name: str, place: int) -> Node:
        node = Node(self, name, place % self.theme.sites)
        node.enrol()
        self.nodes.append(node)
        return node

    def add_bucket(self, archive: Path, site: int) -> None:
        """The server is that of .ci/with-s3. Commands reach it directly, and plants through a proxy for each archive."""
        server, front, prefix = os.environ["TWINLAW_TEST_S3"], free_port(), f"PLACE{archive.name[-1]}_AWS"
        settings = {"ACCESS_KEY_ID": "twinlaw", "SECRET_ACCESS_KEY": "twinlaw", "REGION": "us-east-1"}
        settings |= {"ENDPOINT_URL": server, "CA_BUNDLE": os.environ["TWINLAW_TEST_S3_CA"]}
        os.environ.update({f"{prefix}_{name}": value for name, value in settings.items()})
        self.net.tell("serve", archive.name, site, front, int(server.rpartition(":")[2]))
        self.bucket_proxies[f"{prefix}_ENDPOINT_URL"] = f"https://127.0.0.1:{front}"

    def archive_options(self, *only: Path) -> list[str]:
        def place(it: Path) -> str:
            return (
                f"s3://twinlaw/{self.root.name}/{it.name}?settings=PLACE{it.name[-1]}"
                if self.theme.buckets
                else str(it)
            )

        return [word for archive in only or self.archives for word in ("--archive", place(archive))]

    def inspect(self, method: str, path: str, stamp: Json, response: http.client.HTTPResponse, answer: bytes) -> None:
        """Records each error, and holds one answer in twenty to the API's description."""
        kind = response.getheader("Content-Type", "")
        if response.status != 200:
            problem = json.loads(answer) if kind == "application/problem+json" else {}
            stamp |= {"problem": problem.get("code"), "error": problem.get("detail", "")[:400]}
            told = {key: stamp[key] for key in ("node", "life", "t0", "t1", "problem", "error")}
            retry = response.getheader("Retry-After")
            self.events.append(told | {"is": "error", "path": path, "status": response.status, "retry_after": retry})
        elif self.schemas and kind == "application/json" and random.random() < 0.05:
            fault = self.schemas.fault_in_answer(method, path, json.loads(answer))
            self.events.append({"is": "schema", "path": path, "fault": fault})

    def close(self) -> None:
        for node in self.nodes:
            node.kill()
        self.net.close()
