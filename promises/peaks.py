"""Rounds for large fleets and heavy loads: backlogs, storms of shifts, crowds, and the plants that relay for a site."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import clients
from nemesis import CUTS, Nemesis
from net import both_ways
from nodes import Node, within
from parts import BACKLOG_TICKS

BEHIND_S, BEHIND_S_MAX = 32, 120
NOTE_BYTES = 1_000


def backlog(nemesis: Nemesis) -> None:
    """A plant or its site falls far behind. It and its sources are harmed while it catches up, perhaps over narrow lines."""
    fleet, rng = nemesis.fleet, nemesis.rng
    plant, kind = rng.choice(fleet.plants), rng.choice([*CUTS, *CUTS, "pause", "down"])
    for it in fleet.plants:
        nemesis.copy(it)
    side, first = [plant], len(fleet.events)
    if kind in CUTS:
        site = [it for it in fleet.plants if it.site == plant.site]
        # Unless the others are a majority, their clients wait for releases, and give too few orders.
        side = nemesis.split(rng.choice([side, site if 2 * len(site) < len(fleet.plants) else side]), kind)
    else:
        nemesis.hit(plant, kind)

    def missed_ticks() -> int:
        orders = (it for it in fleet.events[first:] if it["is"] == "order" and it["answer"] and not it["retry"])
        return len({it["answer"]["tick"] for it in orders if it["node"] not in [plant.name for plant in side]})

    time.sleep(BEHIND_S)
    within(BEHIND_S_MAX - BEHIND_S, lambda: missed_ticks() > 1.2 * BACKLOG_TICKS, 2)
    fleet.events.append({"is": "backlog", "ticks": missed_ticks()})
    nemesis.heal()
    if rng.random() < 0.5:
        nemesis.hit(plant, "narrow")
    losses = ["restore", "wipe"]
    for _ in range(6):
        time.sleep(rng.choice([0.2, 0.5, 1, 2.5]))
        kind = rng.choice(["kill", "kill", "kill", "pause", "reset", "unindex", *losses])
        losses = [it for it in losses if it != kind]
        nemesis.hit(rng.choice([plant, rng.choice(fleet.plants)]), kind)


def two_disks(nemesis: Nemesis) -> None:
    """One plant's ticks reach only a second, whose lines are narrow. That builds on them, and both lose their disks."""
    fleet, rng = nemesis.fleet, nemesis.rng
    first, second = rng.sample(fleet.plants, 2)
    rest = [node for node in fleet.nodes if node not in (first, second)]
    nemesis.narrow(second, rest)
    late = both_ways({(second.name, it.name) for it in rest})
    nemesis.sever({(first.name, it.name) for it in rest}, "reset", dict.fromkeys(late, rng.choice([0.04, 0.4])))
    time.sleep(rng.choice([0.3, 1, 2.5]))
    nemesis.split([first, second], "reset")
    for plant in (first, second):
        nemesis.lose_disk(plant, 0, stays_down=True)
    time.sleep(rng.choice([0.3, 2]))


def sites(nemesis: Nemesis) -> list[list[Node]]:
    """The plants of each site by their writer ids, which is the order in which they become its hub and its relays."""
    plants = sorted(nemesis.fleet.plants, key=lambda plant: plant.writer)
    return [[plant for plant in plants if plant.site == site] for site in range(nemesis.fleet.theme.sites)]


def at_hubs(nemesis: Nemesis) -> None:
    """Harms a site's hub, and often the plant that takes its place, or cuts just the line between two hubs."""
    rng, losses = nemesis.rng, ["wipe", "restore"]
    for site in sites(nemesis):
        nemesis.copy(site[0])
    for _ in range(3):
        (hub, *mates), (other_hub, *_) = rng.sample(sites(nemesis), 2)
        kind = rng.choice(["kill", "down", "pause", "pause", "silent", "one-way", "narrow", *losses])
        losses = [] if kind in losses else losses
        nemesis.hit(hub, kind, rng.choice([None, [other_hub], mates]))
        if rng.random() < 0.5:
            time.sleep(rng.uniform(0, 2))
            nemesis.hit(mates[0], rng.choice(["kill", "down", "pause"]))
        time.sleep(rng.choice([0.3, 2, 7]))
        nemesis.heal()


def split_off_a_site(nemesis: Nemesis) -> None:
    """At times for so long that its releases are refused. The other sites' hubs are killed meanwhile."""
    rng, (site, *others) = nemesis.rng, nemesis.rng.sample(sites(nemesis), nemesis.fleet.theme.sites)
    nemesis.split(site)
    for _ in range(rng.choice([2, 8])):
        time.sleep(4.9)
        nemesis.hit(rng.choice(others)[0], "kill")


@contextmanager
def returning(nemesis: Nemesis, tablets: list[Node], patches: int, notes: int = 0) -> Iterator[None]:
    """Each tablet brings a shift within one second, which begins with the block. The fleet is healed after the block."""
    fleet, rng = nemesis.fleet, nemesis.rng
    nemesis.count += 1

    def work(tablet: Node) -> None:
        own, name = random.Random(rng.random()), f"storm.{nemesis.count}.{tablet.name}"
        texts = [{"kind": "note", "part": f"{name}/0", "text": own.randbytes(NOTE_BYTES).hex()} for _ in range(notes)]
        clients.record(fleet, tablet, own, name, patches, texts, is_plain=True)

    def deliver(tablet: Node) -> None:
        time.sleep(rng.random())
        any(tablet.sync(rng.choice(fleet.plants), 20, "aimed")["code"] == 200 for _ in range(3))

    fleet.holding_back.set()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, tablets))
    with ThreadPoolExecutor(len(tablets)) as pool:
        syncs = pool.map(deliver, tablets)
        fleet.holding_back.clear()
        yield
        nemesis.heal()
        list(syncs)


def harm_some(nemesis: Nemesis, nodes: list[Node], kinds: list[str], count: int, seconds: float) -> None:
    """At most one of them loses its disk."""
    for _ in range(count):
        time.sleep(nemesis.rng.uniform(0, 2 * seconds / count))
        nemesis.hit(nemesis.rng.choice(nodes), kind := nemesis.rng.choice(kinds))
        kinds = [it for it in kinds if it != kind or kind != "wipe"]


def peak(nemesis: Nemesis) -> None:
    """Every tablet brings a full shift at once. Hubs, their relays, other plants and tablets are harmed while those spread."""
    fleet = nemesis.fleet
    with returning(nemesis, fleet.tablets, fleet.theme.shift_patches):
        relays = [plant for site in sites(nemesis) for plant in site[:4]]
        harm_some(nemesis, relays + fleet.plants + fleet.tablets[:4], ["kill", "kill", "pause", "wipe"], 6, 3)
        at_hubs(nemesis)


def flood(nemesis: Nemesis) -> None:
    """One plant is stalled as a crowd brings shifts of long notes, and others are harmed while those spread."""
    fleet, rng = nemesis.fleet, nemesis.rng
    with returning(nemesis, fleet.crowd, fleet.theme.shift_patches, notes=30):
        nemesis.hit(rng.choice(fleet.plants), rng.choice(["narrow", "narrow", "pause", "silent", "down"]))
        harm_some(nemesis, fleet.plants, ["kill", "kill", "pause", "reset", "wipe"], 4, 15)


def crowd(nemesis: Nemesis) -> None:
    """A plant dies with many single patches in flight, and some connected tablets lose their disks in the same moment."""
    fleet, rng = nemesis.fleet, nemesis.rng
    with returning(nemesis, rng.sample(fleet.crowd, 12), fleet.theme.shift_patches):
        for _ in range(3):
            nemesis.hit(rng.choice(fleet.plants), "down")
            for tablet in rng.sample(fleet.crowd, 4):
                nemesis.lose_disk(tablet, 0)
            time.sleep(rng.choice([0.05, 1, 3]))
            nemesis.heal()
            time.sleep(3)
