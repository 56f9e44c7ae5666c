"""A TCP proxy in front of each node of a loopback fleet, and the cuts that the proxies obey.

They have a process of their own, so that no link waits for the runner's threads. It takes a line of JSON for each change
and answers it with one. It ends when the runner does.
"""

import asyncio
import contextlib
import json
import os
import socket
import struct
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .plan import Json

CHUNK_BYTES = 16 * 1024
SLOW_CHUNK_S = 0.04
SITE_STEP_S = 0.02
"""The delay each way between neighbouring sites. The sites stand in a row."""
CHUNKS_IN_FLIGHT = 256
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20

Line = asyncio.Queue[tuple[float, bytes]]
"""The chunks that are on their way, each with when it is due. The last is empty."""


@dataclass(frozen=True)
class Cut:
    """`reset` ends connections. `silent` holds bytes back, `one-way` only those that leave `side`. `slow` delays."""

    id: str
    mode: str
    side: list[str]
    others: list[str]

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


def open_files(pid: int) -> set[str]:
    names = set()
    with contextlib.suppress(OSError):
        for descriptor in os.scandir(Path(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                names.add(os.readlink(descriptor))
    return names


async def fill(line: Line, source: asyncio.StreamReader, delay_s: float) -> None:
    with contextlib.suppress(OSError):
        while chunk := await source.read(CHUNK_BYTES):
            await line.put((time.monotonic() + delay_s, chunk))
    await line.put((time.monotonic() + delay_s, b""))


class Proxies:
    def __init__(self) -> None:
        self._sites: dict[str, int] = {}
        self._pids: dict[str, int] = {}
        """The node whose files were looked at longest ago is first."""
        self._files: dict[str, set[str]] = {}
        self._listens: dict[str, str | None] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._cuts: dict[str, Cut] = {}
        self._links: dict[asyncio.StreamWriter, tuple[str, str]] = {}

    async def obey(self, change: Json) -> str | None:
        match change:
            case {"serve": name, "site": site}:
                self._sites |= {} if site is None else {name: site}
                server = await asyncio.start_server(partial(self._serve, name), "127.0.0.1", 0, backlog=1024)
                return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            case {"node": name, "pid": pid, "listen": listen}:
                self._pids[name], self._listens[name] = pid, listen
            case {"cut": fields}:
                cut = self._cuts[fields["id"]] = Cut(**fields)
                for end, names in self._links.items() if cut.mode == "reset" else ():
                    if cut.hits(*names):
                        end.transport.abort()
            case {"heal": id}:
                del self._cuts[id]
        return None

    def _owner(self, file: str) -> str | None:
        """One look at a node's files serves all the connections that it has opened by then."""
        if known := next((name for name, files in self._files.items() if file in files), None):
            return known
        for name, pid in list(self._pids.items()):
            self._files[name], self._pids[name] = open_files(pid), self._pids.pop(name)
            if file in self._files[name]:
                return name
        return None

    async def _dialler(self, near: asyncio.StreamWriter) -> str:
        """A plant has one address for all its peers and speaks TLS, so only the kernel knows who dialled."""
        # A node that has just started may dial before the runner has said so.
        for wait_s in (0, 0.3):
            await asyncio.sleep(wait_s)
            inode = far_inode(near.get_extra_info("socket"))
            if inode and (name := self._owner(f"socket:[{inode}]")):
                return name
        raise ConnectionError("no node of this fleet dialled")

    async def _serve(self, name: str, from_near: asyncio.StreamReader, near: asyncio.StreamWriter) -> None:
        # The loop itself keeps no task alive.
        if task := asyncio.current_task():
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        with contextlib.closing(near), contextlib.suppress(OSError):
            if listen := self._listens.get(name):
                dialler, (host, port) = await self._dialler(near), listen.split(":")
                from_far, far = await asyncio.open_connection(host, int(port))
                with contextlib.closing(far):
                    await asyncio.gather(
                        self._pump(from_near, (near, far), dialler, name),
                        self._pump(from_far, (far, near), name, dialler),
                    )

    def _modes(self, sender: str, receiver: str) -> set[str]:
        return {cut.mode for cut in self._cuts.values() if cut.hits(sender, receiver)}

    async def _pump(
        self,
        source: asyncio.StreamReader,
        ends: tuple[asyncio.StreamWriter, asyncio.StreamWriter],
        sender: str,
        receiver: str,
    ) -> None:
        sink, line = ends[1], Line(CHUNKS_IN_FLIGHT)
        self._links[sink] = (sender, receiver)
        between_plants = sender in self._sites and receiver in self._sites
        delay_s = abs(self._sites[sender] - self._sites[receiver]) * SITE_STEP_S if between_plants else 0
        filling = asyncio.create_task(fill(line, source, delay_s))
        try:
            while True:
                due, chunk = await line.get()
                if due > time.monotonic():
                    await asyncio.sleep(due - time.monotonic())
                # A silent cut also hides that the sender has gone.
                while (modes := self._modes(sender, receiver)) & {"silent", "one-way"}:
                    await asyncio.sleep(0.02)
                if "slow" in modes:
                    await asyncio.sleep(SLOW_CHUNK_S)
                if "reset" in modes or sink.is_closing():
                    raise ConnectionResetError
                if not chunk:
                    return sink.write_eof()
                sink.write(chunk)
                await sink.drain()
        except OSError:
            for end in ends:
                end.transport.abort()
        finally:
            filling.cancel()
            del self._links[sink]


async def main() -> None:
    proxies, changes = Proxies(), asyncio.StreamReader(1 << 20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(changes), sys.stdin)
    async for change in changes:
        print(json.dumps(await proxies.obey(json.loads(change))), flush=True)
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
