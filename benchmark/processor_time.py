"""The processor time of a node's process, on Linux."""

import contextlib
import time
from pathlib import Path

import twin
from nodes import pid


def processor_s(node: twin.Node) -> float:
    """Of all its threads, also those that have ended. See clock_getcpuclockid for the id of the clock."""
    return time.clock_gettime(~pid(node) << 3 | 2)


def thread_s(node: twin.Node, name: str) -> float:
    """Of its living threads with this name."""
    total_ns = 0
    for task in Path(f"/proc/{pid(node)}/task").iterdir():
        with contextlib.suppress(OSError):
            if (task / "comm").read_text().startswith(name):
                total_ns += int((task / "schedstat").read_text().split()[0])
    return total_ns / 1e9
