#!/usr/bin/env python3
"""Runs `twinlaw fleet` on one machine, and adds to its figures what the plants used in each shift change.

usage: fleet_cost.py BINARY FLEET_FLAGS...

The nodes' folders are under $TMPDIR. A run that fails a check gives no figures, and a non-zero exit.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

FIGURES = ("catch_up", "spread_p99", "saved_p99", "receipt_p", "hold_p99", "replay_p99", "plant_memory", "waited_max")


def cpu_s(node: Path) -> float:
    """The processor time that the node in this folder has used so far."""
    pid = json.loads((node / "node.json").read_text())["pid"]
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def received(node: Path) -> list[int]:
    """The messages and the bytes that the node in this folder has had from peers so far."""
    url = f"http://{json.loads((node / 'node.json').read_text())['api']}/metrics"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {(node / 'api-token').read_text().strip()}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        metrics = dict(line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line[0] != "#")
    return [int(metrics.get(f"twinlaw_peer_received_{what}_total", 0)) for what in ("messages", "bytes")]


def machine_ticks() -> tuple[int, int]:
    """Clock ticks of the whole machine so far: those that were idle, and all."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0.0, unix_s - time.time()))


def prompt_answers(journal: Path) -> list[dict]:
    """A host's records of the orders that did not wait for spreading patches."""
    with journal.open() as lines:
        answers = [json.loads(line)["answered"] for line in lines if line.startswith('{"answered"')]
    return [answer for answer in answers if not answer["waited"]]


def percentile_ms(answers: list[dict], percent: int) -> float:
    return sorted(answer["delay_us"] for answer in answers)[len(answers) * percent // 100] / 1e3


def brief(report: dict, prefixes: tuple[str, ...]) -> str:
    """The figures whose keys start so, in milliseconds and MiB."""
    scales = {"seconds": 1e3, "bytes": 2**-20}
    figures = [figure for figure in report["figures"] if figure["key"].startswith(prefixes)]
    return " ".join(f"{figure['key']}={figure['value'] * scales.get(figure['unit'], 1):.5g}" for figure in figures)


def flag(flags: list[str], name: str, default: int) -> int:
    return int(flags[flags.index(name) + 1]) if name in flags else default


def main() -> None:
    binary, *flags = sys.argv[1:]
    duration_s = flag(flags, "--duration-s", 10)
    period_s = duration_s + flag(flags, "--gap-s", 15)
    with tempfile.TemporaryDirectory() as scratch:
        data = Path(scratch) / "fleet"
        command = [binary, "fleet", *flags, "--json", "--data", str(data)]
        fleet = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        said = ""
        for said in fleet.stderr:
            if "the shift change starts in" in said:
                break
        else:
            sys.exit(f"the fleet did not start: {said}")
        start_s = time.time() + float(said.split()[-2])
        plants = sorted(path for path in data.glob("plant-*") if path.is_dir())
        costs = []
        for shift in range(flag(flags, "--shifts", 1)):
            sleep_until(start_s + shift * period_s)
            before, (idle, ticks) = [cpu_s(plant) for plant in plants], machine_ticks()
            had = received(plants[-1])
            sleep_until(start_s + shift * period_s + duration_s)
            used = [cpu_s(plant) - earlier for plant, earlier in zip(plants, before)]
            idle_after, ticks_after = machine_ticks()
            messages, size_bytes = (now - then for now, then in zip(received(plants[-1]), had))
            costs.append(
                f"cpu_s_largest={used[0]:.2f} cpu_s_median={statistics.median(used):.2f}"
                f" last_plant_messages={messages} last_plant_bytes={size_bytes}"
                f" machine_idle={(idle_after - idle) / (ticks_after - ticks):.0%} load={os.getloadavg()[0]:.0f}"
            )
        report, errors = fleet.communicate()
        if fleet.returncode:
            sys.exit(f"FAILED {json.loads(report)['wrong'][:3] if report else ''} {errors[-600:]}")
        print(f"plants={len(plants)}", brief(json.loads(report), FIGURES))
        answers = prompt_answers(data / "journal.jsonl")
        for shift, cost in enumerate(costs):
            own = [answer for answer in answers if answer["due_us"] // (period_s * 10**6) == shift]
            print(f" shift={shift + 1} p50={percentile_ms(own, 50):.1f} p99={percentile_ms(own, 99):.1f} {cost}")


if __name__ == "__main__":
    main()
