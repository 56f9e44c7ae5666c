"""A TCP proxy in front of each node of a loopback fleet, and the cuts that the proxies obey."""

import contextlib
import os
import queue
import socket
import struct
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .node import Node

CHUNK_BYTES = 16 * 1024
SLOW_CHUNK_S = 0.04
SITE_STEP_S = 0.02
"""The delay each way between neighbouring sites. The sites stand in a row."""
CHUNKS_IN_FLIGHT = 256
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20


@dataclass(frozen=True, eq=False)
class Cut:
    """`reset` ends connections. `silent` holds bytes back, `one-way` only those that leave `side`. `slow` delays."""

    mode: str
    side: frozenset[str]
    others: frozenset[str]

    def hits(self, sender: str, receiver: str) -> bool:
        if sender in self.side and receiver in self.others:
            return True
        return self.mode != "one-way" and sender in self.others and receiver in self.side


def far_inode(connection: socket.socket) -> int:
    """The inode of the other end of a loopback connection, from sock_diag(7)."""
    (far_host, far_port), (near_host, near_port) = connection.getpeername(), connection.getsockname()
    ends = struct.pack("!HH16s16s", far_port, near_port, socket.inet_aton(far_host), socket.inet_aton(near_host))
    any_state = no_cookie = 0xFFFFFFFF
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, any_state)
    request += ends + struct.pack("=III", 0, no_cookie, no_cookie)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        answer = kernel.recv(4096)
    if struct.unpack_from("=H", answer, 4)[0] != SOCK_DIAG_BY_FAMILY:
        raise ConnectionError("the kernel does not know the other end")
    return int(struct.unpack_from("=I", answer, 84)[0])


def has_socket(pid: int, inode: int) -> bool:
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) == f"socket:[{inode}]":
                    return True
    return False


def reserve_port() -> socket.socket:
    """While this is open, the kernel gives its port to nobody unasked, and a node may listen there."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder


def hang_up(*ends: socket.socket) -> None:
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def chunks(source: socket.socket) -> Iterator[bytes]:
    """The last is empty."""
    with contextlib.suppress(OSError):
        while chunk := source.recv(CHUNK_BYTES):
            yield chunk
    yield b""


def delayed_chunks(source: socket.socket, delay_s: float) -> Iterator[bytes]:
    """Many chunks are on their way at once, as on a long line."""
    line: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
    room = threading.Semaphore(CHUNKS_IN_FLIGHT)

    def fill() -> None:
        for chunk in chunks(source):
            line.put((time.monotonic() + delay_s, chunk))
            room.acquire()

    threading.Thread(target=fill, daemon=True).start()
    while True:
        due, chunk = line.get()
        room.release()
        time.sleep(max(0.0, due - time.monotonic()))
        yield chunk


class Network:
    def __init__(self, nodes: Iterable[Node]) -> None:
        self.addresses: dict[str, str] = {}
        self._nodes = list(nodes)
        self._sites = {node.name: node.member.site for node in self._nodes if node.member.site is not None}
        self._cuts: list[Cut] = []
        self._links: dict[socket.socket, tuple[str, str]] = {}
        for node in self._nodes:
            listener = socket.create_server(("127.0.0.1", 0))
            self.addresses[node.name] = f"127.0.0.1:{listener.getsockname()[1]}"
            threading.Thread(target=self._accept, args=(listener, node), daemon=True).start()

    def cut(self, cut: Cut) -> None:
        self._cuts.append(cut)
        if cut.mode == "reset":
            hang_up(*(end for end, names in self._links.copy().items() if cut.hits(*names)))

    def heal(self, cut: Cut) -> None:
        self._cuts.remove(cut)

    def _modes(self, sender: str, receiver: str) -> set[str]:
        return {cut.mode for cut in self._cuts.copy() if cut.hits(sender, receiver)}

    def _accept(self, listener: socket.socket, node: Node) -> None:
        while True:
            threading.Thread(target=self._serve, args=(listener.accept()[0], node), daemon=True).start()

    def _dialler(self, connection: socket.socket) -> str:
        """A plant has one address for all its peers and speaks TLS, so only the kernel knows who dialled."""
        inode = far_inode(connection)
        for node in self._nodes:
            if (process := node.process) and has_socket(process.pid, inode):
                return node.name
        raise ConnectionError("no node of this fleet dialled")

    def _serve(self, near: socket.socket, node: Node) -> None:
        with near, contextlib.suppress(OSError):
            dialler, door = self._dialler(near), node.door
            if door is None or door.listen is None:
                return
            host, port = door.listen.split(":")
            with socket.create_connection((host, int(port))) as far:
                back = threading.Thread(target=self._pump, args=(far, near, node.name, dialler), daemon=True)
                back.start()
                self._pump(near, far, dialler, node.name)
                back.join()

    def _pump(self, source: socket.socket, sink: socket.socket, sender: str, receiver: str) -> None:
        self._links[source] = (sender, receiver)
        between_plants = sender in self._sites and receiver in self._sites
        delay_s = abs(self._sites[sender] - self._sites[receiver]) * SITE_STEP_S if between_plants else 0
        for chunk in delayed_chunks(source, delay_s) if delay_s else chunks(source):
            # A silent cut also hides that the sender has gone.
            while (modes := self._modes(sender, receiver)) & {"silent", "one-way"}:
                time.sleep(0.02)
            if "slow" in modes:
                time.sleep(SLOW_CHUNK_S)
            try:
                if "reset" in modes:
                    raise ConnectionResetError
                if not chunk:
                    sink.shutdown(socket.SHUT_WR)
                    break
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sink.sendall(chunk)
            except OSError:
                hang_up(source, sink)
                break
        del self._links[source]
