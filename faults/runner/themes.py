"""Fleets, loads and faults that a plain draw never reaches. Each theme's faults come on top of the drawn ones."""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from .faults import CUTS, Fault
from .host import Host
from .plan import Shape

BEHIND_S = 32.0
"""With the theme's orders, long enough for far more than the 4,000 ticks from which a plant fetches a backlog."""
STORM_S = 8.0


@dataclass(frozen=True)
class Theme:
    reshape: Callable[[Shape, random.Random], Shape]
    faults: Callable[[list[str], list[str], random.Random], Iterator[Fault]]
    """From the plants in a random order, and the tablets."""
    kinds: tuple[str, ...]
    gap_s: float


def at_plant(due_s: float, kind: str, plants: list[str], seconds: float, count: int = 1) -> Fault:
    """Harms the first plant, or cuts the first few from the others."""
    if kind in CUTS:
        return Fault(due_s, kind, tuple(plants[:count]), seconds, tuple(plants[count:]))
    return Fault(due_s, kind, (plants[0],), seconds)


def backlog(plants: list[str], tablets: list[str], draw: random.Random) -> Iterator[Fault]:
    """A plant, or two, falls far behind. It and its sources are harmed again while it catches up over slow links."""
    kind, count = draw.choice(["reset", "silent", "one-way", "pause", "kill"]), draw.choice([1, 1, 2])
    yield at_plant(2, kind, plants, BEHIND_S, count)
    yield at_plant(1 + BEHIND_S, "slow", plants, draw.choice([1, 10]))
    due_s = 2 + BEHIND_S
    for _ in range(6):
        due_s += draw.choice([0.2, 0.5, 1, 2.5])
        kind = draw.choice(["kill", "kill", "kill", "pause", "reset", "unindex", "restore", "wipe"])
        harmed = plants if draw.random() < 0.5 else draw.sample(plants, len(plants))
        yield at_plant(due_s, kind, harmed, draw.choice([0.05, 0.5, 2]))


def flood(plants: list[str], tablets: list[str], draw: random.Random) -> Iterator[Fault]:
    """One plant is stalled as every tablet brings a large shift, and others are killed while those spread."""
    yield at_plant(STORM_S + draw.uniform(-1, 1), draw.choice(["slow", "slow", "pause", "silent", "kill"]), plants, 15)
    for _ in range(4):
        kind = draw.choice(["kill", "kill", "pause", "slow", "reset", "wipe"])
        yield at_plant(STORM_S + draw.uniform(0, 18), kind, draw.sample(plants, len(plants)), draw.choice([0.05, 1, 4]))


def crowd(plants: list[str], tablets: list[str], draw: random.Random) -> Iterator[Fault]:
    """A plant dies with many patches in flight, and some tablets lose their disks in the same moment."""
    for due_s in range(5, 30, 6):
        yield at_plant(due_s, "kill", draw.sample(plants, len(plants)), draw.choice([0.05, 1, 3]))
        yield from (Fault(due_s, "wipe", (tablet,), 0.05) for tablet in draw.sample(tablets, 4))


def two_disks(plants: list[str], tablets: list[str], draw: random.Random) -> Iterator[Fault]:
    """One plant's ticks reach only a second, whose links are slow. That builds on them, and both lose their disks."""
    for due_s in (4.0, 14.0):
        first, second, *rest = draw.sample(plants, len(plants))
        seconds = draw.choice([0.3, 1, 2.5])
        yield Fault(due_s, "reset", (first,), seconds + 0.3, (*rest, *tablets))
        yield Fault(due_s, "slow", (second,), seconds, tuple(rest))
        yield Fault(due_s + seconds, "reset", (second,), 0.3, (*rest, *tablets))
        yield from (Fault(due_s + seconds, "wipe", (plant,), draw.choice([0.3, 2])) for plant in (first, second))


THEMES = {
    "backlog": Theme(
        lambda shape, draw: replace(
            shape, seconds=50, plants_a_host=draw.choice([4, 5]), orders_a_second=350, big_shift=3000, busy_parts=300
        ),
        backlog,
        ("kill", "pause", "reset"),
        30,
    ),
    "flood": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=30,
            plants_a_host=draw.choice([4, 8]),
            tablets_a_host=170,
            orders_a_second=60,
            big_shift=250,
            busy_parts=60,
            work_list=4,
            storm_s=STORM_S,
            notes=30,
            pace=12,
            connected_every=20,
        ),
        flood,
        ("kill", "pause"),
        6,
    ),
    "crowd": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=35,
            plants_a_host=draw.choice([3, 4]),
            tablets_a_host=240,
            orders_a_second=40,
            big_shift=250,
            busy_parts=150,
            work_list=3,
            storm_s=20,
            storm_share=0.05,
            connected_every=1,
            pace=4,
        ),
        crowd,
        ("kill", "pause", "reset", "silent"),
        4,
    ),
    "two-disks": Theme(
        lambda shape, draw: replace(
            shape, seconds=22, plants_a_host=draw.randint(4, 6), orders_a_second=150, big_shift=3000, busy_parts=6
        ),
        two_disks,
        ("slow", "reset"),
        20,
    ),
}


def theme_faults(host: Host, theme: Theme) -> list[Fault]:
    draw = host.shape.random("theme")
    plants = draw.sample([node.name for node in host.plants], len(host.plants))
    return list(theme.faults(plants, [node.name for node in host.tablets], draw))
