"""A stand-in for S3 on loopback, which serves folders. Each bucket can be far away, fail, hang or lie."""

import asyncio
import collections
import contextlib
import threading
from pathlib import Path
from typing import Literal

Trouble = Literal["failing", "hanging", "lying", "forgetting"]
# For TCP and TLS, on a new connection.
HANDSHAKE_ROUND_TRIPS = 2


class Buckets:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.round_trip_s: dict[str, float] = {}
        self.trouble: dict[str, Trouble] = {}
        self.ranges: collections.Counter[str] = collections.Counter()
        loop = asyncio.new_event_loop()
        server = loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", 0, backlog=1024))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        address = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        self.env = {"AWS_ENDPOINT_URL_S3": address, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
        self.env["NO_PROXY"] = "127.0.0.1"

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        round_trips = 1 + HANDSHAKE_ROUND_TRIPS
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError), contextlib.closing(writer):
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = dict(line.lower().split(": ", 1) for line in lines)
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                method, path, _ = first.split(" ")
                bucket = path.split("/")[1]
                await asyncio.sleep(round_trips * self.round_trip_s.get(bucket, 0))
                while self.trouble.get(bucket) == "hanging":
                    await asyncio.sleep(0.1)
                status, more, content = self.answer(method, bucket, self.root / path[1:], headers, body)
                head = f'HTTP/1.1 {status} X\r\nETag: "1"\r\n{more}Content-Length: {len(content)}\r\n\r\n'
                writer.write(head.encode() + content)
                await writer.drain()
                round_trips = 1

    def answer(
        self, method: str, bucket: str, file: Path, headers: dict[str, str], body: bytes
    ) -> tuple[int, str, bytes]:
        trouble = self.trouble.get(bucket)
        if trouble == "failing":
            return 503, "", b"<Error><Code>SlowDown</Code></Error>"
        if method == "PUT":
            if "if-none-match" in headers and file.exists():
                return 412, "", b""
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(body)
            return 200, "", b""
        is_object = "objects" in file.parts
        if not file.exists() or (trouble == "forgetting" and is_object):
            return 404, "", b"<Error><Code>NoSuchKey</Code></Error>"
        size = file.stat().st_size
        first, last = map(int, headers.get("range", f"bytes=0-{size}").removeprefix("bytes=").split("-"))
        with file.open("rb") as opened:
            opened.seek(first)
            content = opened.read(last + 1 - first)
        if trouble == "lying" and is_object:
            content = content[::-1]
        if "range" not in headers:
            return 200, "", content
        self.ranges[bucket] += 1
        return 206, f"Content-Range: bytes {first}-{first + len(content) - 1}/{size}\r\n", content
