"""Plants with archives and the least budget."""

import random
import time
from collections.abc import Callable
from pathlib import Path

import twin
from twin import Node

FILLER = random.Random(1)


def naming(archives: list[Path]) -> list[str]:
    return [word for archive in archives for word in ("--archive", str(archive))]


def start(plants: list[Node], archives: list[Path], *options: str) -> None:
    for index, plant in enumerate(plants):
        plant.start(*plants[:index], ready=False, options=["--disk-budget", "32MiB", *naming(archives), *options])
    twin.until(lambda: all(plant.status()["ready"] for plant in plants), "the plants are ready", 120)


def fill(plant: Node, tablet: Node, is_enough: Callable[[], bool]) -> bool:
    for _ in range(400):
        if is_enough():
            return True
        part = f"Q/{FILLER.getrandbits(40)}"
        tablet.record({"kind": "note", "part": part, "text": FILLER.randbytes(500).hex()} for _ in range(1000))
        tablet.sync(plant)
        time.sleep(0.2)
    return False


def dropped(plants: list[Node]) -> int:
    return min(plant.status()["archive"].get("floor_era") or 0 for plant in plants)
