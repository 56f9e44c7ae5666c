"""Times four ways to make a batch durable, with their writes and syncs alone. journal/log-format-2.md has the results.

    python experiments/commit-syncs/measure.py FOLDER

Orders of 350 bytes fall due at random, 800 a second. One thread takes all that are due as a batch. An order's time runs from
when it was due until it could be answered. Each sync is a real one, after a pause that stands for a slower disk.
"""

import os
import random
import sys
import tempfile
import time
from collections.abc import Callable

PAGE, ORDER_BYTES, RATE, SECONDS, RING_BYTES = 4096, 350, 800, 4, 2 << 20
SLOT, NOTE, HEAD = b"s" * 4368, b"n" * 16, 10 * PAGE


class Disk:
    def __init__(self, folder: str, pause_ms: tuple[float, float]) -> None:
        self.pause_ms, self.syncs, self.end = pause_ms, 0, 0
        self.log, self.parity, self.note, self.ring = (
            self.make(folder, name) for name in "abcd"
        )

    def make(self, folder: str, name: str) -> int:
        file = os.open(f"{folder}/{name}", os.O_RDWR | os.O_CREAT)
        for offset in range(0, 2 * RING_BYTES, PAGE):
            os.pwrite(file, bytes(PAGE), offset)
        os.fsync(file)
        return file

    def sync(self, file: int) -> None:
        if self.pause_ms[1]:
            time.sleep(random.uniform(*self.pause_ms) / 1000)
        os.fdatasync(file)
        self.syncs += 1

    def append(self, batch: bytes) -> None:
        os.pwrite(self.log, batch, HEAD + self.end)
        self.end += len(batch)

    def write_head(self) -> None:
        os.pwrite(self.log, SLOT, PAGE + self.end // PAGE % 8 * len(SLOT))
        for offset in (16, HEAD - 16):
            os.pwrite(self.log, NOTE, offset)


def three_files(disk: Disk, batch: bytes) -> None:
    disk.append(batch)
    disk.sync(disk.log)
    os.pwrite(disk.note, NOTE, 0)
    disk.sync(disk.note)
    os.pwrite(disk.parity, SLOT, disk.end // PAGE % 8 * len(SLOT))
    disk.sync(disk.parity)


def ring(disk: Disk, batch: bytes) -> None:
    """The log, its parity and its note would follow now and then. That is left out, which favours this design."""
    for offset in (disk.end, RING_BYTES + disk.end):
        os.pwrite(disk.ring, batch, offset)
    disk.append(batch)
    disk.sync(disk.ring)


def head(disk: Disk, batch: bytes) -> None:
    disk.append(batch)
    disk.sync(disk.log)
    disk.write_head()
    disk.sync(disk.log)


def shared_head(disk: Disk, batch: bytes) -> None:
    """The head speaks of the batch before, which this sync lets go."""
    disk.write_head()
    disk.append(batch)
    disk.sync(disk.log)


def run(design: Callable[[Disk, bytes], None], disk: Disk, seed: int) -> str:
    draw, due = random.Random(seed), [time.monotonic()]
    while len(due) < RATE * SECONDS:
        due.append(due[-1] + draw.expovariate(RATE))
    times: list[float] = []
    taken, batches = 0, 0
    while len(times) < len(due):
        if len(times) == taken:
            time.sleep(max(0, due[taken] - time.monotonic()))
        first, now = taken, time.monotonic()
        while taken < len(due) and due[taken] <= now:
            taken += 1
        design(disk, b"x" * (ORDER_BYTES * (taken - first)))
        batches += taken > first
        now = time.monotonic()
        times += [
            now - it
            for it in due[len(times) : first if design is shared_head else taken]
        ]
    median, p99 = (
        1000 * sorted(times)[int(len(times) * share)] for share in (0.5, 0.99)
    )
    return f"{median:5.1f} / {p99:5.1f} ms, {disk.syncs / batches:.2f} syncs a batch"


for seed in range(3):
    for pause_ms in [(0, 0), (1, 1), (1, 5)]:
        for design in (three_files, ring, head, shared_head):
            with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
                print(
                    f"{pause_ms} {design.__name__:12} {run(design, Disk(folder, pause_ms), seed)}",
                    flush=True,
                )
