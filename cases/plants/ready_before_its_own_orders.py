"""A wiped plant fetches every order that it acknowledged with two copies before it answers.

Four plants, and 1,100 tablets that have each delivered one patch. Plant 0 then takes some large orders, and last a hold on a
released part, all with copies of 2 or more. It loses its store, and catches up over lines of 1 MB/s. One second into that,
the lines stall for 3 s, which ends no link. The script reads the part until plant 0 first answers.

The plants are enrolled until each has an id above those of 1,000 tablets. Among 6,000 tablets, five plants of six have one.

Right: 503 for as long as it takes, and then a reading with the hold.
With CONTROL=1 the lines never stall.
"""

# expect: fail

import contextlib
import json
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import twin
from entries import hold, release, revise
from network import Relay
from nodes import status_of, wipe
from outcome import given, verdict, within

TABLETS, WORKERS = 1_100, 8


class Line(Relay):
    """A relay whose bytes can be held back for a while."""

    passing = threading.Event()
    passing.set()

    def pump(self, source, sink, way):
        rate = self.rate[way]
        with contextlib.suppress(OSError):
            while data := source.recv(32_768):
                time.sleep(len(data) / rate if rate else 0)
                self.passing.wait()
                sink.sendall(data)
        self.drop((source, sink))


def enrol(fleet, role, name):
    """Gives the new writer's id."""
    done = twin.cli(
        "enrol", fleet.root / "fleet", "--role", role, "--name", name, "--data", fleet.root / name, "--json"
    )
    return json.loads(done.stdout)["id"]


def deliver(fleet, node, names, plant):
    """Runs each of these tablets in turn, on one node's ports."""
    for name in names:
        node.data = fleet.root / name
        node.start()
        node.record([twin.measure(f"SN-{name}", "C1", "10.0")])
        node.sync(plant)
        node.kill()
        shutil.rmtree(node.data)


def bulk(plant, mark, megabytes):
    for number in range(megabytes * 5):
        steps = [hold(f"{mark}-{number}-{n}") | {"text": os.urandom(10_000).hex()} for n in range(20)]
        given(plant.order(*steps)["copies"] >= 2, "an order had one copy")


with twin.fleet() as fleet, ThreadPoolExecutor(WORKERS) as pool:
    names = [f"tablet-{number}" for number in range(TABLETS)]
    threshold = sorted(pool.map(lambda name: enrol(fleet, "tablet", name), names))[1_000]
    tried = (f"plant-{number}" for number in range(10_000))
    plants = [
        twin.Node(fleet.root / next(it for it in tried if enrol(fleet, "plant", it) > threshold)) for _ in range(4)
    ]
    runners = [twin.Node(fleet.root) for _ in range(WORKERS)]
    fleet.nodes += plants + runners
    (plant, *others), lines = plants, [Line(it.address) for it in plants]

    def start(node):
        own = lines[plants.index(node)]
        node.start(*(it for it in lines if it is not own), options=["--advertise", own.address], ready=False)

    for node in plants:
        start(node)
    twin.until(
        lambda: all(it.status()["ready"] and len(it.status()["keepers"]) == 3 for it in plants), "the plants are ready"
    )
    given(plant.order(revise("P"), release("P"))["verdict"] == "accepted", "the part was not released")
    bulk(plant, "early", 3)
    list(pool.map(lambda n: deliver(fleet, runners[n], names[n::WORKERS], others[0]), range(WORKERS)))
    twin.converge(plants)
    bulk(plant, "late", 5)
    copies = plant.order(hold("P"))["copies"]
    given(copies >= 2, "the hold had one copy")
    twin.converge(plants)

    wipe(plant)
    for line in lines:
        line.rate = {"up": 1_000_000, "down": 1_000_000}
    start(plant)
    began = time.monotonic()
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        Line.passing.clear()
        time.sleep(3)
        Line.passing.set()

    seen = []
    within(90, lambda: seen.append(status_of(plant, "P")) or seen[-1] != "catching-up", every=0.02)
    first, answered = seen[-1], time.monotonic() - began
    given(first != "catching-up", "the plant has not caught up in 90 s")
    lasted = within(60, lambda: status_of(plant, "P") == "escape")
    told = f"after a hold with copies {copies}, the wiped plant's first reading, at {answered:.1f} s, was {first}"
    verdict(first == "escape", told + ("" if first == "escape" else f"; it had the hold {lasted} s later"))
