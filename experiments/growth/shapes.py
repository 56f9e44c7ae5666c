#!/usr/bin/env python3
"""shapes.py BINARY RUNS [SHAPE]...  Runs `twinlaw fleet` on each shape, at two sizes ten times apart.

It prints a row for each size. A cell is the median of the runs and the worst. A wrong answer stops it.
"""
import json
import statistics
import subprocess
import sys

COMMON = "--plants 2 --duration-s 10 --order-rate 100"
# A shape's flags at n, which is 1 or 10. There are enough parts that a tablet swaps its list for one it never held.
SHAPES = {
    "scattered": lambda n: f"--one-patch-a-part --tablets 2 --patches {5000 * n} --parts {20000 * n}",
    "notes": lambda n: f"--tablets 4 --patches 500 --note-bytes 4000 --notes {40 * n} --photos {5 * n}",
    "assembly": lambda n: f"--patches 250 --tablets {30 * n} --assembly-tablets {30 * n}",
    "list": lambda n: f"--tablets 2 --patches 500 --worklist-parts {2000 * n} --parts {8000 * n}",
}
# A column is the worst of its figures that a run has, in this unit.
COLUMNS = [
    (["catch_up_p99", "heavy_catch_up_p99"], 1e-3),
    (["saved_p99"], 1e-3),
    (["receipt_p99"], 1e-3),
    (["plant_memory"], 2**20),
    (["tablet_memory"], 2**20),
]


def run(binary: str, flags: str) -> dict[str, float]:
    done = subprocess.run([binary, "fleet", "--json", *flags.split()], capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{flags}\n{done.stdout}{done.stderr}")
    return {figure["key"]: figure["value"] for figure in json.loads(done.stdout)["figures"]}


def cell(runs: list[dict[str, float]], keys: list[str], unit: float) -> str:
    values = [max(found) / unit for figures in runs if (found := [figures[key] for key in keys if key in figures])]
    return f"{statistics.median(values):,.0f} ({max(values):,.0f})" if values else ""


def main(binary: str, count: str, *names: str) -> None:
    for name in names or SHAPES:
        for flags in map(SHAPES[name], (1, 10)):
            runs = [run(binary, f"{COMMON} {flags}") for _ in range(int(count))]
            print(f"| `{flags}` |", " | ".join(cell(runs, *column) for column in COLUMNS), "|", flush=True)


main(*sys.argv[1:])
