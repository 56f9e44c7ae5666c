#!/usr/bin/env python3
"""Gives one unchanged program the largest plant's share of the reference fleet's traffic, and prints its processor time.

    largest.py DRIVER PREPARED PROGRAM [options]

DRIVER is a release build of cb3e7c20 with largest.patch. It makes the orders, and is three mates and a plant 12 ms away, whose
hubs play a tape of the other plants' ticks. PROGRAM is the largest plant, alone on two cores. The first run fills PREPARED.
A run needs nine cores or more, and is stopped before its checks. See journal/orders-with-less-waste.md.
"""

import argparse
import collections
import json
import os
import signal
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from rig import note_threads, percentiles, plant_pid

SITES = [0, 0, 0, 0, 1]
SMALL_SHARE = 0.8 / 39
TAPE_START_S = 3
WARM_S = 6
# A plant is spared the role of hub for 30 s.
TAPE_S = 30


def start(args: argparse.Namespace, data: Path, tape: str) -> subprocess.Popen[str]:
    """Returns once the orders are about to begin."""
    rates = [4000 * args.factor * share for share in [0.2] + [SMALL_SHARE] * (len(SITES) - 1)]
    cores = sorted(os.sched_getaffinity(0))
    largest, rest = (",".join(map(str, it)) for it in (cores[:2], cores[2:]))
    layout = ",".join(f"{site}:{rate / sum(rates)}" for site, rate in zip(SITES, rates, strict=True))
    settings = {"LINK": 1, "PINS": f"{largest};{rest}", "LEAD_MS": 1500, "SYNC_US": 700, "WAIT_MS": 26, "LARGE": 0}
    settings |= {"GO": data / "go", "LAYOUT": layout, "NO_CATALOGUE": 1, "TAPE": tape, "TAPE_S": TAPE_S}
    environment = os.environ | {f"TW_{name}": str(it) for name, it in settings.items()} | {"P0_BIN": args.program}
    shape = (
        f"--plants {len(SITES)} --sites {SITES[-1] + 1} --parts {args.parts} --tablets 0 --order-rate {sum(rates):.0f}"
    )
    shape += f" --duration-s {WARM_S + args.seconds + 1}"
    command = ["taskset", "-c", f"{largest},{rest}", args.driver, "fleet", "--prepared", args.prepared]
    command += ["--data", str(data / "fleet"), *shape.split()]
    fleet = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert fleet.stdout
    said = []
    while "shift change start" not in (line := fleet.stdout.readline()):
        said.append(line)
        assert line, "".join(said)
    threading.Thread(target=fleet.stdout.read, daemon=True).start()
    return fleet


def put_off(tape: Path) -> None:
    """The largest plant starts as its site's hub, and only the driver can play the tape. Its own orders soon lose it that role."""
    ticks, at = bytearray(tape.read_bytes()), 0
    while at < len(ticks):
        due_us, size = struct.unpack_from("<qQ", ticks, at)
        struct.pack_into("<q", ticks, at, due_us + TAPE_START_S * 1_000_000)
        at += 16 + size
    tape.write_bytes(ticks)


def measure(args: argparse.Namespace, data: Path, fleet: int) -> collections.Counter[str]:
    """The largest plant's microseconds, by the names of its threads."""
    pid = plant_pid(fleet, "0")
    # A release that has no such command founds its fleet by itself.
    subprocess.run(
        [args.program, "found", "--force", "--data", data / "fleet/plant-00"], check=False, capture_output=True
    )
    time.sleep(int((data / "go").read_text()) / 1000 + WARM_S - time.time())
    before: dict[str, tuple[str, int]] = {}
    note_threads(pid, before)
    after, end = dict(before), time.monotonic() + args.seconds
    with subprocess.Popen(args.beside, shell=True, env=os.environ | {"LARGEST": str(pid), "DRIVER": str(fleet)}):
        while (left_s := end - time.monotonic()) > 0:
            time.sleep(min(left_s, 0.5))
            note_threads(pid, after)
    time.sleep(1.5)
    used: collections.Counter[str] = collections.Counter()
    for thread, (name, time_ns) in after.items():
        used[name] += (time_ns - before.get(thread, ("", 0))[1]) // 1000
    return used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ["driver", "prepared", "program"]:
        parser.add_argument(name, type=os.path.abspath)
    parser.add_argument("--factor", type=float, default=2.5, help="the multiple of the reference rate of orders")
    parser.add_argument("--parts", type=int, default=400_000)
    parser.add_argument("--seconds", type=int, default=12, choices=range(1, TAPE_S - WARM_S - 1), metavar="SECONDS")
    parser.add_argument("--beside", default="true", help="a command to run meanwhile, with $LARGEST as the process id")
    args = parser.parse_args()
    tape = f"{args.prepared}.{args.factor:g}.tape"
    if not Path(tape).exists():
        with tempfile.TemporaryDirectory() as data, start(args, Path(data), "/dev/null") as fleet:
            fleet.send_signal(signal.SIGINT)
        shape = (
            f"--plants 40 --tablets 0 --parts {args.parts} --order-rate {4000 * args.factor:.0f} --duration-s {TAPE_S}"
        )
        settings = {"TW_LINK": "1", "TW_SYNC_US": "0", "TW_MAKE_TAPE": tape}
        command = [args.driver, "fleet", "--prepared", args.prepared, *shape.split()]
        subprocess.run(command, env=os.environ | settings, check=True)
        put_off(Path(tape))
    with tempfile.TemporaryDirectory() as data:
        with start(args, Path(data), tape) as fleet:
            try:
                used = measure(args, Path(data), fleet.pid)
            finally:
                fleet.send_signal(signal.SIGINT)
        records = [json.loads(line) for line in Path(data, "fleet/journal.jsonl").read_text().splitlines()]
    answers = [it["answered"] for it in records if "answered" in it]
    own = [it for it in answers if it["plant"] == 0 and 0 <= it["due_us"] / 1e6 - WARM_S < args.seconds]
    receipts, releases = ([it["delay_us"] for it in own if (it["kind"] == "release") == so] for so in (False, True))
    assert releases, "no release was answered, so the largest plant was out of touch"
    # The catalogue's thread takes only time that is to spare.
    spare = used.pop("catalogue", 0)
    each = ", ".join(f"{name} {time_us / args.seconds / 1000:.0f}" for name, time_us in used.most_common(5))
    print(
        f"{Path(args.program).name}: {used.total() / args.seconds / 1000:.0f} ms a second ({each};",
        f"and catalogue {spare / args.seconds / 1000:.0f}), {len(own) / args.seconds:.0f} orders a second,",
        f"{sum(it['refused'] for it in own)} refused, ms at p50/p99/max: receipts {percentiles(receipts)},",
        f"releases {percentiles(releases)}",
    )


main()
