"""The calls."""

import base64
import contextlib
import json
import shutil
import ssl
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from typing import Any, Literal, Self, Unpack, cast
from urllib.parse import urlencode, urlsplit

from .types import (
    Changes,
    DryRun,
    FileOptions,
    Listing,
    Loaded,
    LoadMode,
    OrderAnswer,
    PartStatus,
    Patch,
    Reading,
    Recall,
    Recorded,
    Status,
    Step,
    Synced,
    TableOptions,
    Uses,
    Work,
)


class Problem(Exception):
    """An error that the node answered. `code` is stable, and `retry_after_s` is set if trying again may help."""

    def __init__(self, status: int, code: str, detail: str, retry_after_s: int | None) -> None:
        super().__init__(f"{detail} ({code})")
        self.status = status
        self.code = code
        self.detail = detail
        self.retry_after_s = retry_after_s

    def __reduce__(self) -> tuple[type[Self], tuple[int, str, str, int | None]]:
        """So that it can pass from one process to another, as in a `multiprocessing.Pool`."""
        return type(self), (self.status, self.code, self.detail, self.retry_after_s)


class Undone(Exception):
    """A repeated order was accepted earlier, and is not known to hold now. `answer` has its receipt."""

    def __init__(self, answer: OrderAnswer) -> None:
        super().__init__(answer)
        self.answer = answer

    def __str__(self) -> str:
        return f"this is the receipt of an earlier order, and {'; '.join(self.answer['undone'])}: use a new key"


class Client:
    """One node. Each call has a connection of its own, so threads may share a client."""

    def __init__(self, url: str, token: str, *, tls: ssl.SSLContext | None = None, timeout_s: float = 600) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https"):
            raise ValueError(f"a node's URL starts with http:// or https://, unlike {url!r}")
        self._token = token
        self._tls = tls
        self._timeout_s = timeout_s

    @classmethod
    def for_folder(cls, data: Path | str) -> Self:
        """The node that runs on a data folder of this machine, with the owner's token."""
        try:
            import fcntl
        except ImportError:
            raise ConnectionError("no node runs on this system: give Client a node's URL and a token") from None

        # On a full disk, a node may have only a name to give its address.
        for path in [Path(data, "node.json"), *Path(data).glob(".node-at-*")]:
            with contextlib.suppress(FileNotFoundError), path.open() as running:
                try:
                    fcntl.flock(running, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    # Only a node that still runs holds the lock. Otherwise its port could be anyone's by now.
                    api = path.name.partition("-at-")[2] or json.load(running)["api"]
                    return cls(f"http://{api}", Path(data, "api-token").read_text().strip())
        raise ConnectionError(f"no node is running at {data}")

    def status(self) -> Status:
        return cast(Status, self._json("GET", "/v1/status"))

    def record(self, patches: Iterable[Patch], *, key: str | None = None) -> Recorded:
        """Saves all of the patches or none. With a key, the call is safe to repeat."""
        lines = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
        headers = {"Content-Type": b"application/jsonl"} | ({} if key is None else {"Idempotency-Key": key.encode()})
        return cast(Recorded, json.loads(self.call("POST", "/v1/patches", lines, headers)))

    def load(
        self,
        file: Path | str,
        *,
        mode: LoadMode = "plain",
        beside: Iterable[Path | str] = (),
        key: str | None = None,
        **options: Unpack[FileOptions],
    ) -> Loaded:
        """Saves what is new in an inspection file. If a row may be old or new, it raises `may-be-recorded`.

        `beside` has the plans that QIF results refer to. With a key, the call is safe to repeat in any mode.
        If this program and the tablet are in different time zones, a file with local times needs `utc_offset`.
        """
        path = Path(file)
        before, content, after = path.stat(), _in_base64(path), path.stat()
        # A pipe, or a file that changes while it is read, has no one time of writing.
        written_at_ns = after.st_mtime_ns if path.is_file() and before.st_mtime_ns == after.st_mtime_ns else None
        plans = {Path(plan).name: _in_base64(Path(plan)) for plan in beside}
        body = _given(
            name=path.name, base64=content, mode=mode, written_at_ns=written_at_ns, options=options, beside=plans
        )
        headers = {} if key is None else {"Idempotency-Key": key.encode()}
        seasons = ((datetime.now(UTC) - timedelta(days)).astimezone() for days in (0, 182))
        headers["Twinlaw-Utc-Offset"] = ", ".join(it.isoformat()[-len("+01:00") :] for it in seasons).encode()
        return cast(Loaded, json.loads(self.call("POST", "/v1/files", json.dumps(body).encode(), headers)))

    def order(
        self,
        steps: Iterable[Step],
        *,
        key: str,
        by: str,
        min_copies: int | None = None,
        min_sites: int | None = None,
        allow_stale: bool | None = None,
    ) -> OrderAnswer:
        """A rejected order is an answer and raises nothing, so look at `verdict`.

        A repeat gets the first receipt. If an accepted order no longer holds, as when its part has become an escape,
        this raises `Undone`.
        """
        body = _given(
            key=key, by=by, steps=list(steps), min_copies=min_copies, min_sites=min_sites, allow_stale=allow_stale
        )
        answer = cast(OrderAnswer, self._json("POST", "/v1/orders", body))
        if "undone" in answer:
            raise Undone(answer)
        return answer

    def dry_run(self, steps: Iterable[Step], *, key: str = "a dry run", by: str = "a dry run") -> DryRun:
        """Writes nothing, and gives every blocker of an order, or each status that it would change."""
        return cast(DryRun, self._json("POST", "/v1/dry-run", {"key": key, "by": by, "steps": list(steps)}))

    def follow(self, *parts: str) -> None:
        """Adds parts to a tablet's work list."""
        self._json("PATCH", "/v1/worklist", {"add": parts})

    def unfollow(self, *parts: str) -> None:
        self._json("PATCH", "/v1/worklist", {"drop": parts})

    def work(self, *parts: str) -> list[Work]:
        """What a tablet has still to measure and to send, on these parts or on its whole work list."""
        if parts:
            return cast(dict[str, list[Work]], self._json("POST", "/v1/work", {"parts": parts}))["parts"]
        found, after = [], ""
        while after is not None:
            page = json.loads(self.call("GET", f"/v1/work?{urlencode({'after': after, 'limit': 10_000})}"))
            found += page["parts"]
            after = page["next"]
        return found

    def sync(self, peer: str | None = None) -> Synced:
        return cast(Synced, self._json("POST", "/v1/sync", _given(peer=peer)))

    def reading(self, part: str, *, basis: str | None = None, wait_ms: int = 0, laws: int | None = None) -> Reading:
        """It warns if the part is stale at this tablet, or the node holds a recall that will make its status worse."""
        asked = _given(part=part, basis=basis, wait_ms=wait_ms, laws=laws)
        with self._open("POST", "/v1/reading", json.dumps(asked).encode()) as response:
            if response.getheader("Twinlaw-Recalled"):
                warnings.warn(f"a recall covers part {part!r}, and its reading does not show that yet", stacklevel=2)
            if response.getheader("Twinlaw-Stale"):
                warnings.warn(f"part {part!r} is stale at this tablet: follow it, and sync with a plant", stacklevel=2)
            return cast(Reading, json.loads(response.read()))

    def trail(self, part: str, *, basis: str | None = None) -> list[dict[str, Any]]:
        lines = self.call("POST", "/v1/trail", json.dumps(_given(part=part, basis=basis)).encode())
        return [json.loads(line) for line in lines.splitlines()]

    def values(self, part: str, *, basis: str | None = None) -> list[dict[str, Any]]:
        """The measurements that count, each with its `id`, its corrected `value`, and whether it is `mismatched`."""
        answer = self.call("POST", "/v1/values", json.dumps(_given(part=part, basis=basis)).encode())
        return list(json.loads(answer)["values"])

    def parts(
        self,
        *statuses: PartStatus,
        prefix: str | None = None,
        tag: str | None = None,
        gauge: str | None = None,
        writer: str | None = None,
        fields: Mapping[str, str] | None = None,
    ) -> Listing:
        """Every part that meets all the filters given, at one frontier."""
        query = _given(status=",".join(statuses) or None, prefix=prefix, tag=tag, gauge=gauge, writer=writer)
        query["field"] = _pairs(fields)
        parts = []
        while True:
            page = json.loads(self.call("GET", f"/v1/parts?{urlencode(query, doseq=True)}"))
            parts += page["parts"]
            if page["next"] is None:
                withheld = page.get("withheld", [])
                return Listing(parts=parts, withheld=withheld, frontier=page["frontier"], changes=page["changes"])
            query["after"] = page["next"]

    def uses(self, *parts: str) -> Uses:
        """These parts and every assembly above them."""
        return cast(Uses, self._json("POST", "/v1/uses", {"parts": parts}))

    def frontier(self) -> dict[str, Any]:
        """A name for all that the node holds now. Tables that are made at one frontier agree with each other."""
        return cast(dict[str, Any], self._json("GET", "/v1/frontier"))

    def table(
        self,
        table: Literal["measurements", "findings", "dispositions"],
        output: Path | str,
        **options: Unpack[TableOptions],
    ) -> str:
        """Saves a whole table or nothing, and gives its frontier's hash. It is Parquet unless the name ends in .csv."""
        path = Path(output)
        asked = {"table": table, "format": "csv" if path.suffix.lower() == ".csv" else "parquet", **options}
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".") as folder:
            draft = Path(folder, "draft")
            with self._open("POST", "/v1/table", json.dumps(asked).encode()) as response, draft.open("wb") as file:
                shutil.copyfileobj(response, file, 1 << 20)
                # A read of a given size does not notice that a body is shorter than its Content-Length.
                if response.length:
                    raise IncompleteRead(b"", response.length)
            draft.replace(path)
        return str(response.getheader("Twinlaw-Frontier"))

    def recall(self, gauge: str, *, key: str, by: str, text: str, since: str | None = None) -> OrderAnswer:
        """Voids a gauge's values on every part, also later ones. `recalls` tells when those held now are done.

        With `since`, in RFC 3339, the values that are known to be older are spared.
        """
        step: Step = {"kind": "recall", "gauge": gauge, "text": text}
        return self.order([step if since is None else step | {"since": since}], key=key, by=by)

    def recall_lot(self, fields: Mapping[str, str], *, key: str, by: str, text: str) -> OrderAnswer:
        """Holds every part that has all of these fields, also later ones."""
        return self.order([{"kind": "recall", "having": dict(fields), "text": text}], key=key, by=by)

    def end_lot_recall(self, fields: Mapping[str, str], *, key: str, by: str, text: str) -> OrderAnswer:
        """Says that the lot is sound after all, which lifts the recall's holds."""
        return self.order([{"kind": "end-recall", "having": dict(fields), "text": text}], key=key, by=by)

    def end_recall(self, gauge: str, *, key: str, by: str, text: str) -> OrderAnswer:
        """Lets the gauge's values count again, if they are dated from now on."""
        return self.order([{"kind": "end-recall", "gauge": gauge, "text": text}], key=key, by=by)

    def resolve(self, part: str, taken: Literal["before", "after"], *, key: str, by: str, text: str) -> OrderAnswer:
        """Says when the patches of a part's contests were taken, against the orders that they may or may not follow."""
        return self.order([{"kind": "resolve", "part": part, "taken": taken, "text": text}], key=key, by=by)

    def resolve_recall(self, recall: str, *, key: str, by: str, text: str, ended: str | None = None) -> OrderAnswer:
        """Confirms the end of a recall that is in doubt, or corrects it to `ended`, which is in RFC 3339."""
        step: Step = {"kind": "resolve", "recall": recall, "text": text}
        return self.order([step if ended is None else step | {"ended": ended}], key=key, by=by)

    def recalls(self) -> list[Recall]:
        return cast(dict[str, list[Recall]], self._json("GET", "/v1/recalls"))["recalls"]

    def changes(self, after: str | None = None, *, wait_ms: int = 0) -> Changes:
        """One page. Give its `cursor` as the next call's `after`."""
        return cast(Changes, self._json("GET", f"/v1/changes?{urlencode(_given(after=after, wait_ms=wait_ms))}"))

    def photo(self, photo_id: str) -> bytes:
        return self.call("GET", f"/v1/photo?{urlencode({'id': photo_id})}")

    def call(
        self, method: str, target: str, body: bytes | None = None, headers: dict[str, bytes] | None = None
    ) -> bytes:
        """Any call, with the answer's exact bytes."""
        with self._open(method, target, body, headers) as response:
            return response.read()

    @contextlib.contextmanager
    def _open(
        self, method: str, target: str, body: bytes | None, headers: dict[str, bytes] | None = None
    ) -> Iterator[HTTPResponse]:
        connection = (
            HTTPSConnection(self._url.netloc, timeout=self._timeout_s, context=self._tls)
            if self._url.scheme == "https"
            else HTTPConnection(self._url.netloc, timeout=self._timeout_s)
        )
        usual = {"Authorization": f"Bearer {self._token}".encode(), "Content-Type": b"application/json"}
        try:
            connection.request(method, self._url.path.rstrip("/") + target, body, usual | (headers or {}))
            response = connection.getresponse()
            if response.length is None and not response.chunked:
                raise ConnectionError("the answer does not say how long it is, so it may have been cut short")
            if response.status == 200:
                yield response
                return
            answer = response.read()
        except IncompleteRead as cut:
            raise ConnectionError("the answer was cut short") from cut
        finally:
            connection.close()
        if response.getheader("Content-Type") != "application/problem+json":
            raise ConnectionError(f"something other than a node answered {response.status} {response.reason}")
        problem, retry_after = json.loads(answer), response.getheader("Retry-After")
        raise Problem(response.status, problem["code"], problem["detail"], int(retry_after) if retry_after else None)

    def _json(self, method: str, target: str, body: object = None) -> object:
        return json.loads(self.call(method, target, None if body is None else json.dumps(body).encode()))


def _in_base64(file: Path) -> str:
    return base64.b64encode(file.read_bytes()).decode()


def _pairs(fields: Mapping[str, str] | None) -> list[str]:
    # A search takes `=` and `_` in a name alike.
    return [f"{name.replace('=', '_')}={text}" for name, text in (fields or {}).items()]


def _given(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}
