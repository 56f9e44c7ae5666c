"""A lane's voids of gauges, and its recalls: laws.md, "Measurements" and "Recalls"."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import reduce
from operator import xor
from typing import NamedTuple

from ..format import hashes
from ..format.fields import Id
from ..format.records import Fields
from ..format.submissions import EndRecall, Recall, Void
from .bags import Bag, Bags, keep_if

RECALLS = "twinlaw/recalls"
UNDATED = b"\xff" * 32
BEHIND = b"\xfb" * 32
SPAN = b"\xfa" * 24


def span_marks(seen: Iterable[Id]) -> set[Id]:
    return {id for id in seen if id.startswith(SPAN)}


def label(of: str | Fields) -> str:
    whole = of if isinstance(of, str) else ", ".join(f"{name}={text}" for name, text in of.pairs)
    return whole.encode()[:1024].decode(errors="ignore")


def _least(recalls: Iterable[Recall]) -> Recall:
    def rank(it: Recall) -> tuple[bool, object, bool, int, str]:
        return isinstance(it.of, str), it.of, it.since is not None, it.since or 0, it.text

    return min(recalls, key=rank)


class End(NamedTuple):
    at: int
    must_be_seen: bool
    round: int = 0


def _ends(void: Void) -> list[End]:
    return (
        [] if void.before is None else [End(void.before, bool(void.must_be_seen), void.round or 0)]
    )


def _end(ends: Collection[End]) -> End:
    """The one that holds among several of one recall."""
    if resolved := [end for end in ends if end.round > 0]:
        return max(resolved, key=lambda end: (end.round, end.at))
    return min((end for end in ends if end.must_be_seen), default=max(ends))


class Voiding(NamedTuple):
    """What all the voids of one gauge come to. `mark` is None if none of them is plain.

    `older` has each `since`, ascending, with what strikes the values that are known to be older.
    """

    mark: Id | None
    ends_to_see: frozenset[Id]
    ends_in_doubt: frozenset[Id]
    strikes_undated: bool
    recalled: bool
    cut_off: int | None
    voided_at: int
    text: str
    older: tuple[tuple[int, "Voiding | None"], ...] = ()
    heeds_spans: bool = False

    @property
    def since(self) -> int | None:
        return self.older[0][0] if self.older and self.older[0][1] is None else None

    @property
    def demanded(self) -> frozenset[Id]:
        return self.ends_to_see | ({self.mark} if self.mark is not None else set())

    def strikes(self, seen: frozenset[Id], at: int) -> bool:
        marks = span_marks(seen) if self.older and self.heeds_spans else set()
        latest = at + int.from_bytes(max(marks, default=SPAN)[len(SPAN) :], "big")
        for since, rest in self.older:
            if latest < since and BEHIND not in seen:
                return rest is not None and rest.strikes(seen, at)
        unseen = not self.demanded <= seen or (self.strikes_undated and UNDATED in seen)
        return unseen or self.recalled or (self.cut_off is not None and at < self.cut_off)


class RecallValue(NamedTuple):
    of: str | Fields
    since: int | None
    text: str
    ended: int | None


class Gauges:
    """`voids` has each copy's effect id, step, time and laws, by gauge.

    `old_ends` has the voids that give an end which is in doubt unless another holds.
    """

    def __init__(self) -> None:
        self.voids = Bags[str, tuple[Id, Void, int, int]]()
        self._recalls = Bags[Id, Recall]()
        self._ends = Bags[Id, End]()
        self._end_copies = Bags[Id, tuple[frozenset[Id], Recall, int]]()
        self._renewed: dict[Id, Id] = {}
        self._open: set[Id] = set()
        self.old_ends = Bag[Void]()

    def voiding(self, gauge: str, laws: int) -> Voiding:
        """The gauge must have a void."""
        voids, bounds = self.voids[gauge], defaultdict[Id | None, list[int]](list)
        unbounded = {void.recall for _, void, _, _ in voids if void.since is None or laws < 4}
        for _, void, _, _ in voids:
            if void.since is not None and void.recall not in unbounded:
                bounds[void.recall].append(void.since)
        older = []
        for since in sorted(set(map(min, bounds.values()))):
            sparing = {recall for recall, times in bounds.items() if min(times) >= since}
            rest = [copy for copy in voids if copy[1].recall not in sparing]
            older.append((since, self._sum(rest, laws) if rest else None))
        return self._sum(voids, laws)._replace(older=tuple(older), heeds_spans=laws >= 5)

    @staticmethod
    def _sum(voids: Collection[tuple[Id, Void, int, int]], laws: int) -> Voiding:
        plain = defaultdict[Id, list[tuple[int, int]]](list)
        ends = defaultdict[Id, list[End]](list)
        for id, void, at, made_by in voids:
            if void.recall is None:
                plain[id].append((at, made_by))
            else:
                ends[void.recall] += _ends(void)
        mark = reduce(xor, (int.from_bytes(id, "big") for id in plain), 0).to_bytes(32, "big")
        is_new = (all(made_by >= 3 for _, made_by in copies) for copies in plain.values())
        if laws >= 3 and len(plain) > 1 and any(is_new):
            mark = hashes.of_bytes("x", mark + len(plain).to_bytes(8, "big"))
        ended = {id: _end(found) for id, found in ends.items() if found}
        times = [end.at for end in ended.values()]
        if laws >= 2:
            times += [(min if laws >= 3 else max)(copies)[0] for copies in plain.values()]
        return Voiding(
            mark=mark if plain else None,
            voided_at=max((min(copies)[0] for copies in plain.values()), default=0),
            ends_to_see=frozenset(
                id for id, end in ended.items() if end.must_be_seen and laws >= 3
            ),
            ends_in_doubt=frozenset(
                id for id, end in ended.items() if not end.must_be_seen and end.round == 0
            ),
            strikes_undated=laws >= 3 and bool(ended),
            recalled=len(ended) < len(ends),
            cut_off=max(times, default=None),
            text=max((at, void.text) for _, void, at, _ in voids)[1],
        )

    def void(self, copy: tuple[Id, Void, int, int], sign: int) -> None:
        void = copy[1]
        if void.gauge is not None:
            self.voids.change(void.gauge, copy, sign)
        if any(not end.must_be_seen and end.round == 0 for end in _ends(void)):
            self.old_ends.change([void], sign)

    def put_back(self, void: Void, sign: int) -> None:
        """What a void that was made under laws 3 does in the lane of the recalls."""
        if void.recall is not None and void.gauge is not None:
            self.begin_recall(void.recall, Recall(void.gauge, void.text, void.since), sign)
            for end in _ends(void):
                self.end_recalls([void.recall], end, sign)

    def begin_recall(self, id: Id, recall: Recall, sign: int) -> None:
        self._recalls.change(id, recall, sign)
        self._settle(id)

    def end_recalls(self, ids: Iterable[Id], end: End, sign: int) -> None:
        for id in ids:
            self._ends.change(id, end, sign)
            self._settle(id)

    def compare_copy(
        self, id: Id, end: EndRecall, listed: Iterable[Id], laws: int, sign: int
    ) -> None:
        """An `end-recall` begins a new recall for each that only some of its copies list."""
        before = self._renewals(id)
        for renewal in before:
            del self._renewed[renewal]
        self._end_copies.change(id, (frozenset(listed), Recall(end.of, end.text), laws), sign)
        for renewals, its_sign in [(before, -1), (self._renewals(id), 1)]:
            for renewal, recall in renewals.items():
                self.begin_recall(renewal, recall, its_sign)

    def _renewals(self, id: Id) -> dict[Id, Recall]:
        copies = self._end_copies[id]
        if not any(laws >= 3 for _, _, laws in copies):
            return {}
        lists = [listed for listed, _, _ in copies]
        least = _least(recall for _, recall, _ in copies)
        doubtful = frozenset.union(*lists) - frozenset.intersection(*lists)
        renewed = {hashes.of_bytes("x", id + recall): recall for recall in doubtful}
        self._renewed.update(renewed)
        return dict.fromkeys(renewed, least)

    def _settle(self, id: Id) -> None:
        keep_if(self._open, id, id in self._recalls and id not in self._ends)

    def _recall(self, id: Id) -> RecallValue:
        own, first_id = _least(self._recalls[id]), id
        while first_id in self._renewed:
            first_id = self._renewed[first_id]
        first = _least(self._recalls[first_id]) if first_id in self._recalls else None
        since = first.since if first is not None and first.of == own.of else None
        ended = _end(self._ends[id]).at if id in self._ends else None
        return RecallValue(own.of, since, own.text, ended)

    def recalls(self) -> dict[Id, RecallValue]:
        return {id: self._recall(id) for id in sorted(self._recalls)}

    def resolvable(self, id: Id) -> tuple[str, End] | None:
        """The gauge and the end of a recall that has been given an end that need not be seen."""
        if id not in self._recalls or all(end.must_be_seen for end in self._ends[id]):
            return None
        of = self._recall(id).of
        return (of, _end(self._ends[id])) if isinstance(of, str) else None

    def open_recalls(self, of: str | Fields) -> tuple[Id, ...]:
        return tuple(id for id in sorted(self._open) if self._recall(id).of == of)
