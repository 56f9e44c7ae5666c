#!/usr/bin/env python3
"""Times files of orders at a plant on two cores, with two mates, while another client sends a hold every 20 ms.

    orders.py PROGRAM FOLDER [SHAPE ...]

The first run prepares the reference fleet's kind of history in FOLDER. Each run starts from a copy, and needs five cores.
"""

import argparse
import collections
import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

PARTS = 200_000
Step = dict[str, Any]
Orders = Iterator[list[Step]]
rng = random.Random()


def old_part(serial: int) -> str:
    """It has a plan of 125 characteristics, 95 patches, five orders and an open flag."""
    return f"PN-{48_200 + serial // 400 % 50}/SN-{serial:07}"


@functools.cache
def unused_parts() -> Iterator[str]:
    return map(old_part, itertools.cycle(rng.sample(range(PARTS), PARTS)))


@functools.cache
def plan(size: int, number: int) -> list[dict[str, str]]:
    limits = ((line, 10 + number + line / 8) for line in range(1, size + 1))
    return [
        {"characteristic": f"C{line}", "nominal": f"{it:.4f}", "lower": f"{it - 0.05:.4f}", "upper": f"{it + 0.05:.4f}"}
        | {"unit": "mm", "requirement": f"Diameter {it:.2f} +/- 0.05, sheet {line // 40 + 1}"}
        for line, it in limits
    ]


def step(kind: str, part: str, **fields: object) -> Step:
    return {"kind": kind, "part": part, **fields}


def hold(part: str, name: str) -> Step:
    return step("hold", part, ref=name, text="material certificate under review")


def dispose(part: str) -> Step:
    return step("dispose", part, finding="NC-1", verdict="use-as-is")


def mixed() -> Orders:
    """The reference workload's kinds and ranking of parts. The second order of each pair comes 1,000 lines after the first."""
    ranking, later = rng.sample(range(PARTS), PARTS), collections.deque[Step]()
    for number, serial in enumerate(rng.choices(ranking, [rank**-0.8 for rank in range(1, PARTS + 1)], k=50_000)):
        part, assembly = old_part(serial), f"ASM-7100/SN-{rng.randrange(PARTS // 20):07}"
        pairs = [
            (hold(part, f"H-{number}"), step("lift", part, hold=f"H-{number}")),
            (dispose(part), step("release", part)),
            (step("install", part, assembly=assembly), step("remove", part, assembly=assembly)),
            (step("revise", part, revision="B", characteristics=plan(125, serial // 400 % 50)), step("release", part)),
            (step("void", part, gauge=f"G-{rng.randint(1, 8)}", text="out of calibration"), step("release", part)),
        ]
        first, second = rng.choices(pairs, [45, 30, 15, 5, 5])[0]
        later.append(second)
        yield from [[first], [later.popleft()]] if len(later) > 500 else [[first]]
    yield from ([it] for it in later)


def holds() -> Orders:
    """Each on another old part."""
    return ([hold(part, "H-lot")] for part in itertools.islice(unused_parts(), 100_000))


def steps() -> Orders:
    """An old part's disposition, hold, lift and release in one order."""
    for part in itertools.islice(unused_parts(), 20_000):
        yield [dispose(part), hold(part, "H-mrb"), step("lift", part, hold="H-mrb"), step("release", part)]


def plans() -> Orders:
    """New parts, each with one of 20 plans of 400 characteristics."""
    for number in range(5_000):
        yield [step("revise", f"NEW-{number}", revision="A", characteristics=plan(400, number % 20))]


def assemblies() -> Orders:
    """Ten old parts make a unit and ten units a module. Each is built and released by an order of its own."""

    def build(name: str, parts: list[str]) -> list[Step]:
        installs = [step("install", part, assembly=name) for part in parts]
        return [step("revise", name, revision="A", characteristics=[]), *installs, step("release", name)]

    for module in range(200):
        units = [f"UNIT-{module}-{unit}" for unit in range(10)]
        for unit in units:
            parts = list(itertools.islice(unused_parts(), 10))
            yield from ([dispose(part), step("release", part)] for part in parts)
            yield build(unit, parts)
        yield build(f"MODULE-{module}", units)


def airframe() -> Orders:
    """One assembly gets 20,000 parts, each by an order of its own."""
    return ([step("install", part, assembly="AIRFRAME")] for part in itertools.islice(unused_parts(), 20_000))


def deep() -> Orders:
    """One part is held, lifted and released again and again."""
    yield [step("revise", "DEEP", revision="A", characteristics=[])]
    for number in range(7_000):
        yield from (
            [it]
            for it in [hold("DEEP", f"H-{number}"), step("lift", "DEEP", hold=f"H-{number}"), step("release", "DEEP")]
        )


SHAPES: dict[str, Callable[[], Orders]] = {
    it.__name__: it for it in [mixed, holds, steps, plans, assemblies, airframe, deep]
}


def call(data: Path, target: str, body: object) -> None:
    api, token = json.loads((data / "node.json").read_text())["api"], (data / "api-token").read_text().strip()
    request = urllib.request.Request(
        f"http://{api}{target}", json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}
    )
    urllib.request.urlopen(request).close()


def probe(plant: Path, mate: Path, stop: threading.Event, waits_s: list[float]) -> None:
    """Notes how long each hold takes until a mate shows it."""
    while not stop.wait(0.02):
        part, began = f"PROBE-{time.time_ns()}", time.monotonic()
        call(plant, "/v1/orders", {"key": part, "by": "line", "steps": [hold(part, "H")]})
        call(mate, "/v1/reading", {"part": part, "wait_ms": 30_000})
        waits_s.append(time.monotonic() - began)


@contextlib.contextmanager
def plants(program: str, prepared: Path, folder: Path) -> Iterator[tuple[list[Path], int]]:
    """Gives the plants' folders, and the first one's process id."""
    cores, peers, running = sorted(os.sched_getaffinity(0)), list[str](), list[subprocess.Popen[bytes]]()
    os.sched_setaffinity(0, cores[2:])
    folders = [folder / f"plant-0{number}" for number in range(3)]
    try:
        for data, own_cores in zip(folders, [cores[:2], cores[2:], cores[2:]], strict=True):
            shutil.copytree(prepared / data.name, data)
            serve = [
                program,
                "serve",
                "--data",
                str(data),
                "--listen",
                "127.0.0.1:0",
                "--api",
                "127.0.0.1:0",
                "--log",
                "error",
            ]
            running.append(
                subprocess.Popen(
                    ["taskset", "-c", ",".join(map(str, own_cores)), *serve, *(peers or ["--start-alone"])]
                )
            )
            subprocess.run([program, "status", "--data", data, "--wait", "60"], check=True, capture_output=True)
            if not peers:
                subprocess.run([program, "found", "--data", data, "--force"], check=True, capture_output=True)
            peers += ["--peer", json.loads((data / "node.json").read_text())["listen"]]
        yield folders, running[0].pid
    finally:
        for plant in running:
            plant.kill()
            plant.wait()


def processor_s(pid: int) -> float:
    """Without the catalogue's thread, which takes only time that is to spare."""
    tasks = [it / "stat" for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text() == "catalogue\n"]
    ticks = [sum(map(int, it.read_text().split()[13:15])) for it in [Path(f"/proc/{pid}/stat"), *tasks]]
    return (ticks[0] - sum(ticks[1:])) / os.sysconf("SC_CLK_TCK")


def submit(program: str, folders: list[Path], pid: int, file: Path) -> str:
    stop, waits_s = threading.Event(), list[float]()
    prober = threading.Thread(target=probe, args=(folders[0], folders[1], stop, waits_s))
    prober.start()
    began, began_s = time.monotonic(), processor_s(pid)
    ran = subprocess.run([program, "order", "--data", folders[0], file], check=False, capture_output=True, text=True)
    taken_s, used_s = time.monotonic() - began, processor_s(pid) - began_s
    stop.set()
    prober.join()
    assert ran.returncode in (0, 3), ran.stdout[-1000:] + ran.stderr
    return f"{taken_s:.2f} s, {used_s:.2f} s of processor, longest hold {max(waits_s) * 1000:.0f} ms: {ran.stdout.splitlines()[-1]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES), help=", ".join(SHAPES))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--again", action="store_true", help="also time sending each file a second time")
    parser.add_argument("--beside", default="true", help="a command to run with each file, with $PLANT and $SHAPE set")
    args = parser.parse_args()
    if not args.folder.exists():
        shape = f"--plants 3 --tablets 0 --parts {PARTS} --order-rate 1 --duration-s 1 --thorough-plants 0"
        subprocess.run(
            [args.program, "fleet", "--prepared", args.folder, *shape.split()], check=True, capture_output=True
        )
    rng.seed(args.seed)
    with tempfile.TemporaryDirectory() as folder, plants(args.program, args.folder, Path(folder)) as (folders, pid):
        for name in args.shapes:
            file = Path(folder, f"{name}.jsonl")
            with file.open("w") as lines:
                for number, order in enumerate(SHAPES[name]()):
                    print(json.dumps({"key": f"{name}-{number}", "by": "erp", "steps": order}), file=lines)
            beside = subprocess.Popen(args.beside, shell=True, env=os.environ | {"PLANT": str(pid), "SHAPE": name})
            for label in [name, f"{name} again"][: 1 + args.again]:
                print(f"{label}: {submit(args.program, folders, pid, file)}", flush=True)
            beside.terminate()
            beside.wait()
            file.unlink()


main()
