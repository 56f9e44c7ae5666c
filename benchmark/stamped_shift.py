"""Prints what stamps cost a plant, with real processes.

    TWINLAW=target/release/twinlaw PYTHONPATH=cases python3 benchmark/stamped_shift.py [SHIFTS]

Two fleets of two plants take shifts of 400 parts and 50,000 values in turns. In one, each part needs a stamp and has it.
The figures are medians of the plants' CPU time, from a tablet's sync until they are idle again, and the same for the releases.
"""

import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import twin
from nodes import mesh, pid

PARTS, VALUES, SETTLE_S = 400, 125, 1.5
NOMINALS = {f"C{number + 1}": 10 + number * 0.7919 for number in range(VALUES)}
PLAN = [
    {"characteristic": name, "lower": f"{it - 0.1:.4f}", "upper": f"{it + 0.1:.4f}"} for name, it in NOMINALS.items()
]
NEEDS = {"release": ["inspector"], "dispose": ["mrb"], "revise": ["engineer"]}


def cpu_ms(plant: twin.Node) -> float:
    """By the clock that Linux keeps for each process."""
    return time.clock_gettime(~pid(plant) << 3 | 2) * 1000


def values(parts: list[str]) -> list[twin.Json]:
    rng, at, patches = random.Random(parts[0]), datetime.now(UTC) - timedelta(hours=8), []
    for part in parts:
        for name, nominal in NOMINALS.items():
            at += timedelta(milliseconds=rng.randrange(200, 900))
            rest = {"unit": "mm", "gauge": f"G-{rng.randrange(8)}", "by": "insp-20417"}
            rest["at"] = at.isoformat(timespec="milliseconds")
            patches.append(twin.measure(part, name, f"{rng.gauss(nominal, 0.01):.4f}") | rest)
    return patches


class Shop:
    def __init__(self, fleet: twin.Fleet, is_stamped: bool) -> None:
        self.root, self.is_stamped, self.plants = fleet.root, is_stamped, mesh(fleet, 2)
        self.figures: dict[str, list[float]] = defaultdict(list)
        data = ("--data", self.plants[0].data)
        twin.cli("schema", self.root / "fleet", 6, *data)
        self.tablet = fleet.tablet()
        (self.root / "passphrase").write_text("correct horse")
        self.unlock = ("--passphrase-file", self.root / "passphrase")
        for name, issuer in (("registrar", "fleet"), ("inspector", "registrar")):
            twin.cli("badge", self.root / name, *self.unlock)
            warrant = ("--person", name, "--role", name, "--until", "2100-01-01", *self.unlock)
            twin.cli("grant", *data, self.root / name, f"--{issuer}", self.root / issuer, *warrant)

    def measure(self, what: str, work: Callable[[], object]) -> None:
        before = [cpu_ms(plant) for plant in self.plants]
        work()
        time.sleep(SETTLE_S)
        for which, plant, start in zip(("its plant", "another plant"), self.plants, before, strict=True):
            self.figures[f"{what}, ms at {which}"].append(cpu_ms(plant) - start)

    def shift(self, number: int) -> None:
        parts, plant = [f"PN-48213/SN-{number * PARTS + it:07}" for it in range(PARTS)], self.plants[0]
        revise = {"kind": "revise", "revision": "A", "characteristics": PLAN} | (
            {"needs": NEEDS} if self.is_stamped else {}
        )
        for start in range(0, PARTS, 50):
            plant.order(*(revise | {"part": part} for part in parts[start : start + 50]))
        self.tablet.follow(*parts)
        self.tablet.sync(plant)
        self.tablet.record(values(parts))
        if self.is_stamped:
            badge = ("--badge", self.root / "inspector", "--role", "inspector", *self.unlock)
            twin.cli("stamp", "--data", self.tablet.data, *badge, *parts)
        time.sleep(SETTLE_S)
        self.measure("shift", lambda: self.figures["shift, bytes sent"].append(self.tablet.sync(plant)["bytes_sent"]))
        self.measure("400 releases", lambda: self.release(parts))

    def release(self, parts: list[str]) -> None:
        with ThreadPoolExecutor(16) as threads:
            answers = threads.map(lambda part: self.plants[0].order({"kind": "release", "part": part}), parts)
        assert all(answer["verdict"] == "accepted" for answer in answers)


def spread(figures: list[float]) -> str:
    return f"{statistics.median(figures):.1f} ({min(figures):.0f} to {max(figures):.0f})"


def main() -> None:
    with twin.fleet() as one, twin.fleet() as other:
        plain, stamped = Shop(one, False), Shop(other, True)
        for number in range(int(sys.argv[1]) if sys.argv[1:] else 9):
            plain.shift(number)
            stamped.shift(number)
    for name, figures in plain.figures.items():
        more = statistics.median(stamped.figures[name]) / statistics.median(figures) - 1
        print(f"{name}: {spread(figures)} plain, {spread(stamped.figures[name])} stamped, {more:+.0%}")


main()
