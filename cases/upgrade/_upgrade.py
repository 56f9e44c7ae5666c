"""What the checks of an upgrade share."""

import contextlib
import json
import os
import subprocess
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import twin
from entries import hold, install, photo, release, require
from nodes import start_all
from outcome import attempt, finish, given
from twin import Fleet, Json, Node, measure

CONTROL = os.environ.get("CONTROL") == "1"


@dataclass(frozen=True)
class Release:
    name: str
    variable: str
    laws: int

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Commands and starts use this release meanwhile."""
        given(os.environ.get(self.variable), f"{self.variable} must name a build of {self.name}")
        current, os.environ["TWINLAW"] = twin.binary(), os.environ[self.variable]
        try:
            yield
        finally:
            os.environ["TWINLAW"] = current


FIRST, PREVIOUS = Release("aabd7c5", "TWINLAW_OLD", 1), Release("e3b2326", "TWINLAW_PREVIOUS", 2)
LAST, FOURTH = Release("7f7db13", "TWINLAW_LAST", 3), Release("b026280d", "TWINLAW_FOURTH", 4)
FIFTH = Release("cb3e7c20", "TWINLAW_FIFTH", 5)
EVERY = (FIRST, PREVIOUS, LAST, FOURTH, FIFTH)


def check(scenario: Callable[[Fleet, Release], Iterable[str]], otherwise: str, *releases: Release) -> None:
    """Plays a scenario, which yields its faults, in a fleet of each earlier release."""
    faults = []
    for earlier in releases or (FIRST, PREVIOUS):
        with contextlib.ExitStack() as stack:
            with earlier.running():
                fleet = stack.enter_context(twin.fleet())
            for fault in scenario(fleet, earlier):
                faults.append(f"from {earlier.name}, {fault}")
                print(faults[-1])
    finish(faults[:5], otherwise)


def told(done: subprocess.CompletedProcess[bytes]) -> str:
    return f"exit {done.returncode}: " + " ".join((done.stdout + done.stderr).decode().split())[:1000]


def succeeds(*args: object) -> Iterator[str]:
    """Runs a command, and yields a fault if it fails."""
    if (done := twin.cli(*args, check=False)).returncode:
        yield f"{' '.join(Path(str(word)).name for word in args)} gives {told(done)}"


def stop(*nodes: Node) -> None:
    for node in nodes:
        assert node.process
        node.process.terminate()
        node.process.wait(60)


def lose_sector(file: Path, offset: int) -> None:
    with open(file, "r+b") as disk:
        disk.seek(offset // 512 * 512)
        disk.write(bytes(min(512, file.stat().st_size - disk.tell())))


def upgrade(plants: list[Node]) -> None:
    stop(*plants)
    start_all(plants, plants)


def restored(fleet: Fleet, backup: Path, name: str) -> Node:
    twin.cli("restore", backup, "--data", fleet.root / name)
    fleet.nodes.append(Node(fleet.root / name))
    return fleet.nodes[-1]


def keyed_order(plant: Node, key: str, *steps: Json) -> Json:
    body = json.dumps({"key": key, "by": "quality-1", "steps": steps}).encode()
    return attempt(lambda: json.loads(plant.call("POST", "orders", body)))


def keyed_call(tablet: Node, key: str, patches: Iterable[Json]) -> Json:
    headers = {"Authorization": f"Bearer {tablet.token()}", "Idempotency-Key": key}
    headers["Content-Type"] = "application/x-ndjson"
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    return attempt(lambda: json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)))


def count(part: str, delta: int = 1) -> Json:
    return {"kind": "count", "part": part, "counter": "cycles", "delta": delta}


def crack(part: str) -> Json:
    return {"kind": "flag", "part": part, "code": "crack", "text": "at the root", "ref": "F-1"}


def gauged(part: str, gauge: str, value: str = "10.00") -> Json:
    return measure(part, "C1", value) | {"gauge": gauge}


PARTS = ["good", "cracked", "reworked", "scrapped", "held", "voided", "corrected", "assembly", "escape", "tagged"]


def make_history(plants: list[Node], tablet: Node) -> bytes:
    """Every kind of patch and step that every release has, on PARTS. It gives the bytes of a photo."""
    first, last = plants[0], plants[-1]
    first.order(*(require(part, ["C1"]) for part in PARTS))
    tablet.follow(*PARTS)
    tablet.sync(first)
    note, picture = photo("cracked", 200_000)
    bad = {"reworked", "scrapped", "corrected"}
    values = tablet.record(gauged(part, "G-1", "11" if part in bad else "10.00") for part in PARTS)
    ids = dict(zip(PARTS, values, strict=True))
    tags = [{"kind": kind, "part": "tagged", "tag": tag} for kind, tag in [("tag", "a"), ("tag", "b"), ("untag", "a")]]
    fix = {"kind": "correct", "part": "corrected", "target": ids["corrected"], "value": "10.01", "text": "typo"}
    tablet.record([crack("cracked"), note, fix, *tags, count("tagged", 3)])
    tablet.sync(first)
    twin.converge(plants)
    for steps in [
        [release("good"), release("escape"), install("good", "assembly"), release("assembly")],
        [{"kind": "dispose", "part": "reworked", "finding": ids["reworked"], "verdict": "rework"}],
        [{"kind": "dispose", "part": "scrapped", "finding": ids["scrapped"], "verdict": "scrap"}],
        [hold("held"), hold("held", "H-2"), {"kind": "lift", "part": "held", "hold": "H-1"}],
        [{"kind": "void", "part": "voided", "gauge": "G-1", "text": "dropped"}],
        [{"kind": "void", "part": "voided", "gauge": "G-1", "text": "dropped again"}],
    ]:
        given(last.order(*steps)["verdict"] == "accepted", f"{steps} is rejected")
    last.order(release("cracked"))
    tablet.sync(last)
    tablet.record([gauged("reworked", "G-1"), gauged("voided", "G-1"), crack("escape")])
    tablet.sync(last)
    twin.converge(plants)
    return picture


def readings(node: Node, parts: Iterable[str], **query: str) -> dict[str, object]:
    """Each part's reading, its deep reading but for the node's frontier, and its trail."""
    found: dict[str, object] = {}
    for part in parts:
        found[f"reading of {part}"] = attempt(lambda: node.reading_bytes(part, **query))
        deep = attempt(lambda: json.loads(node.reading_bytes(part, deep="true", **query)))
        found[f"deep reading of {part}"] = deep | {"frontier": None}
        found[f"trail of {part}"] = node.trail(part)
    return found


def differences(where: str, before: dict[str, object], after: dict[str, object]) -> Iterator[str]:
    for name, read in before.items():
        if read != after[name]:
            yield f"the {name} differs at {where}"


def troubles(node: Node) -> Iterator[str]:
    """What a sound node's status must not have."""
    status = node.status()
    found = {name: status.get(name) for name in ("refusals", "deferred", "stranded", "damage", "forks")}
    found |= {name: status["recovery"].get(name) for name in ("losses", "journal", "cut_at")}
    if found := {name: value for name, value in found.items() if value}:
        yield f"the status of {node.data.name} has {found}"
