"""Ages one tablet with real processes, and prints its disk, memory, sync time and pause for each tenth of the run.

    TWINLAW=target/release/twinlaw PYTHONPATH=cases python3 benchmark/tablet_age.py [SHIFTS [BUDGET]]

In each shift the tablet follows 400 parts on which another tablet has recorded 50,000 measurements, and adds as many in one
keyed call. In every tenth shift they are the parts of a shift of half its age. Two plants stand at two named sites.
The pause is the slowest call of one patch while room is being freed.
"""

import json
import statistics
import sys
import time
from pathlib import Path

import twin
from nodes import pid

SHIFTS = int(sys.argv[1]) if len(sys.argv) > 1 else 1_000
BUDGET = sys.argv[2] if len(sys.argv) > 2 else "256MiB"
LINES = "".join(json.dumps(patch) + "\n" for patch in twin.shift("LOT")).encode()


def record(tablet: twin.Node, lot: int, key: int) -> None:
    lines = LINES.replace(b'"LOT/', b'"L%05d/' % lot)
    tablet.call("POST", "patches", lines, "application/x-ndjson", {"Idempotency-Key": str(key)})


def used_bytes(tablet: twin.Node) -> int:
    return tablet.status()["budget"]["used_bytes"]


def memory_mib(tablet: twin.Node) -> float:
    return int(Path(f"/proc/{pid(tablet)}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024


with twin.fleet() as fleet:
    north = fleet.enrol("plant").start(options=["--site", "north"])
    fleet.enrol("plant").start(north, options=["--site", "south"])
    other, tablet = fleet.tablet(), fleet.enrol("tablet").start(options=["--disk-budget", BUDGET])
    half_bytes = tablet.status()["budget"]["budget_bytes"] // 2
    print("shifts | disk MiB: least, most | memory MiB: median, most | sync ms: median, most | call ms: median, most")
    for tenth in range(10):
        disk, memory, syncs, calls = [], [], [], []
        for shift in range(tenth * SHIFTS // 10, (tenth + 1) * SHIFTS // 10):
            lot = shift // 2 if shift % 10 == 9 else shift
            record(other, lot, shift)
            other.sync(north)
            tablet.follow(*(f"L{lot:05}/SN-{part:07}" for part in range(400)))
            began = time.monotonic()
            tablet.sync(north)
            syncs.append(1000 * (time.monotonic() - began))
            record(tablet, lot, shift)
            disk.append(used_bytes(tablet))
            memory.append(memory_mib(tablet))
            while disk[-1] >= half_bytes and time.monotonic() < began + 5:
                for _ in range(20):
                    called = time.monotonic()
                    tablet.record([twin.measure(f"L{lot:05}/SN-0000000", "C1", "10")])
                    calls.append(1000 * (time.monotonic() - called))
                disk.append(used_bytes(tablet))
                memory.append(max(memory.pop(), memory_mib(tablet)))
        columns = [f"{statistics.median(it):.1f}, {max(it):.1f}" if it else "none" for it in (memory, syncs, calls)]
        print(f"to {shift + 1} | {min(disk) / 2**20:.1f}, {max(disk) / 2**20:.1f} |", " | ".join(columns), flush=True)
