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
from dataclasses import asdict
from pathlib import Path
from urllib.parse import parse_qsl, urlencode, urlsplit

import power
from launcher import NodeProcess, claim_port
from laws import summary
from net import Net
from parts import CHANGING_LISTS, CROWD, FOLLOWED, LAWS, LINKED_TABLETS, PATIENCE_S, SHARED, UNFINALISED_LAWS
from record import Events, Json
from schema import Schemas
from themes import Theme

BINARY = os.environ.get("TWINLAW", "twinlaw")
STATUS_FIELDS = (
    *("ready", "waiting_for", "refusals", "keepers", "counts", "counted_plants", "counting_problem"),
    *("entries", "history_hash", "forks", "stranded", "adopted_parts"),
)
POSTED_READS = ("reading", "trail", "known", "work", "held-photos", "dry-run")
SUCCESSOR_GAP_BYTES = 512 << 20
now = time.time  # The clock of the receipts, which P9 is judged by.


def old_binary() -> str:
    return os.environ["TWINLAW_FIFTH"]


def cli(*words: object, program: str = BINARY) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([program, *map(str, words)], capture_output=True, timeout=90, check=False)


def cli_or_fail(*words: object, program: str = BINARY) -> subprocess.CompletedProcess[bytes]:
    """For a command that must succeed. If its time runs out, that breaks its check, and the rest of the run is still judged."""
    try:
        return cli(*words, program=program)
    except subprocess.TimeoutExpired as error:
        return subprocess.CompletedProcess(error.cmd, -1, b"", str(error).encode())


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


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
        self.api, self.machine = claim_port(), fleet.root / f"{name}.machine"
        self.machine.mkdir(exist_ok=True)
        (self.machine / "clock").write_bytes(bytes(8))
        self.take_address()
        self.peers: list[Node] = []
        self.program = fleet.first_program
        self.life, self.boot = 0, (0, 0)
        self.process: NodeProcess | None = None
        self.started, self.first_store = 0.0, 0
        self.last_answered = 0.0  # When the latest call that got an answer was sent.
        self.local = threading.local()
        self.dropped: tuple[str, ...] | None = None  # What a tablet's list lacks, or None if that is not known.
        self.unlisted: tuple[str, ...] = ()  # What it lacks by default.
        self.listing = threading.Lock()

    def take_address(self) -> None:
        self.listen, self.address = self.fleet.addresses_for(self)

    def address_of(self, peer: "Node") -> str:
        """A crowd would swamp the proxies, so no cut touches it."""
        return peer.listen if self.name.startswith(CROWD) else peer.address

    def enrol(self) -> None:
        words = ["--role", self.role, "--name", self.name, "--data", self.data]
        done = cli("enrol", self.fleet.keys, *words, program=self.program)
        done.check_returncode()
        self.writer = re.findall("[0-9a-f]{64}", done.stdout.decode())[0]
        self.events.append({"is": "member", "node": self.name, "writer": self.writer, "site": self.site, "t": now()})

    def start(self, *options: str) -> None:
        command = ["--api", f"127.0.0.1:{self.api}", "--listen", self.listen]
        command += ["--advertise", self.address, *options]
        if self.fleet.theme.sites > 1 and self.role == "plant":
            command += ["--site", f"site-{self.site}"]
        command += [word for peer in self.peers for word in ("--peer", self.address_of(peer))]
        if self.fleet.theme.named_keepers and self.role == "plant":
            others, rng = [plant.name for plant in self.fleet.plants if plant is not self], random.Random(self.name)
            command += [word for name in rng.sample(others, rng.randint(1, 3)) for word in ("--keeper", name)]
        if self.fleet.archives and self.role == "plant":
            command += ["--disk-budget", "32MiB", *self.fleet.archive_options()]
        if self.fleet.theme.drain_s and self.role == "plant":
            command += ["--drain", f"{self.fleet.theme.drain_s}s"]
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
        told = {"node": self.name, "life": self.life, "t": self.started, "is_alone": "--start-alone" in options}
        self.events.append(
            told | {"is": "start", "is_old": self.program != BINARY, "peers": [peer.name for peer in self.peers]}
        )
        self.process = NodeProcess([self.program], self.data, command, self.fleet.logs / f"{self.name}.log", env)
        self.fleet.net.tell("pid", self.name, self.process.pid)

    def stores(self) -> set[int]:
        """The numbers of the stores on its disk. Each time that a tablet lets go, it writes the next one."""
        logs = (file.name for name in ("log.v*", "successor.log.v*") for file in self.data.glob(f"store/{name}"))
        return {int(place, 16) // SUCCESSOR_GAP_BYTES for log in logs for place in re.findall("[0-9a-f]{12}", log)} or {
            0
        }

    def kill(self, gently: bool = False, patience_s: float = 2) -> None:
        """A gentle stop that outlasts the patience ends in a kill too."""
        if self.process:
            end: Json = {"is": "end", "node": self.name, "t0": now(), "gently": gently, "patience_s": patience_s}
            if self.process.poll() is not None:
                told = {"exit": self.process.returncode, "said": self.process.last_words(), "started": self.started}
                self.events.append({"is": "crash", "node": self.name, "t": now()} | told)
            elif gently:
                end["was_serving"] = self.last_answered > self.started
                self.process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    end["exit"] = self.process.wait(patience_s)
            self.process.crash()
            self.events.append(end | {"t1": now()})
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
        except (OSError, http.client.HTTPException) as error:
            is_read = method == "GET" or path in POSTED_READS
            is_awaited = is_read and random.random() < self.fleet.theme.awaited_reads
            if isinstance(error, TimeoutError) and is_awaited and self.local.link.sock:
                threading.Thread(
                    target=self.wait_on, args=(self.local.link.sock.dup(), stamp, url), daemon=True
                ).start()
            self.local.boot = None
            self.local.link.close()
            return stamp | {"t1": now()}, b""
        stamp |= {"code": response.status, "t1": now()}
        self.last_answered = stamp["t0"]
        if response.will_close:
            self.local.boot = None
        asked = body if isinstance(body, dict) else dict(parse_qsl(urlsplit(url).query))
        self.fleet.inspect(method, url.split("?")[0], asked.get("part"), stamp, response, answer)
        if (
            stamp.get("problem") == "no-such-part"
            and asked.get("part") in FOLLOWED
            and not asked.keys() & {"frontier", "known_at"}
        ):
            self.events.append(stamp | {"is": "absent", "part": asked["part"], "path": url})
        return stamp, answer

    def wait_on(self, link: socket.socket, stamp: Json, path: str) -> None:
        """The caller of this read has given up. The node must still begin its answer, or close the link."""
        with link, contextlib.suppress(OSError):
            link.settimeout(max(0.01, stamp["t0"] + PATIENCE_S - now()))
            stamp = stamp | {"code": 200 * bool(link.recv(1))}
        self.events.append(stamp | {"is": "patient", "path": path, "t1": now()})

    def unanswered(self) -> Json:
        """The stamp of a call that is about to be sent, should the machine lose power before its answer."""
        return {"node": self.name, "life": self.life, "t0": now(), "code": 0}

    def get(self, path: str, **query: str) -> tuple[Json, bytes]:
        return self.call("GET", f"{path}?{urlencode(query)}" if query else path, seconds=20)

    def status(self) -> Json:
        stamp, answer = self.call("GET", "status")
        return dict(json.loads(answer)) if stamp["code"] == 200 else {"ready": False}

    def note_status(self, healthy_in: tuple[int, int] | None = None) -> None:
        """`healthy_in` is the boot that has just passed `/health`."""
        stamp, answer = self.call("GET", "status", seconds=1)
        if stamp["code"] == 200:
            status = json.loads(answer)
            told = {field: status.get(field) for field in STATUS_FIELDS}
            told["level"] = [peer["name"] for peer in status["peers"] if peer["level"]]
            self.events.append(stamp | told | {"is": "status", "was_healthy": healthy_in == self.boot})

    def frontier(self) -> tuple[Json, Json | None]:
        stamp, answer = self.call("GET", "frontier", seconds=2)
        if stamp["code"] != 200:
            return stamp, None
        frontier = json.loads(answer)
        named = sha(json.dumps([frontier["chains"], frontier["lanes"]]).encode())
        self.events.append(stamp | {"is": "hash", "hash": frontier["history_hash"], "named": named})
        return stamp, frontier

    def reading(self, part: str, **at: object) -> tuple[Json, Json | None]:
        """Records a reading: the latest, or one at a `basis` or `frontier`. Gives the event and the whole answer."""
        wait_ms = int(str(at.get("wait_ms", 0)))
        stamp, answer = self.call("POST", "reading", {"part": part, **at}, seconds=3 + wait_ms / 1000)
        event = stamp | {"is": "read", "part": part, "asked": at.get("basis"), "wait_ms": wait_ms}
        event["latest"] = not at.keys() & {"basis", "frontier"}
        if isinstance(frontier := at.get("frontier"), dict):
            event["frontier"] = frontier["history_hash"]
        reading = json.loads(answer) if stamp["code"] == 200 else None
        if reading:
            event |= {"basis": reading["basis"], "laws": reading["laws"], "sha": sha(answer)}
            event["hash"] = reading["history_hash"]
            event |= {"asked_laws": at.get("laws", LAWS), "chose_laws": "laws" in at}
            event["shows"] = summary(reading) if reading["laws"] >= UNFINALISED_LAWS else None
        self.events.append(event)
        return event, reading

    def read(self, part: str, **at: object) -> Json:
        return self.reading(part, **at)[0]

    def follow(self, dropped: tuple[str, ...] = ()) -> None:
        dropped = dropped or self.unlisted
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
        self.events.intend(
            self.unanswered() | {"is": "sync", "asked": peer.name, "peer": peer.name, "why": why, "answer": None}
        )
        stamp, answer = self.call("POST", "sync", {"peer": self.address_of(peer)}, seconds)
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
    def __init__(self, root: Path, theme: Theme, events: Events) -> None:
        self.root, self.keys, self.theme, self.net = root, root / "fleet", theme, Net()
        self.events, self.id, self.logs = events, "", root
        self.first_program = old_binary() if theme.begins_old else BINARY
        events.append({"is": "theme"} | asdict(theme))
        self.mark = ""  # It tells the keys and names of one runner from those of the others.
        self.stopping = threading.Event()
        self.is_finalised = not theme.begins_old
        self.holding_back = threading.Event()  # While it is set, the load's tablets begin no shift, and so no sync.
        self.shifts: list[list[str]] = []
        self.photos: list[str] = []  # Those that `photos.take` had acknowledged.
        self.schemas: Schemas | None = None
        self.gauge = 0  # The next gauge to be recalled.
        self.nodes: list[Node] = []
        self.plants: list[Node] = []
        self.tablets: list[Node] = []
        self.crowd: list[Node] = []
        self.afar: list[Node] = []  # The plants of other machines.
        self.revoked: list[Node] = []
        self.hire: Callable[[Node], None] = lambda _: None  # Starts the clients of a node that joins.
        self.archives = [root / f"archive-{n}" for n in range(2 * theme.archives)]
        self.slow_paths = root / "paths.trouble"
        self.bucket_proxies: dict[str, str] = {}

    def enrol_all(self, plants: int) -> None:
        root, theme = self.root, self.theme
        for site, archive in enumerate(self.archives):
            self.add_bucket(archive, site % theme.sites) if theme.buckets else archive.mkdir()
        self.id = re.findall("[0-9a-f]{64}", cli("init", self.keys, program=self.first_program).stdout.decode())[0]
        if shim := "trouble" if theme.troubles else "machine" if theme.power or theme.clocks else "":
            source = Path(__file__).with_name(f"{shim}.c")
            subprocess.run(["cc", "-shared", "-fPIC", source, "-o", root / f"{shim}.so"], check=True)
        self.plants = [self.enrol(f"plant-{n}", n) for n in range(plants)]
        self.tablets = [self.enrol(f"tablet-{n}", n) for n in range(theme.tablets)]
        self.bulk, self.forger, self.courier = (self.enrol(f"tablet-{it}", 0) for it in ("bulk", "forger", "courier"))
        self.crowd = [self.enrol(f"{CROWD}{n}", n) for n in range(theme.crowd)]
        for n, tablet in enumerate(self.crowd):
            listed = random.Random(n).sample(SHARED, 3)
            tablet.unlisted = tuple(part for part in FOLLOWED if part not in listed)
            tablet.peers = [self.plants[n % plants]] * (n % theme.linked_every == 0)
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

    def addresses_for(self, node: Node) -> tuple[str, str]:
        """Where the node listens, and where others dial it."""
        listen, front = claim_port(), claim_port()
        self.net.tell("serve", node.name, node.site, front, listen)
        return f"127.0.0.1:{listen}", f"127.0.0.1:{listen if self.theme.is_direct else front}"

    def enrol(self, name: str, place: int) -> Node:
        node = Node(self, name, place % self.theme.sites)
        node.enrol()
        self.nodes.append(node)
        return node

    def add_bucket(self, archive: Path, site: int) -> None:
        """The server is that of .ci/with-s3. Commands reach it directly, and plants through a proxy for each archive."""
        server, front, prefix = os.environ["TWINLAW_TEST_S3"], claim_port(), f"PLACE{archive.name[-1]}_AWS"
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

    def inspect(
        self, method: str, path: str, part: str | None, stamp: Json, response: http.client.HTTPResponse, answer: bytes
    ) -> None:
        """Records each error, and holds one answer in twenty to the API's description."""
        kind = response.getheader("Content-Type", "")
        if response.status != 200:
            problem = json.loads(answer) if kind == "application/problem+json" else {}
            stamp |= {"problem": problem.get("code"), "error": problem.get("detail", "")[:400]}
            told = {key: stamp[key] for key in ("node", "life", "t0", "t1", "problem", "error")}
            told["part"], retry = part, response.getheader("Retry-After")
            self.events.append(told | {"is": "error", "path": path, "status": response.status, "retry_after": retry})
        elif self.schemas and kind == "application/json" and random.random() < 0.05:
            fault = self.schemas.fault_in_answer(method, path, json.loads(answer))
            self.events.append({"is": "schema", "path": path, "fault": fault})

    def close(self) -> None:
        for node in self.nodes:
            node.kill()
        self.net.close()
