"""Copies of a timed row that were read differently: laws.md, "Rows that were read in two ways"."""

from collections import Counter
from collections.abc import Hashable, Iterable, Iterator
from typing import NamedTuple

from ..format.fields import Id
from ..format.patches import Flag, Measure, Patch
from ..format.runs import Entry

ZONE = bytes([245] * 25)
UTC = 100_000


def offsets(seen: Iterable[Id]) -> list[int]:
    """In milliseconds, that of each zone mark."""
    numbers = (int.from_bytes(id[len(ZONE) :], "big") for id in seen if id.startswith(ZONE))
    return [(number - UTC) * 1000 for number in numbers if 0 < number < 2 * UTC]


class Marked(NamedTuple):
    entry: Entry
    patch: Patch
    offset: int | None

    @property
    def is_tied(self) -> bool:
        return isinstance(self.patch.content, Measure) and bool(self.patch.tie or self.patch.number)

    @property
    def by_mark(self) -> Hashable:
        """What it shares with its copies under laws 4."""
        own = self.patch.content
        if isinstance(own, Measure):
            return self.patch.row_mark, self.patch.at, own.value and own.value.number
        return self.patch.row_mark

    @property
    def fields(self) -> frozenset[tuple[str, str]]:
        return frozenset(self.patch.fields.pairs if self.patch.fields else ())


def marked(entry: Entry) -> Marked | None:
    """None unless it is a measurement or a flag with a row mark."""
    patch = entry.body
    if isinstance(patch, Patch) and patch.row_mark and isinstance(patch.content, Measure | Flag):
        return Marked(entry, patch, max(offsets(entry.seen), default=None))
    return None


# By their distances, and then by position.
Reading = dict[int, list[Marked]]


def _readings(patches: Iterable[Marked]) -> Iterator[Reading]:
    rows: dict[Hashable, Reading] = {}
    for it in patches:
        mark = it.patch.row_mark or 0
        row = it.patch.at, it.offset, it.is_tied, mark >> 30 if it.is_tied else it.by_mark
        rows.setdefault(row, {}).setdefault(mark, []).append(it)
    for by_mark in rows.values():
        marks = sorted(by_mark)
        yield {mark - marks[0]: by_mark[mark] for mark in marks}


def _content(reading: Reading) -> Hashable:
    return tuple((distance, first.patch.content) for distance, (first, *_) in reading.items())


def _rezoned(readings: Iterable[Reading]) -> list[list[Reading]]:
    counts = Counter[Hashable]()
    rows: dict[Hashable, list[Reading]] = {}
    for reading in readings:
        if (first := reading[0][0]).offset is None:
            continue
        if isinstance(own := first.patch.content, Measure) and not first.is_tied:
            likeness: Hashable = first.patch.row_mark, own.value and own.value.number
        else:
            likeness = _content(reading), tuple(copies[0].fields for copies in reading.values())
        row = first.patch.at + (first.offset or 0), likeness
        counts[row, first.offset] += 1
        rows.setdefault((row, counts[row, first.offset]), []).append(reading)
    return list(rows.values()) if any(len(row) > 1 for row in rows.values()) else []


def _misread(readings: Iterable[Reading]) -> Iterator[tuple[Reading, Reading]]:
    def schemas(reading: Reading) -> list[int]:
        return [it.entry.schema for copies in reading.values() for it in copies]

    alike: dict[Hashable, list[Reading]] = {}
    for reading in readings:
        if isinstance((patch := reading[0][0].patch).content, Measure):
            alike.setdefault((patch.at, _content(reading)), []).append(reading)
    for group in alike.values():
        earlier = [it for it in group if min(schemas(it)) < 5]
        if len(earlier) != 1 or max(schemas(earlier[0])) >= 5:
            continue
        own = earlier[0][0][0]
        fuller = [it for it in group if it[0][0].fields > own.fields]
        if fuller and sum(it[0][0].by_mark == own.by_mark for it in group) == 1:
            yield earlier[0], fuller[0]


class Rereads:
    """It holds for one set of patches."""

    def __init__(self, unsorted: Iterable[Marked]) -> None:
        patches = sorted(unsorted, key=lambda it: it.entry.position)
        readings = list(_readings(patches))
        rezoned: dict[Id, Hashable] = {
            it.entry.id: ("rezoned", row, distance)
            for row, group in enumerate(_rezoned(readings))
            for reading in group
            for distance, copies in reading.items()
            for it in copies
        }
        last_first = (it for it in reversed(patches) if it.entry.id in rezoned)
        followed = {it.by_mark: rezoned[it.entry.id] for it in last_first}
        self._kinships = {
            it.entry.id: followed.get(it.by_mark, it.by_mark) if it.offset is None else it.by_mark
            for it in patches
        } | rezoned
        self.misread = {
            it.entry.id: self._kinships[fuller[distance][0].entry.id]
            for reading, fuller in _misread(readings)
            for distance, copies in reading.items()
            for it in copies
        }
        self._kinships |= self.misread
        self._sets: dict[Hashable, list[Id]] = {}
        for id, kinship in self._kinships.items():
            self._sets.setdefault(kinship, []).append(id)

    def copies(self, id: Id) -> list[Id]:
        return self._sets[self._kinships[id]]
