"""Clients that ask at the worst moment: as a plant starts, as a shift shows, and against each other."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import clients
from calls import order
from nodes import Fleet, Node
from parts import BUSY, PATIENCE_S, SHARED, SHOP, revise

WATCH_MS = 4_000
WRITES = ("sync", "patches", "orders")


def greeter(fleet: Fleet, plant: Node, rng: random.Random) -> None:
    """Asks a plant that has just started until it answers, so that its very first answers are on record."""
    greeted, pause = plant.boot, 0.003
    while not fleet.stopping.wait(pause):
        if (boot := plant.boot) == greeted:
            pause = 0.01
        elif plant.read(BUSY[0])["code"] in (0, 503):
            pause = min(0.1, pause * 1.2)
        else:
            greeted = boot
            own = (it for it in fleet.events[-20_000:] if it["is"] == "order" and it["node"] == plant.name)
            last = [it for it in own if it["answer"] and it["key"].startswith(plant.name)][-3:]
            for part in [*(it["steps"][0]["part"] for it in last), *BUSY, *rng.sample(SHARED, 20)]:
                plant.read(part)
            for call in last:
                order(plant, call["key"], call["steps"], retry=True)


def shift_watcher(fleet: Fleet, rng: random.Random) -> None:
    """Wakes when one end of the latest large shift shows at a plant, and at once reads the other and tries to release both."""
    keys, watched = (f"watcher-{fleet.mark}{rng.getrandbits(32):x}-{n}" for n in itertools.count()), None
    while not fleet.stopping.wait(0.02):
        if fleet.shifts and fleet.shifts[-1] is not watched:
            plant, watched = rng.choice(fleet.plants), fleet.shifts[-1]
            shift, _, last = watched[-1].rpartition("/")
            # The very ends are for `clients.probe`, to which an order would look like a part of the shift.
            ends = rng.sample([f"{shift}/1", f"{shift}/{int(last) - 1}"], 2)
            if plant.read(ends[0], wait_ms=WATCH_MS)["code"] == 200:
                plant.read(ends[1])
                for part in ends:
                    order(plant, next(keys), [revise(part, "A"), {"kind": "release", "part": part}], seconds=2)


def contender(fleet: Fleet, rng: random.Random) -> None:
    """Has two plants revise a part at once, each only if it is still as it was read. Or sends one order twice at once."""
    with ThreadPoolExecutor(2) as pool:
        for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.3), itertools.count()):
            if (read := rng.choice(fleet.plants).read(part := rng.choice(SHOP)))["code"] == 200:
                steps, is_twice = [revise(part, "B") | {"expect": read["basis"]}], rng.random() < 0.4
                keys = [f"contender-{fleet.mark}{n}-{0 if is_twice else k}" for k in range(2)]
                send = partial(order, steps=steps, retry=is_twice, seconds=2)
                list(pool.map(send, rng.choices(fleet.plants, k=2), keys))


def patient_caller(fleet: Fleet, rng: random.Random) -> None:
    """Reads and writes, and waits longer than any fault lasts, and than any wait that the manual allows."""
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.1), itertools.count()):
        plant, tablet, part = rng.choice(fleet.plants), rng.choice(fleet.tablets), rng.choice(SHOP)
        paths = [f"{view}?part={part}" for view in ("reading", "trail", "export")] + [f"reading?part={part}&deep=true"]
        name = f"waiting.{fleet.mark}{n}"
        match path := rng.choice([*paths, "status", "frontier", "parts?prefix=SHOP", "changes", *WRITES * 3]):
            case "sync":
                stamp = tablet.sync(plant, PATIENCE_S)
            case "patches":
                stamp = clients.record(fleet, tablet, rng, name, 3, is_plain=True, is_keyed=False, seconds=PATIENCE_S)
            case "orders":
                hold = {"kind": "hold", "part": f"WAITING/{name}", "ref": name, "text": "wait"}
                stamp = order(plant, name, [hold], seconds=PATIENCE_S)
            case _:
                stamp = rng.choice([plant, tablet]).call("GET", path, seconds=PATIENCE_S)[0]
        fleet.events.append({it: stamp[it] for it in ("node", "t0", "t1", "code")} | {"is": "patient", "path": path})
