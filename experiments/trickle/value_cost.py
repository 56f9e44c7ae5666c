#!/usr/bin/env python3
"""Prints what one value from a connected tablet costs each of two plants: processor time, bytes on disk and bytes received.

Nearly all tablets are at the first plant, and there are hardly any orders. The plants' folders are under $TMPDIR. The tablets'
folders are in /dev/shm, so that their syncs do not slow the plants' disk. No answer is checked.
"""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

SETTLING_S = 5
MEASURED_S = 10
GAP_S = 2


def sample(plant: Path) -> dict[str, float]:
    node = json.loads((plant / "node.json").read_text())
    token = (plant / "api-token").read_text().strip()
    request = urllib.request.Request(f"http://{node['api']}/metrics", headers={"Authorization": f"Bearer {token}"})
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()
    rows = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    figures = {name.removeprefix("twinlaw_"): float(value) for name, value in rows}
    # Linux names a process's clock of processor time so.
    return figures | {"seconds": time.clock_gettime(~node["pid"] << 3 | 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--tablets", type=int, default=1200, help=f"each records a value every {GAP_S} s")
    parser.add_argument("--unjudged", action="store_true", help="the values have no limits, so are not known to pass")
    parser.add_argument("--lead-s", type=int, default=25, help="how long the nodes are given to start")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as on_disk, tempfile.TemporaryDirectory(dir="/dev/shm") as in_memory:
        hosts, plan, plants = (Path(on_disk, name) for name in ("hosts", "plan", "plants"))
        hosts.write_text("127.0.0.1 here plants\n127.0.0.2 here tablets\n")
        shape = "--plants 2 --largest-share 0.98 --tablets 0 --order-rate 1 --hold-probe-rate 0"
        shape += f" --trickle-tablets {args.tablets} --trickle-gap-s {GAP_S} --duration-s {SETTLING_S + MEASURED_S + 5}"
        shape += "" if args.unjudged else " --file-rows"
        fleet = [args.program, "fleet"]
        subprocess.run([*fleet, "plan", "--hosts", hosts, "--output", plan, *shape.split()], check=True, capture_output=True)
        start = int(time.time()) + args.lead_s
        run = [*fleet, "run", "--plan", plan, "--start", str(start), "--records", Path(on_disk, "records")]
        folders = {"127.0.0.1": plants, "127.0.0.2": Path(in_memory, "tablets")}
        runs = [subprocess.Popen([*run, "--host", host, "--data", folder]) for host, folder in folders.items()]
        try:
            samples = []
            for at_s in (SETTLING_S, SETTLING_S + MEASURED_S):
                time.sleep(max(0, start + at_s - time.time()))
                samples.append([sample(plant) for plant in sorted(plants.glob("plant-*")) if plant.is_dir()])
        finally:
            for process in runs:
                process.terminate()
                process.wait()
    for name, before, after in zip(("the tablets' plant", "the other plant"), *samples, strict=True):
        values = after["entries"] - before["entries"]
        each = {key: (after[key] - before.get(key, 0)) / values for key in after}
        print(
            f"{name}: {values / MEASURED_S:.0f} values a second, each {each['seconds'] * 1e6:.0f} µs,"
            f" {each['log_bytes']:.0f} B of log, {each['index_bytes']:.0f} B of index,"
            f" {each['peer_received_bytes_total']:.0f} B received"
        )


if __name__ == "__main__":
    main()
