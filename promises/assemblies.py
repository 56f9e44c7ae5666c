"""Released assemblies that rest until plants have dropped them. Their gauges are recalled, and their components held."""

import itertools
import random
from collections import deque

import clients
import watchers
from aged import OLD_S
from calls import order
from nodes import Fleet, now
from parts import BUILT, revise
from record import Json


def build(fleet: Fleet, rng: random.Random, assembly: str, component: str) -> None:
    """`shop.recalls` comes to most of these gauges only once the parts are old."""
    plant, tablet, parts = rng.choice(fleet.plants), rng.choice(fleet.tablets[7:10]), (component, assembly)
    if not order(plant, assembly, [revise(part, "B") for part in parts], seconds=2)["answer"]:
        return
    measure: Json = {"kind": "measure", "characteristic": "C1", "value": "10", "unit": "mm"}
    values = [measure | {"part": part, "gauge": f"G-{fleet.gauge + rng.randint(4, 16)}"} for part in parts]
    clients.record(fleet, tablet, rng, assembly.lower(), 0, values, is_plain=True)
    tablet.sync(plant, 2)
    install = {"kind": "install", "part": component, "assembly": assembly}
    for n, step in enumerate([{"kind": "release", "part": component}, install, {"kind": "release", "part": assembly}]):
        order(plant, f"{assembly}-{n}", [step], seconds=2, **({} if step is install else {"allow_stale": True}))


def revisit(fleet: Fleet, rng: random.Random, assembly: str, component: str) -> None:
    plant = rng.choice(fleet.plants)
    steps = [
        {"kind": "hold", "part": component, "ref": "late", "text": "wait"},
        {"kind": "remove", "part": component, "assembly": assembly},
        revise(assembly, "B"),
    ]
    if rng.random() < 0.6:
        order(plant, f"{assembly}-change", [rng.choice(steps)], seconds=12)
    watchers.deep(plant, assembly)
    plant = rng.choice([plant, rng.choice(fleet.plants)])
    order(plant, f"{assembly}-again", [{"kind": "release", "part": assembly}], allow_stale=True, seconds=12)


def old_assemblies(fleet: Fleet, rng: random.Random) -> None:
    """Half are never touched again, so only a recall brings them back."""
    resting: deque[tuple[float, str, str]] = deque()
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.4), itertools.count()):
        parts = f"{BUILT}{n:04}/assembly", f"{BUILT}{n:04}/component"
        build(fleet, rng, *parts)
        if rng.random() < 0.5:
            resting.append((now(), *parts))
        if resting and resting[0][0] < now() - OLD_S:
            revisit(fleet, rng, *resting.popleft()[1:])
