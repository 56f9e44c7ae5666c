"""What a seed means: the fleet, and when each shift and order is due. Every host derives the same plan."""

import random
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

ASSEMBLIES = ["A0", "A1", "A2"]
CHARACTERISTICS = ["C0", "C1", "C2", "C3"]
GAUGES = [f"G{number}" for number in range(8)]
PATCHES_A_PART = 125
BIG_SHIFTS_PATCHES = 90_000
"""About how many patches all big shifts of a run have together."""


@dataclass(frozen=True)
class Shape:
    seed: int
    seconds: float
    hosts: tuple[str, ...]
    plants_a_host: int
    tablets_a_host: int
    orders_a_second: int
    big_shift: int
    busy_parts: int
    work_list: int | None = None
    """Shared parts that a tablet follows, if not half of them."""
    connected_every: int = 3
    storm_s: float | None = None
    """If set, the only shifts are big ones, of `storm_share` of the tablets, within a second of this."""
    storm_share: float = 1
    notes: int = 0
    """Long notes in each shift."""
    pace: float = 1
    """How many times longer tablets rest between single patches, so that the runner keeps up with a crowd."""
    sites: int = 1
    """The plants stand at so many sites in turn, with a delay between any two."""
    failure_share: float = 0.02
    """Of the measurements on shared parts."""
    has_archives: bool = False
    """The plants share two, and drop nearly all that is in them."""

    @property
    def shared_parts(self) -> list[str]:
        """The parts that tablets share, and that the scheduled orders are for."""
        return [f"S{number}" for number in range(self.busy_parts)]

    def random(self, purpose: str) -> random.Random:
        """A stream of its own for each purpose, so that one thread's draws never shift another's."""
        return random.Random(f"{self.seed}/{purpose}")


@dataclass(frozen=True)
class Member:
    name: str
    identity: str
    """Whose key it has: its own name, unless it is a clone."""
    role: str
    host: int
    follows: tuple[str, ...] | None = None
    """The parts that are always on its work list. None is the whole history."""
    peers: tuple[str, ...] = ()
    courier: bool = False
    """It never syncs. Its history travels only in damaged files, which must be refused."""
    site: int | None = None
    """A plant's site. A tablet is near every node."""


@dataclass(frozen=True)
class Shift:
    name: str
    tablet: str
    due_s: float
    patches: int
    peer: str

    @property
    def parts(self) -> list[str]:
        """The parts that only this shift measures. The first has a failure, and the last has none."""
        return [f"{self.name}/{number}" for number in range(max(2, self.patches // PATCHES_A_PART))]


@dataclass(frozen=True)
class Order:
    due_s: float
    plant: str
    body: Json


def draw_members(shape: Shape) -> list[Member]:
    draw = shape.random("members")
    hosts = len(shape.hosts)
    plants = [f"p{number}" for number in range(shape.plants_a_host * hosts)]
    members = []
    for number, name in enumerate(plants):
        others = [plant for plant in plants if plant != name]
        peers = tuple(draw.sample(others, len(others))[:3])
        members.append(Member(name, name, "plant", number % hosts, None, peers, site=number % shape.sites))
    tablets = shape.tablets_a_host * hosts
    for number in range(tablets):
        name = f"t{number}"
        identity = "t0" if number == tablets - 1 and draw.random() < 0.5 else name
        whole, listed = number == 2 and draw.random() < 0.4, shape.work_list or max(3, shape.busy_parts // 2)
        follows = None if whole else tuple(sorted(draw.sample(shape.shared_parts, listed)))
        peers = (draw.choice(plants),) if (number - 1) % shape.connected_every == 0 else ()
        members.append(Member(name, identity, "tablet", number % hosts, follows, peers))
    members += [Member(f"c{host}", f"c{host}", "tablet", host, (), courier=True) for host in range(hosts)]
    return members


def draw_shifts(shape: Shape, members: list[Member]) -> list[Shift]:
    draw = shape.random("shifts")
    plants = [member.name for member in members if member.role == "plant"]
    tablets = [member.name for member in members if member.role == "tablet" and not member.courier]
    if (storm_s := shape.storm_s) is not None:
        back = draw.sample(tablets, round(len(tablets) * shape.storm_share))
        return [
            Shift(f"{name}-s", name, storm_s + draw.random(), shape.big_shift, draw.choice(plants)) for name in back
        ]
    times = []
    for tablet in tablets:
        due_s = draw.uniform(1, 3)
        while due_s < shape.seconds:
            times.append((tablet, due_s))
            due_s += draw.uniform(0.7, 3.5)
    big = set(draw.sample(range(len(times)), min(len(times) // 3, max(2, BIG_SHIFTS_PATCHES // shape.big_shift))))
    shifts = []
    for number, (tablet, due_s) in enumerate(times):
        others = [other for other in tablets if other != tablet]
        peer = draw.choice(others if others and draw.random() < 0.25 else plants)
        patches = shape.big_shift if number in big else draw.choice([2, 10, 60])
        shifts.append(Shift(f"{tablet}-s{number}", tablet, due_s, patches, peer))
    return shifts


def busy_part(shape: Shape, draw: random.Random) -> str:
    return draw.choices(shape.shared_parts, [(rank + 1) ** -0.8 for rank in range(shape.busy_parts)])[0]


def revise_step(part: str, revision: int) -> Json:
    line = {"characteristic": "C0", "lower": "0", "upper": str(100 + revision), "required": False}
    return {"kind": "revise", "part": part, "revision": str(revision), "characteristics": [line]}


def draw_steps(shape: Shape, draw: random.Random, key: str, holds: list[Json]) -> list[Json]:
    part = busy_part(shape, draw)
    kind = draw.choices(["hold", "lift", "revise", "release", "void", "install", "remove"], [6, 7, 1, 2, 1, 1, 1])[0]
    if kind == "hold":
        parts = sorted({part, busy_part(shape, draw)}) if draw.random() < 0.4 else [part]
        steps = [{"kind": kind, "part": each, "ref": key, "text": "suspect lot"} for each in parts]
        holds += steps
        return steps
    if kind == "lift":
        hold = holds.pop(0) if holds else {"part": part, "ref": "none"}
        return [{"kind": kind, "part": hold["part"], "hold": hold["ref"]}]
    if kind == "revise":
        return [revise_step(part, draw.randrange(3))]
    if kind == "void":
        return [{"kind": kind, "part": part, "gauge": draw.choice(GAUGES), "text": "out of calibration"}]
    if kind == "release":
        return [{"kind": kind, "part": part}]
    return [{"kind": kind, "part": part, "assembly": draw.choice(ASSEMBLIES)}]


def draw_orders(shape: Shape, members: list[Member]) -> list[Order]:
    """Some orders are due twice, as from a caller who loses patience and asks any plant again."""
    draw = shape.random("orders")
    plants = [member.name for member in members if member.role == "plant"]
    orders: list[Order] = []
    holds: list[Json] = []
    due_s = 0.0
    while (due_s := due_s + draw.expovariate(shape.orders_a_second)) < shape.seconds:
        key = f"o{len(orders)}"
        body: Json = {"key": key, "by": "quality", "steps": draw_steps(shape, draw, key, holds)}
        if draw.random() < 0.2:
            body["min_copies"] = 2
        orders.append(Order(due_s, draw.choice(plants), body))
        if draw.random() < 0.15:
            orders.append(Order(due_s + draw.choice([0, 0.01, 0.3, 3]), draw.choice(plants), body))
    return sorted((order for order in orders if order.due_s < shape.seconds), key=lambda order: order.due_s)
