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
class Cast:
    plants: list[str]
    """In a random order."""
    tablets: list[str]
    sites: list[list[str]]
    """The plants of each site by their writer ids, which is the order in which they become its hub."""


@dataclass(frozen=True)
class Theme:
    reshape: Callable[[Shape, random.Random], Shape]
    faults: Callable[[Cast, random.Random], Iterator[Fault]]
    kinds: tuple[str, ...]
    gap_s: float


def at_plant(due_s: float, kind: str, plants: list[str], seconds: float, count: int = 1) -> Fault:
    """Harms the first plant, or cuts the first few from the others."""
    if kind in CUTS:
        return Fault(due_s, kind, tuple(plants[:count]), seconds, tuple(plants[count:]))
    return Fault(due_s, kind, (plants[0],), seconds)


def backlog(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """A plant, or two, falls far behind. It and its sources are harmed again while it catches up over slow links."""
    kind, count = draw.choice(["reset", "silent", "one-way", "pause", "kill"]), draw.choice([1, 1, 2])
    yield at_plant(2, kind, cast.plants, BEHIND_S, count)
    yield at_plant(1 + BEHIND_S, "slow", cast.plants, draw.choice([1, 10]))
    due_s = 2 + BEHIND_S
    for _ in range(6):
        due_s += draw.choice([0.2, 0.5, 1, 2.5])
        kind = draw.choice(["kill", "kill", "kill", "pause", "reset", "unindex", "restore", "wipe"])
        harmed = cast.plants if draw.random() < 0.5 else draw.sample(cast.plants, len(cast.plants))
        yield at_plant(due_s, kind, harmed, draw.choice([0.05, 0.5, 2]))


def flood(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """One plant is stalled as every tablet brings a large shift, and others are killed while those spread."""
    yield at_plant(
        STORM_S + draw.uniform(-1, 1), draw.choice(["slow", "slow", "pause", "silent", "kill"]), cast.plants, 15
    )
    for _ in range(4):
        kind = draw.choice(["kill", "kill", "pause", "slow", "reset", "wipe"])
        yield at_plant(
            STORM_S + draw.uniform(0, 18), kind, draw.sample(cast.plants, len(cast.plants)), draw.choice([0.05, 1, 4])
        )


def crowd(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """A plant dies with many patches in flight, and some tablets lose their disks in the same moment."""
    for due_s in range(5, 30, 6):
        yield at_plant(due_s, "kill", draw.sample(cast.plants, len(cast.plants)), draw.choice([0.05, 1, 3]))
        yield from (Fault(due_s, "wipe", (tablet,), 0.05) for tablet in draw.sample(cast.tablets, 4))


def two_disks(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """One plant's ticks reach only a second, whose links are slow. That builds on them, and both lose their disks."""
    for due_s in (4.0, 14.0):
        first, second, *rest = draw.sample(cast.plants, len(cast.plants))
        seconds = draw.choice([0.3, 1, 2.5])
        yield Fault(due_s, "reset", (first,), seconds + 0.3, (*rest, *cast.tablets))
        yield Fault(due_s, "slow", (second,), seconds, tuple(rest))
        yield Fault(due_s + seconds, "reset", (second,), 0.3, (*rest, *cast.tablets))
        yield from (Fault(due_s + seconds, "wipe", (plant,), draw.choice([0.3, 2])) for plant in (first, second))


def at_hubs(cast: Cast, draw: random.Random, first_s: float, last_s: float) -> Iterator[Fault]:
    """Harms a site's hub, and often the plant that takes its place, or cuts just the line between two hubs."""
    due_s = first_s
    while due_s < last_s:
        site, other = draw.sample(cast.sites, 2)
        kind = draw.choice(["kill", "kill", "pause", "pause", "wipe", "restore", "silent", "one-way", "slow"])
        seconds, rest = draw.choice([0.3, 2, 7]), [plant for plant in cast.plants if plant != site[0]]
        far_side = draw.choice([rest, other[:1], site[1:]])
        yield at_plant(due_s, kind, [site[0], *far_side], seconds)
        if draw.random() < 0.5:
            yield at_plant(due_s + draw.uniform(0, 2), draw.choice(["kill", "pause"]), site[1:], seconds)
        due_s += draw.uniform(2, 6)


def sites(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """Hubs are harmed throughout. One site is split off, at times for so long that its releases are refused."""
    yield from at_hubs(cast, draw, 3, 42)
    site = cast.sites[-1]
    far_side = [plant for plant in cast.plants if plant not in site]
    yield at_plant(4, draw.choice(["reset", "silent", "one-way"]), site + far_side, draw.choice([10, 39]), len(site))


def lost_site(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """One site loses power, and a machine stays dead for a while. Later a site is cut off and loses every disk."""
    dead, *others = draw.choice(cast.sites)
    yield Fault(5, "kill", (dead,), 10)
    yield Fault(5, "blackout", tuple(others), 1)
    site, cut_s = draw.choice(cast.sites), draw.choice([0.05, 1, 5])
    yield Fault(20, "silent", tuple(site), cut_s + 1, tuple(plant for plant in cast.plants if plant not in site))
    yield from (Fault(20 + cut_s, "wipe", (plant,), 3) for plant in site)


def peak(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """Every tablet brings a full shift at once. Hubs, other plants and tablets are harmed while those spread."""
    yield from at_hubs(cast, draw, STORM_S + 0.5, STORM_S + 10)
    for _ in range(4):
        kind, name = draw.choice(["kill", "kill", "pause", "wipe"]), draw.choice(cast.plants + cast.tablets[:4])
        yield Fault(STORM_S + draw.uniform(0, 4), kind, (name,), draw.choice([0.05, 1, 4]))


def lost_cause(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """Tablets build on what only one plant has. It is then down for long, and may come back with no disk."""
    yield at_plant(2, "reset", cast.plants, 7.5)
    yield at_plant(9, draw.choice(["kill", "wipe", "wipe"]), cast.plants, 14)
    for tablet in draw.sample(cast.tablets, 3):
        yield Fault(draw.uniform(5, 11), draw.choice(["wipe", "wipe", "kill"]), (tablet,), draw.choice([0.05, 8]))
    yield at_plant(draw.uniform(12, 24), draw.choice(["kill", "wipe", "pause"]), cast.plants[1:], 0.5)


def rollback(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """Every plant goes back to a backup at once. Tablets have fetched what is lost, and have moved on to other parts."""
    due_s, age_s = draw.uniform(4, 8), draw.choice([6, 10])
    yield from (Fault(due_s, "restore", (plant,), age_s) for plant in cast.plants)
    yield from (Fault(due_s + age_s, "wipe", (tablet,), 0.05) for tablet in draw.sample(cast.tablets, 2))


def relays(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """As `peak`, and the plants under each hub, which relay to the rest of their site, are harmed too."""
    yield from peak(cast, draw)
    for site in cast.sites:
        for relay in draw.sample(site[1:4], 2):
            kind = draw.choice(["kill", "pause", "pause", "wipe"])
            yield Fault(STORM_S + draw.uniform(0, 3), kind, (relay,), draw.choice([1, 4]))


def eras(cast: Cast, draw: random.Random) -> Iterator[Fault]:
    """An archive is away for a while. Later one plant loses its floor's file, and two fall far enough behind to leap."""
    first, second, third = ([plant] for plant in cast.plants[:3])
    yield Fault(draw.uniform(4, 20), "unmount", (), draw.choice([1, 4, 8]))
    yield at_plant(draw.uniform(20, 30), "unfloor", first, 0.3)
    yield at_plant(3, draw.choice(["kill", "restore"]), second, BEHIND_S)
    yield at_plant(draw.uniform(40, 43), "wipe", third, 0.3)


THEMES = {
    "eras": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=48,
            plants_a_host=draw.choice([4, 4, 5]),
            tablets_a_host=5,
            orders_a_second=20,
            big_shift=1000,
            notes=200,
            has_archives=True,
        ),
        eras,
        ("kill", "pause", "unindex", "flip", "blackout", *CUTS),
        4,
    ),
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
    "sites": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=46,
            plants_a_host=draw.randint(8, 12),
            sites=draw.choice([2, 3, 3]),
            tablets_a_host=6,
            orders_a_second=40,
            big_shift=3000,
        ),
        sites,
        ("kill", "pause", "reset"),
        12,
    ),
    "lost-site": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=34,
            plants_a_host=draw.choice([8, 10, 12]),
            sites=draw.choice([2, 2, 3]),
            tablets_a_host=4,
            orders_a_second=60,
            big_shift=1000,
        ),
        lost_site,
        ("pause",),
        20,
    ),
    "peak": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=25,
            plants_a_host=8,
            sites=draw.choice([2, 3]),
            tablets_a_host=12,
            orders_a_second=100,
            big_shift=20_000,
            storm_s=STORM_S,
        ),
        peak,
        ("kill", "pause", "reset"),
        10,
    ),
    "relays": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=22,
            plants_a_host=20,
            sites=2,
            tablets_a_host=10,
            orders_a_second=40,
            big_shift=5000,
            busy_parts=12,
            storm_s=STORM_S,
        ),
        relays,
        ("kill", "pause"),
        20,
    ),
    "rollback": Theme(
        lambda shape, draw: replace(
            shape, seconds=24, plants_a_host=draw.randint(2, 4), tablets_a_host=8, orders_a_second=20, big_shift=1000
        ),
        rollback,
        ("slow",),
        20,
    ),
    "lost-cause": Theme(
        lambda shape, draw: replace(
            shape,
            seconds=32,
            plants_a_host=draw.choice([4, 5]),
            tablets_a_host=10,
            orders_a_second=15,
            big_shift=1000,
            busy_parts=10,
            failure_share=0.08,
        ),
        lost_cause,
        ("slow",),
        20,
    ),
}


def theme_faults(host: Host, theme: Theme) -> list[Fault]:
    draw = host.shape.random("theme")
    plants = draw.sample([node.name for node in host.plants], len(host.plants))
    by_id = sorted(plants, key=host.writers.__getitem__)
    sites = [[name for name in by_id if host.nodes[name].member.site == site] for site in range(host.shape.sites)]
    return list(theme.faults(Cast(plants, [node.name for node in host.tablets], sites), draw))
