"""Times real plants on an archive that the example `aged_archive` has made. `benchmark/archive` runs both."""

import json
import os
import random
import shutil
import sys
import time
import urllib.parse
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

import twin
from buckets import Buckets
from costs import memory_mib
from twin import Node

Input = TypeVar("Input")
ROUND_TRIP_S = 0.030
LOT_PARTS, PART_NUMBERS, GAUGES = 100, 200, 50
aged = Path(sys.argv[1])
lots = int(aged.name.split("-")[0])


def part(number: int) -> str:
    lot, index = divmod(number, LOT_PARTS)
    return f"PN-{lot % PART_NUMBERS:03}/SN-{lot // PART_NUMBERS * LOT_PARTS + index:08}"


def get(node: Node, path: str, **query: str) -> bytes:
    return node.call("GET", f"{path}?{urllib.parse.urlencode(query)}")


def listed(node: Node, **query: str) -> list[str]:
    parts = []
    while True:
        page = json.loads(get(node, "parts", **query))
        parts += [row["part"] for row in page["parts"]]
        if not page["next"]:
            return parts
        query["after"] = page["next"]


def timed(what: str, work: Callable[[Input], object], inputs: Iterable[Input]) -> None:
    """`work` says whether its answer was right."""
    times, ranges = [], 0
    for each in inputs:
        began, before = time.monotonic(), buckets.ranges.total()
        twin.need(work(each), f"{what}: a wrong answer for {each}")
        times.append(1000 * (time.monotonic() - began))
        ranges += buckets.ranges.total() - before
    times.sort()
    figures = (len(times), times[len(times) // 2], times[len(times) * 99 // 100], ranges / len(times))
    print("{:<44}{:>6}{:>11.0f}{:>9.0f}{:>13.1f}".format(what, *figures), flush=True)


def start(node: Node, *more: str) -> Node:
    node.launch(*(other for other in plants if other is not node), options=[*options, *more], env=buckets.env)
    twin.until(lambda: node.status()["ready"], "a plant is ready", 120)
    return node


def stopped(plant: Node, count: int, lost: str) -> Iterable[Node]:
    """Kills a plant so many times, and each time removes some of its store."""
    for _ in range(count):
        plant.kill()
        for file in (plant.data / "store").glob(lost):
            file.unlink()
        yield plant


def quiet() -> None:
    before = -1
    while before != (before := buckets.ranges.total()):
        time.sleep(1.5)


def cold(*inputs: Input) -> Iterable[Input]:
    """Empties the plant's caches before each."""
    for each, node in zip(inputs, stopped(plant, len(inputs), "cache.*"), strict=True):
        start(node)
        quiet()
        yield each


def old_parts(count: int) -> Iterable[str]:
    """So few between restarts that a small archive does not end up in the cache."""
    at_once = min(count, lots)
    for _ in cold(*range(count // at_once)):
        yield from map(part, rng.sample(range(lots * LOT_PARTS), at_once))


def lists(count: int) -> Iterable[Node]:
    for tablet in cold(*(fleet.tablet() for _ in range(count))):
        tablet.follow(*map(part, rng.sample(range(lots * LOT_PARTS), 400)))
        yield tablet


def new_shifts() -> Iterable[Node]:
    for tablet in cold(fleet.tablet()):
        for first in range(0, 1_000_000, 50_000):
            names = (
                f"PN-{n % PART_NUMBERS:03}/SN-{6_000_000 + n // PART_NUMBERS:08}" for n in range(first, first + 50_000)
            )
            tablet.record(twin.measure(name, "C1", "10") for name in names)
            yield tablet


def recall(gauge: str) -> bool:
    plant.order({"kind": "recall", "gauge": gauge, "text": "out of calibration"})
    is_applied = lambda node: [it["applied"] for it in json.loads(get(node, "recalls"))["recalls"]] == [True]  # noqa: E731
    twin.until(lambda: all(map(is_applied, plants)), "the recall is applied", 1800)
    return True


with twin.fleet() as fleet:
    rng, buckets = random.Random(1), Buckets(fleet.root)
    shutil.copytree(aged / "fleet", fleet.root / "fleet", dirs_exist_ok=True)
    shutil.copytree(aged / "archive/eras", fleet.root / "archive/eras")
    shutil.copytree(aged / "archive/objects", fleet.root / "archive/objects", copy_function=os.symlink)
    buckets.round_trip_s["archive"] = ROUND_TRIP_S
    options = ["--archive", "s3://archive", "--min-archives", "1"]
    plants = plant, second = [fleet.enrol("plant") for _ in range(2)]
    print(f"{'':<44}{'times':>6}{'median ms':>11}{'p99 ms':>9}{'ranges each':>13}")

    timed("A fleet's first plant is rebuilt", lambda node: start(node, "--start-alone"), [plant])
    plant.found(force=True)
    start(second)
    quiet()
    timed("A wiped plant is ready", start, stopped(second, 3, "*"))
    quiet()
    timed("A crashed plant is ready", start, stopped(plant, 5, "nothing"))
    timed("An old part is read", lambda it: plant.reading(it)["part"] == it, old_parts(200))
    timed("An old part is exported", lambda it: get(plant, "export", part=it), old_parts(200))
    timed("A list of 400 scattered old parts", lambda tablet: tablet.sync(plant)["received"] >= 400 * 22, lists(5))
    hold = {"kind": "hold", "ref": "H-2", "text": "wait"}
    timed("The busy part is read", lambda it: plant.reading(it)["part"] == it, cold("busy"))
    timed("The busy part is read again", lambda it: plant.reading(it)["part"] == it, ["busy"])
    timed("The busy part is held", lambda it: plant.order(hold | {"part": it})["verdict"] == "accepted", cold("busy"))
    timed("The busy part is exported", lambda it: get(plant, "export", part=it), cold("busy"))
    measured = LOT_PARTS * len(range(7, lots, GAUGES))
    timed(f"A gauge's {measured:,} parts are listed", lambda it: len(listed(plant, gauge=it)) > measured, cold("G-7"))
    timed("That gauge's recall is applied at both plants", recall, cold("G-7"))
    twin.need(
        not set(listed(plant, gauge="G-7", status="released")) & set(map(part, range(700, 800))), "a void is lacking"
    )
    revise = lambda it: plant.order(twin.plan(it) | {"revision": "B"})["verdict"] == "accepted"  # noqa: E731
    timed("An old part is ordered on", revise, old_parts(200))
    timed("The first page of nonconforming parts", lambda it: get(plant, "parts", status=it), cold("nonconforming"))
    timed("A shift of 50,000 new serial numbers", lambda tablet: tablet.sync(plant)["sent"] == 50_000, new_shifts())
    print(f"The plant then has {memory_mib(plant):.0f} MiB of memory.")
