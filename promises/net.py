"""Loopback TCP proxies, one in front of each node, in a process of their own.

Plants learn each other's advertised addresses, so a proxy asks the kernel which of our processes dialled it.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import struct
from collections.abc import Iterator
from multiprocessing.connection import Connection

Pair = tuple[str, str]
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20
BETWEEN_SITES_S = 0.025
NARROW_BYTES_PER_S = 400_000
BACKLOG = 1024  # A plant opens up to 128 connections to a bucket at once.
REFUSING, SILENT = -1.0, float("inf")


def both_ways(pairs: set[Pair]) -> set[Pair]:
    return pairs | {(b, a) for a, b in pairs}


def inode_of(source_port: int, port: int) -> int:
    loopback = socket.inet_aton("127.0.0.1") + bytes(12)
    ends = struct.pack(">HH", source_port, port) + loopback * 2 + struct.pack("III", 0, 2**32 - 1, 2**32 - 1)
    body = struct.pack("BBBBI", socket.AF_INET, socket.IPPROTO_TCP, 0, 0, 2**32 - 1) + ends
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(body), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + body)
        answer = kernel.recv(4096)
    found = struct.unpack_from("H", answer, 4)[0] == SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("I", answer, 84)[0]) if found else 0


def open_files(pid: int) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for fd in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(f"/proc/{pid}/fd/{fd}")


class Switch:
    def __init__(self) -> None:
        self.pids: dict[str, int] = {}
        self.files: dict[str, set[str]] = {}  # What each node had open at the last look.
        self.cut: set[Pair] = set()
        self.reset = False
        self.sites: dict[str, int] = {}
        self.delays: dict[Pair, float] = {}
        self.narrow: set[Pair] = set()
        self.hidden: set[str] = set()
        self.stalls: dict[str, float] = {}  # Delays of all traffic of a bucket. With `REFUSING` it takes no link.
        self.changed = asyncio.Event()
        self.links: dict[asyncio.StreamWriter, Pair] = {}

    async def pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, way: Pair) -> None:
        loop, due = asyncio.get_running_loop(), 0.0

        def deliver(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        with contextlib.suppress(OSError):
            while True:
                data = await reader.read(1 << 14 if way in self.narrow else 1 << 16)
                if way in self.narrow:
                    await asyncio.sleep(len(data) / NARROW_BYTES_PER_S)
                while (stall := self.stalls.get(way[0], 0)) == SILENT or way in self.cut:
                    await self.changed.wait()
                if not data:
                    break
                delay = self.delays.get(way) or BETWEEN_SITES_S * (self.sites[way[0]] != self.sites[way[1]])
                delay = max(delay, stall)
                if delay or due:  # Once a link has been delayed, all goes by the timers, which keep the order.
                    due = max(due + 1e-6, loop.time() + delay)
                    loop.call_at(due, deliver, data)
                else:
                    deliver(data)
                await writer.drain()
        loop.call_at(due + 1e-6, writer.close)

    def owner(self, inode: int) -> str | None:
        """One look at a process serves a whole burst of its calls. A look for each would stall every link."""
        file = f"socket:[{inode}]"
        if known := next((node for node, files in self.files.items() if file in files), None):
            return known
        for node, pid in self.pids.items() if inode else []:
            self.files[node] = set(open_files(pid))
            if file in self.files[node]:
                return node
        return None

    def admits(self, caller: str, name: str) -> bool:
        behind_nat = name in self.hidden and caller.startswith("plant")
        return not behind_nat and not self.breaks((caller, name))

    def breaks(self, pair: Pair) -> bool:
        return self.reset and pair in self.cut or self.stalls.get(pair[1]) == REFUSING

    async def serve(self, name: str, site: int, front: int, back: int) -> None:
        self.sites[name] = site

        async def link(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError, TypeError):
                caller = self.owner(inode_of(writer.get_extra_info("peername")[1], front))
                if caller and self.admits(caller, name):
                    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", back)
                    self.links[writer] = self.links[far_writer] = (caller, name)
                    there = self.pump(reader, far_writer, (caller, name))
                    await asyncio.gather(there, self.pump(far_reader, writer, (name, caller)))
                    del self.links[writer], self.links[far_writer]
                    return
            writer.close()

        await asyncio.start_server(link, "127.0.0.1", front, backlog=BACKLOG)

    async def obey(self, pipe: Connection) -> None:
        while True:
            verb, *words = await asyncio.to_thread(pipe.recv)
            if verb == "serve":
                await self.serve(*words)
            elif verb == "pid":
                self.pids[words[0]] = words[1]
            elif verb == "narrow":
                self.narrow = words[0]
            elif verb == "hide":
                self.hidden.add(words[0])
            else:
                if verb == "stall":
                    self.stalls = words[0]
                else:
                    self.cut, self.reset, self.delays = words
                for writer, pair in self.links.items():
                    if self.breaks(pair):
                        writer.transport.abort()
                self.changed.set()
                self.changed = asyncio.Event()
            pipe.send(None)


def main(pipe: Connection) -> None:
    with contextlib.suppress(EOFError):
        asyncio.run(Switch().obey(pipe))


class Net:
    def __init__(self) -> None:
        context = multiprocessing.get_context("spawn")
        self.pipe, far = context.Pipe()
        self.lock = context.Lock()
        self.process = context.Process(target=main, args=(far,), daemon=True)
        self.process.start()

    def tell(self, *words: object) -> None:
        with self.lock:
            self.pipe.send(words)
            self.pipe.recv()

    def split(self, side: list[str], rest: list[str], how: str) -> None:
        """`how` is silent (bytes are held), reset (links are broken) or one-way (only `side` is not heard)."""
        pairs = {(a, b) for a in side for b in rest}
        self.tell("cut", pairs if how == "one-way" else both_ways(pairs), how == "reset", {})

    def fray(self, cut: set[Pair], reset: bool, delays: dict[Pair, float]) -> None:
        """Cuts and slows single ways of links, so that a node may reach two others that cannot reach each other."""
        self.tell("cut", cut, reset, delays)

    def heal(self) -> None:
        self.tell("cut", set(), False, {})
        self.tell("narrow", set())

    def close(self) -> None:
        self.process.kill()
        self.process.join()
