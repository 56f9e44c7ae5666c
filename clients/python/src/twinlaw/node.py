"""One call to one node, with a check that its answer is whole."""

import contextlib
import io
import json
import secrets
import shutil
import socket
import ssl
import threading
from collections.abc import Iterator, Sequence
from email.message import Message
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import BinaryIO, NamedTuple
from urllib.parse import urlsplit

from .errors import Problem

# A call may rightly take minutes. So while there is another plant to turn to, the node is asked this often whether it is
# alive, and has this long to say so or to take a connection.
ASKING_S = 2
SILENT_S = 5

PARQUET_MAGIC = b"PAR1"
CUT_SHORT = "the answer was cut short"


class Reply(NamedTuple):
    headers: Message
    body: bytes


class Node:
    def __init__(self, url: str, token: str, tls: ssl.SSLContext | None, timeout_s: float, *, is_watched: bool) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https"):
            raise ValueError(f"a node's URL starts with http:// or https://, unlike {url!r}")
        self._token = token
        self._tls = tls
        self._timeout_s = timeout_s
        self._is_watched = is_watched

    def call(
        self, method: str, target: str, body: bytes | None = None, headers: dict[str, bytes] | None = None
    ) -> Reply:
        answer = io.BytesIO()
        return Reply(self.download(method, target, body, headers, answer), answer.getvalue())

    def download(
        self, method: str, target: str, body: bytes | None, headers: dict[str, bytes] | None, file: BinaryIO
    ) -> Message:
        """Writes the answer to an empty file, and gives its headers. It raises unless the answer is whole."""
        mark = secrets.token_hex(16).encode()
        with self._answering(method, target, body, {"Twinlaw-End": mark} | (headers or {})) as response:
            shutil.copyfileobj(response, file, 1 << 20)
            _require_whole(response, file, mark)
            return response.headers

    def lines(self, target: str, lines: Sequence[bytes]) -> Iterator[bytes]:
        """Posts JSON Lines, and gives a line in answer to each as that comes."""
        with self._answering("POST", target, b"\n".join(lines), {"Content-Type": b"application/jsonl"}) as response:
            for _ in lines:
                if not (line := response.readline()).endswith(b"\n"):
                    raise ConnectionError(CUT_SHORT)
                yield line

    @contextlib.contextmanager
    def _answering(
        self, method: str, target: str, body: bytes | None, headers: dict[str, bytes]
    ) -> Iterator[HTTPResponse]:
        usual = {"Authorization": f"Bearer {self._token}".encode(), "Content-Type": b"application/json"}
        try:
            with self._connected() as connection:
                connection.request(method, self._path(target), body, usual | headers)
                with connection.getresponse() as response:
                    if response.length is None and not response.chunked:
                        raise ConnectionError("the answer does not say how long it is, so it may have been cut short")
                    if response.status != 200:
                        raise _error_in(response)
                    yield response
        except HTTPException as cut:
            raise ConnectionError(CUT_SHORT) from cut

    def _path(self, target: str) -> str:
        return self._url.path.rstrip("/") + target

    def _connection(self, timeout_s: float) -> HTTPConnection:
        if self._url.scheme == "https":
            return HTTPSConnection(self._url.netloc, timeout=timeout_s, context=self._tls)
        return HTTPConnection(self._url.netloc, timeout=timeout_s)

    @contextlib.contextmanager
    def _connected(self) -> Iterator[HTTPConnection]:
        connect_s = min(self._timeout_s, SILENT_S) if self._is_watched else self._timeout_s
        ended = threading.Event()
        with contextlib.closing(self._connection(connect_s)) as connection:
            connection.connect()
            connection.sock.settimeout(self._timeout_s)
            if self._is_watched:
                threading.Thread(target=self._watch, args=(connection.sock, ended), daemon=True).start()
            try:
                yield connection
            finally:
                ended.set()

    def _watch(self, call: socket.socket, ended: threading.Event) -> None:
        """Breaks the call off if the node falls silent."""
        while not ended.wait(ASKING_S):
            if self._is_silent():
                with contextlib.suppress(OSError):
                    # This goes round TLS, whose state belongs to the calling thread.
                    socket.socket.shutdown(call, socket.SHUT_RDWR)
                return

    def _is_silent(self) -> bool:
        """A stopping node fails `/health` or takes no connection, and still answers the calls that it has."""
        with contextlib.closing(self._connection(SILENT_S)) as connection:
            try:
                connection.request("GET", self._path("/health"))
                connection.getresponse().close()
            except (OSError, HTTPException) as error:
                return isinstance(error, OSError) and not isinstance(error, ConnectionError | ssl.SSLError)
        return False


def _error_in(response: HTTPResponse) -> Exception:
    if response.getheader("Content-Type") != "application/problem+json":
        return ConnectionError(f"something other than a node answered {response.status} {response.reason}")
    problem, retry_after = json.loads(response.read()), response.getheader("Retry-After")
    return Problem(response.status, problem["code"], problem["detail"], int(retry_after) if retry_after else None)


def _require_whole(response: HTTPResponse, file: BinaryIO, mark: bytes) -> None:
    """A proxy can give a cut answer sound chunks or a length, so only the answer's own end shows that it is whole."""
    size = file.tell()
    file.seek(max(size - len(mark), 0))
    tail = file.read()
    if tail == mark:
        file.truncate(size - len(mark))
        return
    # An earlier release sends no mark. It gives CSV only to a caller whose HTTP shows a cut, and Parquet has an end.
    is_parquet = "parquet" in response.headers.get_content_type()
    is_cut_parquet = is_parquet and not (size > len(PARQUET_MAGIC) and tail.endswith(PARQUET_MAGIC))
    # A read of a given size does not notice that a body is shorter than its Content-Length.
    if response.length or response.getheader("Twinlaw-End") or is_cut_parquet:
        raise ConnectionError(CUT_SHORT)
