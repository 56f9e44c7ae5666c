"""The calls."""

import base64
import contextlib
import hashlib
import json
import os
import ssl
import tempfile
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from email.message import Message
from pathlib import Path
from typing import Any, Literal, Self, Unpack, cast
from urllib.parse import urlencode

from .batches import Batch, in_batches, submit_one
from .errors import Outcome, SomeFailed
from .failover import Failover, Repeat
from .node import Node
from .progress import counting
from .types import (
    Changes,
    DryRun,
    FileOptions,
    Listing,
    Loaded,
    LoadMode,
    Need,
    Order,
    OrderAnswer,
    Original,
    PartStatus,
    Patch,
    Reading,
    Recall,
    Recorded,
    Status,
    Step,
    Synced,
    TableOptions,
    ToSign,
    Uses,
    Warranted,
    Work,
)

# How long a client that was given a list of plants goes on trying, unless it is told otherwise.
RETRY_S = 60


class Client:
    """One node, or several plants of one fleet. Each call has a connection of its own, so threads may share a client.

    With a list of URLs, the client keeps to one plant until that is dead, silent or answers 503, and then turns to the
    next. It repeats reads and orders there, an order under the same key, for up to `retry_s`, and never calls a plant
    again before its `Retry-After`. With one URL, it tries once unless `retry_s` is given.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        tls: ssl.SSLContext | None = None,
        timeout_s: float = 600,
        retry_s: float | None = None,
    ) -> None:
        urls, usual_s = ([url], 0) if isinstance(url, str) else (list(url), RETRY_S)
        if not urls:
            raise ValueError("a client needs at least one URL")
        nodes = [Node(it, token, tls, timeout_s, is_watched=len(urls) > 1) for it in urls]
        self._failover = Failover(nodes, usual_s if retry_s is None else retry_s)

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
        keep: bool = False,
        options_file: Path | str | None = None,
        **options: Unpack[FileOptions],
    ) -> Loaded:
        """Saves what is new in an inspection file. If a row may be old or new, it raises `may-be-recorded`.

        `beside` has the plans that QIF results refer to. With a key, the call is safe to repeat in any mode.
        If this program and the tablet are in different time zones, a file with local times needs `utc_offset`.
        With `keep`, the file's bytes are saved too, up to 32 MiB, and `original` gives them back at any plant.
        `options_file` is a saved file of options, as for `twinlaw record --options`.
        """
        path = Path(file)
        before, content, after = path.stat(), _in_base64(path), path.stat()
        # A pipe, or a file that changes while it is read, has no one time of writing.
        written_at_ns = after.st_mtime_ns if path.is_file() and before.st_mtime_ns == after.st_mtime_ns else None
        plans = {Path(plan).name: _in_base64(Path(plan)) for plan in beside}
        body = _given(
            name=path.name, base64=content, mode=mode, written_at_ns=written_at_ns, options=options, beside=plans
        )
        saved = None if options_file is None else Path(options_file).read_text("utf-8-sig")
        # A tablet of an earlier release refuses these fields.
        body |= _given(keep=keep or None, saved_options=saved)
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
        return self._failover.run(Repeat.ANYWHERE, lambda node: submit_one(node, json.dumps(body).encode()))

    def orders(self, orders: Iterable[Order], *, progress: Callable[[int], None] | None = None) -> list[OrderAnswer]:
        """Submits many orders, far faster than one at a time. Each is decided alone, and each part's orders in turn.

        An order that is bad or `Undone` stops no other, and `SomeFailed` is raised at the end. After any other error, it is
        safe to submit them all again. `progress` is told how many have been answered. Without it, a terminal shows that.
        """
        outcomes: list[Outcome] = []
        with counting("orders answered", progress) as count_one:
            for lines in in_batches(orders):
                outcomes += self._failover.run(Repeat.ANYWHERE, Batch(lines, count_one).submit)
        answers = [it for it in outcomes if not isinstance(it, Exception)]
        if len(answers) < len(outcomes):
            raise SomeFailed(outcomes)
        return answers

    def dry_run(self, steps: Iterable[Step], *, key: str = "a dry run", by: str = "a dry run") -> DryRun:
        """Writes nothing, and gives every blocker of an order, or each status that it would change."""
        return cast(DryRun, self._json("POST", "/v1/dry-run", {"key": key, "by": by, "steps": list(steps)}))

    def follow(self, *parts: str) -> None:
        """Adds parts to a tablet's work list."""
        self._json("PATCH", "/v1/worklist", {"add": parts}, Repeat.HERE)

    def unfollow(self, *parts: str) -> None:
        self._json("PATCH", "/v1/worklist", {"drop": parts}, Repeat.HERE)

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
        return cast(Synced, self._json("POST", "/v1/sync", _given(peer=peer), Repeat.HERE))

    def reading(
        self,
        part: str,
        *,
        basis: str | None = None,
        wait_ms: int = 0,
        laws: int | None = None,
        known_at: str | None = None,
    ) -> Reading:
        """It warns if the part is stale at this tablet, or is owed a void or a hold that makes it worse.

        With `known_at`, in RFC 3339, it shows what plants knew then, and warns if some entries have no date.
        """
        asked = _given(part=part, basis=basis, wait_ms=wait_ms, laws=laws, known_at=known_at)
        reply = self._failover.run(Repeat.ANYWHERE, lambda node: node.call("POST", "/v1/reading", _encoded(asked)))
        if reply.headers["Twinlaw-Recalled"]:
            cause = f"a recall covers part {part!r}, or the part rests on a file's value that may be a struck one again"
            warnings.warn(f"{cause}, and its reading does not show that yet", stacklevel=2)
        if reply.headers["Twinlaw-Stale"]:
            warnings.warn(f"part {part!r} is stale at this tablet: follow it, and sync with a plant", stacklevel=2)
        _warn_if_undated(part, reply.headers)
        return cast(Reading, json.loads(reply.body))

    def trail(self, part: str, *, basis: str | None = None) -> list[dict[str, Any]]:
        lines = self._read("POST", "/v1/trail", _given(part=part, basis=basis))
        return [json.loads(line) for line in lines.splitlines()]

    def values(self, part: str, *, basis: str | None = None) -> list[dict[str, Any]]:
        """The measurements that count, each with its `id`, its corrected `value`, and whether it is `mismatched`."""
        answer = self._read("POST", "/v1/values", _given(part=part, basis=basis))
        return list(json.loads(answer)["values"])

    def originals(self, part: str, *, basis: str | None = None) -> list[Original]:
        """The files that the part's patches were loaded from, the earliest load first."""
        answer = self._json("POST", "/v1/originals", _given(part=part, basis=basis))
        return cast(dict[str, list[Original]], answer)["originals"]

    def original(self, load: Original) -> bytes:
        """The bytes of one of `originals`, checked against its hash. It raises `LookupError` if they were not kept."""
        if load["photo"] is None:
            raise LookupError(f"{load['name']!r} was loaded without `keep`, so the history has only its hash")
        content = self.photo(load["photo"])
        if hashlib.sha256(content).hexdigest() != load["sha256"]:
            raise ValueError(f"the bytes that were kept for {load['name']!r} do not have its hash")
        return content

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

        # A page's `next` means nothing to another plant, so a listing begins again there.
        def list_at(node: Node) -> Listing:
            parts, asked = [], dict(query)
            while True:
                page = json.loads(node.call("GET", f"/v1/parts?{urlencode(asked, doseq=True)}").body)
                parts += page["parts"]
                if page["next"] is None:
                    withheld = page.get("withheld", [])
                    return Listing(parts=parts, withheld=withheld, frontier=page["frontier"], changes=page["changes"])
                asked["after"] = page["next"]

        return self._failover.run(Repeat.ANYWHERE, list_at)

    def uses(self, *parts: str) -> Uses:
        """These parts and every assembly above them."""
        return cast(Uses, self._json("POST", "/v1/uses", {"parts": parts}))

    def frontier(self) -> dict[str, Any]:
        """A name for all that the node holds now. Tables that are made at one frontier agree with each other."""
        return cast(dict[str, Any], self._json("GET", "/v1/frontier"))

    def table(
        self,
        table: Literal["measurements", "findings", "dispositions", "releases", "stamps"],
        output: Path | str,
        **options: Unpack[TableOptions],
    ) -> str:
        """Saves a whole table or nothing, and gives its frontier's hash. It is Parquet unless the name ends in .csv."""
        path = Path(output)
        asked = {"table": table, "format": "csv" if path.suffix.lower() == ".csv" else "parquet", **options}
        return str(self._save("/v1/table", asked, path)["Twinlaw-Frontier"])

    def export(
        self,
        part: str,
        output: Path | str,
        *,
        basis: str | None = None,
        frontier: Mapping[str, Any] | None = None,
        photos: bool = False,
        as_held: bool = False,
        known_at: str | None = None,
    ) -> None:
        """Saves a part's history for an auditor, whole or not at all. `twinlaw replay` checks the file.

        `as_held` does without any void or hold that the part is owed, so the file may read better than the part is.
        With `known_at`, the file reads as `reading` does for that time.
        """
        asked = _given(part=part, basis=basis, frontier=frontier, photos=photos, as_held=as_held or None)
        _warn_if_undated(part, self._save("/v1/export", asked | _given(known_at=known_at), Path(output)))

    def needs(self, part: str) -> list[Need]:
        """How each stamp that the part's release needs stands. It is empty if no stamp is required."""
        return cast(dict[str, list[Need]], self._json("POST", "/v1/needs", {"part": part}))["needs"]

    def to_sign(
        self, steps: Iterable[Step], *, credential: str, role: str, operation: str | None = None
    ) -> list[ToSign]:
        """Prepares a stamp for each `release`, `dispose` or `revise`, and saves nothing. A badge has the credential."""
        asked = _given(credential=credential, role=role, operation=operation, steps=list(steps))
        return cast(dict[str, list[ToSign]], self._json("POST", "/v1/to-sign", asked))["stamps"]

    def stamp(self, stamps: Iterable[ToSign], sign: Callable[[bytes], bytes], *, by: str) -> Recorded | OrderAnswer:
        """Signs and saves stamps, within 5 minutes of `to_sign`: as patches at a tablet, or as one order at a plant.

        `sign` gives the Ed25519 signature of 32 bytes, so the key can be in a badge or in a smart card.
        """
        signed = [(it["part"], it["stamp"], sign(bytes.fromhex(it["digest"])).hex()) for it in stamps]
        key = f"stamp-{hashlib.sha256(json.dumps([by, signed]).encode()).hexdigest()}"
        if self.status()["role"] == "tablet":
            patches = [Patch(kind="stamp", part=part, stamp=it, signature=mark, by=by) for part, it, mark in signed]
            return self.record(patches, key=key)
        steps = [Step(kind="stamp", part=part, stamp=it, signature=mark) for part, it, mark in signed]
        return self.order(steps, key=key, by=by)

    def people(self) -> list[Warranted]:
        """The warrants that a plant has on the record."""
        return cast(dict[str, list[Warranted]], self._json("GET", "/v1/people"))["people"]

    def withdraw(self, stamp: str, *, key: str, by: str, text: str, since: str | None = None) -> OrderAnswer:
        """Withdraws the stamps of a person's public key for good, and holds their parts.

        With `since`, in RFC 3339, the stamps that a plant had before then are spared.
        """
        step: Step = {"kind": "recall", "stamp": stamp, "text": text}
        return self.order([step if since is None else step | {"since": since}], key=key, by=by)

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
        """One page. Give its `cursor` as the next call's `after`.

        A cursor is of one plant. Once the client has turned to another, this may raise `stale-cursor`: list again.
        """
        return cast(Changes, self._json("GET", f"/v1/changes?{urlencode(_given(after=after, wait_ms=wait_ms))}"))

    def photo(self, photo_id: str) -> bytes:
        return self.call("GET", f"/v1/photo?{urlencode({'id': photo_id})}")

    def call(
        self, method: str, target: str, body: bytes | None = None, headers: dict[str, bytes] | None = None
    ) -> bytes:
        """Any call, with the answer's exact bytes. It is repeated only if it is a GET, or has an `Idempotency-Key`."""
        is_keyed = any(name.lower() == "idempotency-key" for name in headers or {})
        repeat = Repeat.ANYWHERE if method == "GET" else Repeat.HERE if is_keyed else Repeat.NEVER
        return self._failover.run(repeat, lambda node: node.call(method, target, body, headers).body)

    def _json(self, method: str, target: str, body: object = None, repeat: Repeat = Repeat.ANYWHERE) -> object:
        return json.loads(self._read(method, target, body, repeat))

    def _read(self, method: str, target: str, body: object, repeat: Repeat = Repeat.ANYWHERE) -> bytes:
        return self._failover.run(repeat, lambda node: node.call(method, target, _encoded(body)).body)

    def _save(self, target: str, asked: object, path: Path) -> Message:
        """The file at `path` is replaced only by a whole answer. Gives that answer's headers."""
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".") as folder:
            draft = Path(folder, "draft")

            def fetch(node: Node) -> Message:
                with draft.open("w+b") as file:
                    headers = node.download("POST", target, _encoded(asked), None, file)
                    file.flush()
                    os.fsync(file.fileno())
                    return headers

            headers = self._failover.run(Repeat.ANYWHERE, fetch)
            draft.replace(path)
        return headers


def _warn_if_undated(part: str, headers: Message) -> None:
    if count := int(headers["Twinlaw-Undated"] or 0):
        cause = f"{count} entries of part {part!r} or its components are undated"
        warnings.warn(f"{cause}, so plants may have known more at that time", stacklevel=3)


def _encoded(body: object) -> bytes | None:
    return None if body is None else json.dumps(body).encode()


def _in_base64(file: Path) -> str:
    return base64.b64encode(file.read_bytes()).decode()


def _pairs(fields: Mapping[str, str] | None) -> list[str]:
    # A search takes `=` and `_` in a name alike.
    return [f"{name.replace('=', '_')}={text}" for name, text in (fields or {}).items()]


def _given(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}
