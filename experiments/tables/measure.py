"""Times tables, listings and dry runs on a stopped plant's folder. It needs Linux, `twinlaw` on the path, curl and clients/python.

measure.py DIR SCRATCH [REPEATS]
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from threading import Event, Thread

from twinlaw import Client

ONE_PART = "PN-48213/SN-0000100"


def usage(pid: int) -> tuple[float, int]:
    """Seconds of CPU, and MiB of memory apart from files."""
    stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    memory_kib = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"), memory_kib >> 10


def measure(name: str, pid: int, work: Callable[[], object]) -> None:
    done, peaks = Event(), [0]

    def watch() -> None:
        while not done.wait(0.02):
            peaks.append(usage(pid)[1])

    Thread(target=watch, daemon=True).start()
    started, cpu = time.monotonic(), usage(pid)[0]
    work()
    done.set()
    print(f"{name}: {time.monotonic() - started:.2f} s, CPU {usage(pid)[0] - cpu:.1f} s, {max(peaks)} MiB")


def main(data: str, scratch: str, repeats: str = "1") -> None:
    def run(line: str) -> Callable[[], object]:
        command = ["twinlaw", *line.replace("> ", f"--output {scratch}/").split(), "--data", data]
        return lambda: subprocess.run(command, check=True, capture_output=True)

    serve = ["twinlaw", "serve", "--data", data, "--listen", "127.0.0.1:0", "--start-alone", "--log", "error"]
    with subprocess.Popen(serve) as node:
        try:
            run("status --wait 60")()
            plant, api = Client.for_folder(data), json.loads(Path(data, "node.json").read_text())["api"]
            token = Path(data, "api-token").read_text().strip()
            curl = ["curl", "-sf", "--noproxy", "*", "-H", f"Authorization: Bearer {token}", "-o", f"{scratch}/t"]
            url = f"http://{api}/v1/table?table=measurements&format=csv"
            plant.parts("escape")
            run("frontier > f")()
            lines = [
                "table findings --open > t.parquet",
                f"table findings --open --frontier {scratch}/f > t.csv",
                "table dispositions > t.parquet",
                "table measurements > t.parquet",
                "table measurements > t.csv",
                "table measurements --characteristic C17 > c.parquet",
                f"table measurements --prefix {ONE_PART} > p.csv",
                "recall --gauge G-1 --dry-run",
            ]
            jobs = {line.replace(ONE_PART, "ONE").replace(f"{scratch}/", ""): run(line) for line in lines}
            jobs["CSV by curl"] = lambda: subprocess.run([*curl, url], check=True)
            jobs["Parquet by Python"] = lambda: plant.table("measurements", f"{scratch}/t")
            for name, job in list(jobs.items()) * int(repeats):
                measure(name, node.pid, job)
        finally:
            node.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
