"""A quality office with badges, for the cases about stamps."""

import json
import os
import subprocess
import uuid
from collections.abc import Sequence
from pathlib import Path

import twin
from entries import release
from outcome import given, within
from splits import send
from twin import Fleet, Json, Node

CONTROL = os.environ.get("CONTROL") == "1"
PASSPHRASE = "a passphrase that no node may see"


def needing(part: str, *release: str) -> Json:
    return twin.plan(part) | {"needs": {"release": release, "dispose": ["mrb"], "revise": ["engineer"]}}


def outcome(answer: Json) -> str:
    """An order's reason for a rejection, its verdict, or its error's code."""
    return answer.get("reason") or answer.get("verdict") or answer["code"]


def lift(plant: Node, part: str) -> Json:
    return {"kind": "lift", "part": part, "hold": plant.reading(part)["holds"][0]["id"]}


def comes_to(status: str, part: str, *nodes: Node) -> bool:
    return bool(within(30, lambda: all(node.reading(part)["status"] == status for node in nodes)))


class Shop:
    def __init__(self, fleet: Fleet, plant: Node) -> None:
        self.fleet, self.plant, self.keys = fleet, plant, dict[str, str]()
        (fleet.root / "passphrase").write_text(PASSPHRASE)
        self.unlocking = ["--passphrase-file", fleet.root / "passphrase"]

    def badge(self, name: str) -> Path:
        return self.fleet.root / f"{name}.badge"

    def hire(self, name: str, *roles: str, person: str = "", registrar: str = "", until: str = "2100-01-01") -> None:
        self.keys[name] = twin.cli("badge", self.badge(name), *self.unlocking).stdout.decode().strip()
        issuer = ["--registrar", self.badge(registrar), *self.unlocking] if registrar else []
        options = ["--person", person or name, "--until", until, *(f"--role={role}" for role in roles)]
        options += map(str, issuer or ["--fleet", self.fleet.root / "fleet"])
        twin.cli("grant", "--data", self.plant.data, self.badge(name), *options)

    def stamp(self, node: Node, name: str, role: str, *what: object, env: dict[str, str] | None = None) -> None:
        options = ["--badge", self.badge(name), "--role", role, *self.unlocking]
        twin.cli("stamp", "--data", node.data, *options, *what, env=env)

    def withdraw(self, plant: Node, name: str, *options: str) -> subprocess.CompletedProcess[bytes]:
        order = ["--key", uuid.uuid4().hex, "--by", "quality-1", "--text", "the badge is lost"]
        return twin.cli("recall", "--data", plant.data, "--stamp", self.keys[name], *order, *options, check=False)

    def measured(self, tablet: Node, parts: Sequence[str], *needs: str) -> None:
        """Gives each part a plan with these needs, and a passing value. The tablet follows only these parts."""
        given(outcome(send(self.plant, *(needing(part, *needs) for part in parts))) == "accepted", "no plan")
        tablet.follow(*parts)
        tablet.sync(self.plant)
        tablet.record(twin.measure(part, "C1", "10.00") for part in parts)
        tablet.sync(self.plant)

    def release(self, plant: Node, part: str, **options: object) -> str:
        return outcome(send(plant, release(part), **options))

    def audit(self, plant: Node, *parts: str) -> list[str]:
        """The parts whose exports the two verifiers do not both pass, with the same bytes."""
        faults, fleet = [], plant.status()["fleet"]
        for part in parts:
            file = self.fleet.root / f"{uuid.uuid4().hex}.export"
            file.write_bytes(plant.call("GET", f"export?part={part}"))
            command = [os.environ["TWINLAW_VERIFIER"], str(file), "--fleet", fleet]
            both = (
                twin.cli("replay", file, "--fleet", fleet, check=False),
                subprocess.run(command, capture_output=True, check=False),
            )
            if any(it.returncode for it in both) or both[0].stdout != both[1].stdout:
                faults.append(f"the verifiers say of {part}: {[(it.returncode, it.stderr[-150:]) for it in both]}")
        return faults

    def leaks(self) -> list[str]:
        """The nodes' files and logs that have the passphrase, or the locked key of a badge."""
        locked = [json.loads(self.badge(name).read_text())["secret"].splitlines()[-2] for name in self.keys]
        files = [file for node in self.fleet.nodes for file in (Path(f"{node.data}.log"), *node.data.rglob("*"))]
        secrets = [secret.encode() for secret in (PASSPHRASE, *locked)]
        return [f"{it} has a secret" for it in files if it.is_file() and any(s in it.read_bytes() for s in secrets)]
