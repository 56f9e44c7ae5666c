"""Each part's entries, put together from every trail in the record. A set of a lane's entries is a bit mask."""

import base64
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import cache

from .record import Json, Record


def basis_bytes(basis: str) -> bytes:
    return base64.urlsafe_b64decode(basis + "=" * (-len(basis) % 4))


@cache
def basis_ids(basis: str) -> tuple[str, ...]:
    """A basis is the CBOR of [[height, id], ...]."""
    data, at = basis_bytes(basis), 0

    def head() -> int:
        nonlocal at
        small = data[at] & 31
        size = 0 if small < 24 else 1 << (small - 24)
        at += 1 + size
        return int.from_bytes(data[at - size : at]) if size else small

    ids = []
    for _ in range(head()):
        _pair, _height, length = head(), head(), head()
        ids.append(data[at : at + length].hex())
        at += length
    return tuple(ids)


def is_failure(entry: Json) -> bool:
    """A finding whatever the plan says."""
    too_big = entry["kind"] == "measure" and "upper" in entry and float(entry["value"]) > float(entry["upper"])
    return entry["kind"] == "flag" or too_big


def written_at(receipt: Json) -> float:
    return datetime.fromisoformat(receipt["at"]).timestamp()


class Lane:
    def __init__(self) -> None:
        self.entries: dict[str, Json] = {}
        """Those that some trail showed. An entry that was lost may be known only by its id."""
        self._ids: list[str] = []
        self._bits: dict[str, int] = {}
        self._closures: dict[str, int] = {}
        self._described = 0

    def bit(self, id: str) -> int:
        if id not in self._bits:
            self._bits[id] = 1 << len(self._ids)
            self._ids.append(id)
        return self._bits[id]

    def link(self) -> None:
        for entry in sorted(self.entries.values(), key=lambda entry: entry["height"]):
            self._closures[entry["id"]] = self.bit(entry["id"]) | self.under(entry["parents"])
            self._described |= self.bit(entry["id"])

    def under(self, ids: Iterable[str]) -> int:
        """These entries and all their known ancestors."""
        mask = 0
        for id in ids:
            mask |= self._closures.get(id) or self.bit(id)
        return mask

    def at(self, basis: str) -> int:
        return self.under(basis_ids(basis))

    def exactly(self, ids: Iterable[str]) -> int:
        return sum(map(self.bit, set(ids)))

    def starting(self, prefix: str) -> int:
        return self.exactly(id for id in self._ids if id.startswith(prefix))

    def ids(self, mask: int) -> list[str]:
        return [id for id, digit in zip(self._ids, reversed(bin(mask)), strict=False) if digit == "1"]

    def describes(self, mask: int) -> bool:
        return not mask & ~self._described

    def of_kind(self, kind: str, mask: int = -1) -> list[Json]:
        return [entry for id, entry in self.entries.items() if entry["kind"] == kind and self._bits[id] & mask]

    def effects(self, receipts: Iterable[Json]) -> Iterator[tuple[Json, Json, Json]]:
        """The receipt, step and outcome of each step that took effect."""
        for receipt in receipts:
            submission = self.entries.get(receipt["parents"][0])
            if submission and receipt["verdict"] == "accepted":
                for step, outcome in zip(submission["steps"], receipt["outcomes"], strict=True):
                    yield receipt, step, outcome

    def name(self, mask: int) -> str:
        ids = self.ids(mask)
        entry = self.entries.get(ids[0], {})
        what = f"{entry.get('kind', 'entry')} {entry.get('source') or entry.get('key') or ''} {ids[0][:12]}"
        return what + (f" and {len(ids) - 1} more" if ids[1:] else "")


def read_lanes(record: Record) -> tuple[dict[str, Lane], dict[str, Json]]:
    """The lanes by part, and each distinct line of a trail, parsed."""
    lanes: dict[str, Lane] = defaultdict(Lane)
    parsed: dict[str, Json] = {}
    for call in record.answered("trail"):
        for line in call.lines:
            if line not in parsed:
                entry = parsed[line] = json.loads(line)
                lanes[call.part].entries.setdefault(entry["id"], entry)
    for lane in lanes.values():
        lane.link()
    return lanes, parsed
