"""People stamp parts at tablets and plants, and the inspector's badge is withdrawn again and again."""

import itertools
import json
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import clients
import seals
import watchers
from calls import order
from nodes import Fleet, Node, cli
from parts import NEEDS, RECALLS, STAMPED, revise
from record import Json
from shop import insist

INSPECTORS, PARTS_FOR_EACH = 6, 6


class Badge(NamedTuple):
    key: str
    credential: str
    secret: bytes


def hire(fleet: Fleet, name: str) -> Badge:
    """Each person has both roles, so that one can try to stamp twice."""
    file, passphrase = fleet.root / f"{name}.badge", fleet.root / f"{name}.passphrase"
    passphrase.write_text("a passphrase for tests")
    cli("badge", file, "--passphrase-file", passphrase).check_returncode()
    options = ["--fleet", fleet.keys, "--person", name, "--until", "2100-01-01", "--role=inspector", "--role=engineer"]
    cli("grant", "--data", fleet.plants[0].data, file, *options).check_returncode()
    badge, unlock = (
        json.loads(file.read_text()),
        ["openssl", "pkey", "-passin", f"file:{passphrase}", "-outform", "DER"],
    )
    secret = subprocess.run(unlock, input=badge["secret"].encode(), capture_output=True, check=True).stdout[-32:]
    fleet.events.append({"is": "grant", "key": badge["key"]})
    return Badge(badge["key"], badge["credential"], secret)


class Office:
    def __init__(self, fleet: Fleet, rng: random.Random, badges: list[Badge]) -> None:
        self.fleet, self.rng, self.keys = fleet, rng, (f"stamps-{n}" for n in itertools.count())
        self.engineer, *self.inspectors = badges
        self.home, self.tablet = fleet.plants[0], fleet.tablets[4]  # It follows everything.

    def plant(self) -> Node:
        return self.home if self.rng.random() < 0.7 else self.rng.choice(self.fleet.plants)

    def give(self, step: Json, plant: Node | None = None) -> None:
        order(
            plant or self.plant(),
            next(self.keys),
            [step],
            seconds=2,
            **({"allow_stale": True} if "hold" not in step else {}),
        )

    def record(self, tablet: Node, patch: Json, is_late: bool = False) -> None:
        clients.record(self.fleet, tablet, self.rng, next(self.keys), 0, [patch], is_plain=True)
        if not is_late:
            tablet.sync(self.home, 2)

    def measure(self, part: str) -> None:
        value = {"kind": "measure", "part": part, "characteristic": "C1", "value": "10", "unit": "mm"}
        self.record(self.rng.choice(self.fleet.tablets), value, is_late=self.rng.random() < 0.1)

    def stamp(self, part: str, badge: Badge, role: str) -> None:
        node = self.tablet if self.rng.random() < 0.3 else self.plant()
        if node is self.tablet:
            node.sync(self.home, 2)
        ask = {"credential": badge.credential, "role": role, "steps": [{"kind": "release", "part": part}]}
        call, answer = node.call("POST", "to-sign", ask, 2)
        if call["code"] == 200:
            [stamp] = json.loads(answer)["stamps"]
            signed = {
                "stamp": stamp["stamp"],
                "signature": seals.sign(badge.secret, bytes.fromhex(stamp["digest"])).hex(),
            }
            signed |= {"kind": "stamp", "part": part}
            if node is self.tablet:
                self.record(node, signed, is_late=self.rng.random() < 0.3)
            else:
                order(node, next(self.keys), [signed], seconds=2)

    def release(self, part: str) -> None:
        (plant := self.plant()).read(RECALLS)
        plant.read(part)
        self.give({"kind": "release", "part": part}, plant)

    def make(self, part: str) -> None:
        """Some parts lack a stamp, have a value after one, or have both from one person."""
        rng, self.home = self.rng, self.rng.choice(self.fleet.plants)
        if not order(self.home, part, [revise(part, "B") | {"needs": NEEDS}], seconds=2)["answer"]:
            return
        self.measure(part)
        acts: list[Callable[[], None]] = [
            lambda: self.stamp(part, self.inspectors[0], "inspector"),
            lambda: self.stamp(part, self.engineer if rng.random() < 0.85 else self.inspectors[0], "engineer"),
        ]
        acts += [lambda: self.measure(part)] * (rng.random() < 0.2) + [lambda: self.release(part)] * (
            rng.random() < 0.3
        )
        for act in rng.sample(acts, len(acts)):
            act()
        if rng.random() < 0.65:
            self.release(part)

    def withdraw(self, parts: list[str]) -> None:
        """Then each part is released again, or has its hold lifted, with or without a new inspector's stamp."""
        rng, badge = self.rng, self.inspectors.pop(0)
        step = {"kind": "recall", "part": RECALLS, "stamp": badge.key, "text": "the badge is lost"}
        self.home = insist(self.fleet, rng, next(self.keys), step)[0]
        self.release(rng.choice(parts))
        watchers.exported(self.home, rng.choice(parts))
        self.stamp(rng.choice(parts), badge, "inspector")
        for part in rng.sample(parts, 3):
            if rng.random() < 0.6:
                self.stamp(part, self.inspectors[0], "inspector")
            for hold in (self.home.reading(part)[1] or {"holds": []})["holds"]:
                self.give({"kind": "lift", "part": part, "hold": hold["id"]})
            self.release(part)


def hire_all(fleet: Fleet) -> list[Badge]:
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(partial(hire, fleet), ["engineer", *(f"inspector-{n}" for n in range(INSPECTORS))]))


def stamped_parts(fleet: Fleet, rng: random.Random, badges: list[Badge]) -> None:
    """Each badge lasts longer than the one before, so that the later withdrawals meet parts which have been dropped."""
    office, parts = Office(fleet, rng, badges), list[str]()
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.3), itertools.count()):
        parts.append(f"{STAMPED}{n:04}")
        office.make(parts[-1])
        if len(office.inspectors) > 1 and len(parts) >= PARTS_FOR_EACH * (1 + INSPECTORS - len(office.inspectors)):
            office.withdraw(parts)
            parts = []
