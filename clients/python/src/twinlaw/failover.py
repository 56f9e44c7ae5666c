"""Repeating a call that has failed, at the same node or at the next."""

import enum
import errno
import math
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from .errors import Problem, Undone
from .node import Node

T = TypeVar("T")

# The wait before a node is called again, if it has not said how long to wait.
PAUSE_S = 0.5
NO_ROUTE = (errno.EHOSTUNREACH, errno.EHOSTDOWN, errno.ENETUNREACH, errno.ENETDOWN)


class Repeat(enum.Enum):
    """Where a call does no harm if it comes twice."""

    NEVER = enum.auto()
    HERE = enum.auto()
    ANYWHERE = enum.auto()


class Failover:
    def __init__(self, nodes: Sequence[Node], retry_s: float) -> None:
        self._nodes = nodes
        self._retry_s = retry_s
        # The index of the node that the last call ended well at.
        self._current = 0

    def run(self, repeat: Repeat, attempt: Callable[[Node], T]) -> T:
        """Each node that may take the call gets one try, however long that takes. If all fail, it raises the last error."""
        first, deadline = self._current, time.monotonic() + self._retry_s
        count = len(self._nodes) if repeat is Repeat.ANYWHERE else 1
        due_at = {(first + step) % len(self._nodes): -math.inf for step in range(count)}
        while True:
            index = min(due_at, key=due_at.__getitem__)
            time.sleep(max(due_at[index] - time.monotonic(), 0))
            try:
                result = attempt(self._nodes[index])
            except (OSError, Problem, Undone) as error:
                if repeat is Repeat.NEVER or (wait_s := wait_after(error)) is None:
                    raise
                due_at[index] = time.monotonic() + wait_s
                soonest = min(due_at.values())
                if soonest > -math.inf and max(soonest, time.monotonic()) > deadline:
                    raise
            else:
                if index != first:
                    self._current = index
                return result


def wait_after(error: OSError | Problem | Undone) -> float | None:
    """How long to leave the node alone. None if neither a wait nor another plant would help."""
    match error:
        case Problem(status=503):
            return error.retry_after_s or PAUSE_S
        case Problem(code="disk-full"):
            return math.inf
        case Undone() if error.answer.get("unsure"):
            return PAUSE_S
        case ssl.SSLCertVerificationError():
            return None
        case ConnectionError() | TimeoutError() | ssl.SSLError() | socket.gaierror():
            return PAUSE_S
        case OSError() if error.errno in NO_ROUTE:
            return PAUSE_S
    return None
