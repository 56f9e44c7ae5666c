#!/usr/bin/env python3
"""Plays `twinlaw fleet` with the largest plant on too few cores, and prints what its orders cost and how long they took.

    rig.py PROGRAM PREPARED [options] -- FLEET OPTIONS

The run is stopped before its checks. See journal/storm-refusals.md and journal/cheaper-orders.md.
"""

import argparse
import collections
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

# Stands for the network, the clients and the host, which take a small machine's time at no lower priority.
BALLAST = """import time
while True:
    end = time.thread_time() + 0.001
    while time.thread_time() < end: pass
    time.sleep(max(0, time.thread_time() / SHARE - time.monotonic() + START))
"""


def plant_pid(fleet: int, name: str) -> int:
    children = [pid for path in Path(f"/proc/{fleet}/task").glob("*/children") for pid in path.read_text().split()]
    pattern = re.compile(rf"/plant-0*{name}\0")
    return next(int(pid) for pid in children if pattern.search(Path(f"/proc/{pid}/cmdline").read_text()))


def note_threads(pid: int, seen: dict[str, tuple[str, int]]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            seen[task.name] = ((task / "comm").read_text().strip(), int((task / "schedstat").read_text().split()[0]))
        except OSError:
            pass


def percentiles(delays: list[int]) -> str:
    delays = sorted(delays) or [0]
    return "/".join(f"{delays[int(share * (len(delays) - 1))] / 1000:.0f}" for share in (0.5, 0.99, 1))


def report(data: Path, seconds: float) -> int:
    lines = [json.loads(line) for line in (data / "journal.jsonl").read_text().splitlines()]
    of = lambda kind: [line[kind] for line in lines if isinstance(line, dict) and kind in line]
    orders = of("answered")
    plain = [it for it in orders if not it["waited"] and it["kind"] != "release"]
    last: dict[str, int] = collections.defaultdict(int)
    for it in of("seen"):
        last[str(it["part"])] = max(last[str(it["part"])], it["delay_us"])
    is_hold = lambda part: "hold" in part.lower()
    print(
        f"ms at p50/p99/max: receipts {percentiles([it['delay_us'] for it in plain])},",
        f"at the largest {percentiles([it['delay_us'] for it in plain if it['plant'] == 0])},",
        f"releases {percentiles([it['delay_us'] for it in orders if not it['waited'] and it['kind'] == 'release'])},",
        f"holds answered {percentiles([it['delay_us'] for it in orders if 'LOT' in it['key']])},",
        f"everywhere {percentiles([delay for part, delay in last.items() if is_hold(part)])},",
        f"shifts {percentiles([delay for part, delay in last.items() if not is_hold(part)])};",
        f"{sum(it['refused'] for it in orders)} of {len(orders)} refused",
    )
    own = [it for it in plain if it["plant"] == 0]
    spans = [[it["delay_us"] for it in own if it["due_us"] // 2_000_000 == n] for n in range(int(seconds) // 2)]
    shown = [it["delay_us"] for it in of("seen") if it["plant"] == 0 and not is_hold(str(it["part"]))]
    print("the largest's receipts by two seconds:", *map(percentiles, spans))
    print(
        f"its shifts {percentiles(shown)}, saved {percentiles([it['saved_us'] for it in of('synced')])},",
        f"waits for spreading {percentiles([it['delay_us'] for it in orders if it['waited']])}",
    )
    return sum(it["plant"] == 0 and it["due_us"] + it["delay_us"] < seconds * 1e6 for it in orders)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("program")
    parser.add_argument("prepared")
    parser.add_argument("--cores", help="the largest plant's, such as 4,5")
    parser.add_argument("--ballast", type=float, default=0, help="the share of each of those that other work takes")
    parser.add_argument("--seconds", type=float, default=20, help="how long processor time is measured")
    parser.add_argument("--linger", type=float, default=2, help="how much longer the run goes on")
    parser.add_argument("--beside", help="a command to run meanwhile, with $LARGEST and $SMALL as process ids")
    split = sys.argv.index("--")
    args = parser.parse_args(sys.argv[1:split])
    with tempfile.TemporaryDirectory() as data:
        command = [args.program, "fleet", "--prepared", args.prepared, "--data", data, *sys.argv[split + 1 :]]
        fleet = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert fleet.stdout
        said = []
        while "shift change start" not in (line := fleet.stdout.readline()):
            said.append(line)
            assert line, "".join(said)
        threading.Thread(target=fleet.stdout.read, daemon=True).start()
        helpers = []
        try:
            pids = {"LARGEST": plant_pid(fleet.pid, "0"), "SMALL": plant_pid(fleet.pid, "2")}
            for core in args.cores.split(",") if args.ballast else []:
                code = f"import time; SHARE, START = {args.ballast}, time.monotonic()\n{BALLAST}"
                helpers.append(subprocess.Popen(["taskset", "-c", core, "nice", "-n-10", sys.executable, "-c", code]))
            if args.cores:
                subprocess.run(["taskset", "-apc", args.cores, str(pids["LARGEST"])], capture_output=True, check=False)
            if args.beside:
                beside = subprocess.Popen(args.beside, shell=True, env=os.environ | {k: str(v) for k, v in pids.items()})
            before: dict[str, dict[str, tuple[str, int]]] = {name: {} for name in pids}
            for name, pid in pids.items():
                note_threads(pid, before[name])
            after, end = {name: dict(seen) for name, seen in before.items()}, time.monotonic() + args.seconds + 0.3
            while time.monotonic() < end:
                time.sleep(0.5)
                for name, pid in pids.items():
                    note_threads(pid, after[name])
            time.sleep(args.linger)
            if args.beside:
                beside.wait()
        finally:
            for helper in helpers:
                helper.kill()
            fleet.send_signal(signal.SIGINT)
            fleet.wait()
        answered = report(Path(data), args.seconds)
    for name in pids:
        used: collections.Counter[str] = collections.Counter()
        for thread, (kind, time_ns) in after[name].items():
            used[kind] += (time_ns - before[name].get(thread, ("", 0))[1]) // 1000
        each = ", ".join(f"{kind} {time_us / args.seconds / 1000:.0f}" for kind, time_us in used.most_common(11))
        cost = f" ({used.total() / max(answered, 1):.0f} µs for each own order)" if name == "LARGEST" else ""
        print(f"{name.lower()}: {used.total() / args.seconds / 1000:.0f} ms a second{cost}: {each}")


if __name__ == "__main__":
    main()
