#!/usr/bin/env python3
"""slow_link.py BINARY DATA MBIT COUNT PATCHES  Times whole syncs of new tablets over a link of MBIT Mbit/s, or 0 for any.

DATA is the `--data` of a finished `twinlaw fleet`, and is only copied. One after another, COUNT of its idle tablets each
record PATCHES, take the work list of another tablet, and sync with plant-00 through a relay on loopback that paces the
bytes. Some more go first, to warm the plant's caches.
"""
import json
import random
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

BINARY, DATA, MBIT, COUNT, PATCHES = sys.argv[1], Path(sys.argv[2]), *map(int, sys.argv[3:6])
WARMING = 10
# How far the relay may catch up after it was not scheduled, as a link's queue would let it.
BURST_S = 0.01


def call(node: Path, method: str, path: str, body: str | None = None) -> Any:
    address = json.loads((node / "node.json").read_text())["api"]
    headers = {"Authorization": "Bearer " + (node / "api-token").read_text().strip()}
    data = None if body is None else body.encode()
    request = urllib.request.Request(f"http://{address}/v1/{path}", data, headers, method=method)
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120))


@contextmanager
def running(name: str, *flags: str) -> Iterator[tuple[Path, subprocess.Popen[bytes]]]:
    with tempfile.TemporaryDirectory(dir=DATA) as scratch:
        node = Path(shutil.copytree(DATA / name, Path(scratch) / name))
        (node / "node.json").unlink(missing_ok=True)
        command = [BINARY, "serve", "--data", str(node), "--api", "127.0.0.1:0", *flags]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                while not (node / "node.json").exists():
                    assert process.poll() is None, f"{name} did not start"
                    time.sleep(0.01)
                yield node, process
            finally:
                process.kill()


def pace(source: socket.socket, target: socket.socket) -> None:
    due_s = 0.0
    with suppress(OSError):
        while data := source.recv(1 << 16):
            due_s = max(due_s, time.monotonic() - BURST_S) + len(data) * 8 / (MBIT * 1e6)
            time.sleep(max(0.0, due_s - time.monotonic()))
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int) -> None:
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for source, target in ((near, far), (far, near)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pace, args=(source, target), daemon=True).start()


def cpu_ms(process: subprocess.Popen[bytes]) -> float:
    """A process's clock of processor time has this id on Linux: see clock_getcpuclockid."""
    return time.clock_gettime(~process.pid << 3 | 2) * 1e3


def record_shift(tablet: Path) -> None:
    for first in range(0, PATCHES, 5_000):
        patches = (
            {"kind": "measure", "part": f"{tablet.name}-{n // 125}", "characteristic": f"C{n % 125}", "by": "inspector"}
            | {"value": f"{random.uniform(10, 11):.4f}", "unit": "mm", "gauge": "CMM-1"}
            for n in range(first, min(first + 5_000, PATCHES))
        )
        call(tablet, "POST", "patches", "".join(json.dumps(patch) + "\n" for patch in patches))


def sync(name: str, parts: list[str], plant: Path, server: subprocess.Popen[bytes], peer: str) -> dict[str, float]:
    with running(name) as (tablet, process):
        record_shift(tablet)
        call(tablet, "PUT", "worklist", json.dumps({"parts": parts}))
        began = time.monotonic(), cpu_ms(server), cpu_ms(process)
        synced = call(tablet, "POST", "sync", json.dumps({"peer": peer}))
        time_s, plant_ms, tablet_ms = time.monotonic() - began[0], cpu_ms(server) - began[1], cpu_ms(process) - began[2]
        assert synced["sent"] == PATCHES, synced
        for part in parts[:: len(parts) // 20]:
            assert call(tablet, "GET", "reading?part=" + part) == call(plant, "GET", "reading?part=" + part), part
    entries, size_bytes = synced["received"], synced["bytes_received"]
    figures = {"entries": entries, "kB": size_bytes / 1e3, "ms": time_s * 1e3, "k entries/s": entries / time_s / 1e3}
    share = {"% of the link": size_bytes * 8 / (MBIT * 1e4) / time_s} if MBIT else {}
    return figures | share | {"plant's CPU, ms": plant_ms, "tablet's CPU, ms": tablet_ms}


def main() -> None:
    random.seed(1)
    names = sorted(path.name for path in DATA.glob("tablet-????"))
    lists = []
    for name in names[: WARMING + COUNT]:
        with running(name) as (tablet, _):
            lists.append(call(tablet, "GET", "worklist")["parts"])
    with running("plant-00", "--listen", "127.0.0.1:0", "--start-alone") as (plant, server):
        listener = socket.create_server(("127.0.0.1", 0))
        port = int(json.loads((plant / "node.json").read_text())["listen"].rpartition(":")[2])
        threading.Thread(target=relay, args=(listener, port), daemon=True).start()
        peer = f"127.0.0.1:{listener.getsockname()[1] if MBIT else port}"
        syncs = [sync(name, parts, plant, server, peer) for name, parts in zip(reversed(names), lists)]
    heavy = [figures for figures in syncs[WARMING:] if figures["entries"] > 100_000]
    print(f"{len(heavy)} of {COUNT} tablets fetched over 100,000 entries. Least, median and most:")
    for key in heavy[0]:
        values = [figures[key] for figures in heavy]
        print(f"{key:>18} {min(values):8.0f} {statistics.median(values):8.0f} {max(values):8.0f}")


main()
