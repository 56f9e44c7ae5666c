"""The runner's side of the proxies."""

import json
import socket
import subprocess
import sys
import threading
from collections.abc import Iterable
from dataclasses import asdict
from pathlib import Path

from .node import Node
from .proxies import Cut


def reserve_port() -> socket.socket:
    """While this is open, the kernel gives its port to nobody unasked, and a node may listen there."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder


class Network:
    def __init__(self, nodes: Iterable[Node]) -> None:
        self._turn = threading.Lock()
        self._proxies = subprocess.Popen(
            [sys.executable, "-m", "runner.proxies"],
            cwd=Path(__file__).parent.parent,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.addresses: dict[str, str] = {}
        for node in nodes:
            self.addresses[node.name] = self._tell(serve=node.name, site=node.member.site)
            node.on_process = self._announce

    def _tell(self, **change: object) -> str:
        """Returns once the change has taken effect."""
        assert self._proxies.stdin
        assert self._proxies.stdout
        with self._turn:
            self._proxies.stdin.write(json.dumps(change).encode() + b"\n")
            self._proxies.stdin.flush()
            return str(json.loads(self._proxies.stdout.readline()))

    def _announce(self, name: str, pid: int, listen: str | None) -> None:
        self._tell(node=name, pid=pid, listen=listen)

    def cut(self, cut: Cut) -> None:
        self._tell(cut=asdict(cut))

    def heal(self, cut: Cut) -> None:
        self._tell(heal=cut.id)

    def wait_for_proxies(self) -> None:
        self._tell()
