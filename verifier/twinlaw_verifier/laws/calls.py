"""Patches that were saved more than once: laws.md, "Repeated calls"."""

from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache

from ..format.fields import Id, Position
from ..format.patches import Correct, Flag, Measure, Note, Patch, Untag, is_fix
from ..format.runs import Entry
from .bags import Bag, Bags
from .rereads import Marked, Rereads, marked

KEYED, SHARED_LOAD = 0, 1
LOCAL, BIRTH, ROUND = 244, 248, 249


def _content(entry: Entry) -> Hashable:
    """What a patch says, apart from what it saw. None if it can have no copies."""
    assert isinstance(entry.body, Patch)
    patch = entry.body.content
    if isinstance(patch, Correct):
        return (patch.value, patch.verdict) if is_fix(patch) else None
    if isinstance(patch, Flag):
        return patch.code, patch.text, patch.ref, patch.severity, patch.characteristic
    return patch.tag if isinstance(patch, Untag) else None if isinstance(patch, Note) else patch


@lru_cache(maxsize=256)
def _stated(seen: frozenset[Id], byte: int) -> bytes:
    start = bytes([byte] * 25)
    return max((id[25:] for id in seen if id.startswith(start)), default=bytes(7))


def rank_of(entry: Entry, laws: int) -> tuple[bytes, Position]:
    """Its round, and then its position."""
    return _stated(entry.seen, ROUND) if laws >= 5 else b"", entry.position


def saving(entry: Entry, laws: int) -> bytes:
    """Its birth in seven bytes, its generation in two, and then its time of saving."""
    is_own = entry.call_mark and entry.call_mark[27] != SHARED_LOAD
    birth = _stated(entry.seen, BIRTH) if laws >= 5 and is_own else bytes(7)
    return birth + (entry.call_mark or bytes(32))[16:24]


def _row_mark(entry: Entry) -> int | None:
    assert isinstance(entry.body, Patch)
    return entry.body.row_mark


def are_of_several_loads(copies: Iterable[Entry]) -> bool:
    """Whether a local name has joined them, as it does for a sheet in two zones."""
    marks = (it.call_mark for it in copies if not _row_mark(it))
    return len({mark[:16] for mark in marks if mark and mark[27] == SHARED_LOAD}) > 1


def is_late(entry: Entry, copies: Iterable[Entry], laws: int) -> bool:
    def generation(of: Entry) -> bytes:
        return bytes(9) if _row_mark(of) else saving(of, laws)[:9]

    def date(of: Entry) -> int:
        assert isinstance(of.body, Patch)
        return of.body.at

    return any(generation(it) < generation(entry) and date(it) <= date(entry) for it in copies)


def is_passed_over(entry: Entry, copies: Iterable[Entry], laws: int) -> bool:
    own = (_stated(it.seen, BIRTH) for it in copies if it.writer == entry.writer)
    return laws >= 5 and min(own) < _stated(entry.seen, BIRTH)


def restates(copy: Entry, entry: Entry) -> bool:
    """Whether another writer's copy says the same."""

    def said(it: Entry) -> tuple[object, ...]:
        assert isinstance(it.body, Patch)
        return it.body.content, it.body.at, it.body.fields, it.body.tie, it.body.number

    return copy.writer != entry.writer and said(copy) == said(entry)


def first_life(entry: Entry) -> Hashable:
    """Its writer, and the nonce that it was first saved with."""
    return entry.writer, entry.move_mark[19:27] if entry.move_mark else entry.nonce


def first_height(entry: Entry) -> int:
    """The one that it was first saved at."""
    mark = entry.move_mark
    return int.from_bytes(mark[27:], "big") + entry.index if mark else entry.height


def _said(entry: Entry) -> Hashable:
    """What a patch shares with its copies, apart from its place. None if it can have none."""
    assert isinstance(entry.body, Patch)
    content, kind = _content(entry), type(entry.body.content).__name__
    return None if content is None else (first_life(entry), kind, content)


def _place(entry: Entry, mark: Id) -> int:
    return int.from_bytes(mark[28:], "big") + entry.index


def _call(entry: Entry, mark: Id) -> Hashable:
    return None if mark[27] == SHARED_LOAD else entry.writer, mark[27], mark[:16]


def spot(entry: Entry, distance: int = 0) -> Hashable:
    """Its own, or the one that is this far from it."""
    if row_mark := _row_mark(entry):
        return row_mark + distance
    if (mark := entry.call_mark) is None:
        return first_life(entry), first_height(entry) + distance
    return _call(entry, mark), _place(entry, mark) + distance


def in_chain(entry: Entry, laws: int) -> Sequence[tuple[Hashable, int]]:
    """Each chain in which a `tag` patch follows others, and its height or place there."""
    if (mark := entry.call_mark) and entry.schema >= 5:
        return [((entry.writer, _call(entry, mark)), _place(entry, mark))]
    own, first = ("own", entry.writer, entry.nonce), ("first", first_life(entry))
    return [(own, entry.height), (first, first_height(entry))][: 2 if laws >= 3 else 1]


def _is_of_a_load(entry: Entry) -> bool:
    return entry.call_mark is not None and entry.call_mark[27] != KEYED


def _in_call(entry: Entry) -> Hashable:
    """Of a patch with a call mark or a row mark."""
    assert isinstance(entry.body, Patch)
    content = entry.body.content
    if entry.body.row_mark and isinstance(content, Measure):
        return spot(entry), entry.body.at, content.value and content.value.number
    return spot(entry), type(content).__name__


class Calls:
    """Patches come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self._rows: dict[Id, Marked] = {}
        self._manners = Bag[Hashable]()
        self._rereads: Rereads | None = None
        self._in_call = Bags[Hashable, Id]()
        self._at_place = Bags[Hashable, Id]()
        self._at_height = Bags[Hashable, Id]()
        self._marked = Bags[Hashable, bool]()
        self._unmarked_starts = Bags[Hashable, int]()
        self._local_names = Bags[Hashable, bytes]()
        self._stating = Bags[bytes, Hashable]()

    def change(self, entry: Entry, sign: int) -> None:
        life, mark, said = first_life(entry), entry.call_mark, _said(entry)
        if row := marked(entry):
            self._rows[entry.id], self._rereads = row, None
            self._manners.change([(row.offset, entry.schema < 5)], sign)
            if sign < 0:
                del self._rows[entry.id]
        if said is not None and (mark or _row_mark(entry)):
            self._in_call.change(_in_call(entry), entry.id, sign)
        if mark and mark[27] == SHARED_LOAD and any(name := _stated(entry.seen, LOCAL)):
            self._local_names.change(_call(entry, mark), name, sign)
            self._stating.change(name, _call(entry, mark), sign)
        if _is_of_a_load(entry):
            return
        self._marked.change(life, (mark or entry.move_mark) is not None, sign)
        if mark is None:
            self._unmarked_starts.change(life, first_height(entry) - entry.index, sign)
        if _row_mark(entry):
            return
        if said is not None and mark is None:
            self._at_height.change((said, first_height(entry)), entry.id, sign)
        elif said is not None and mark is not None:
            self._at_place.change((said, _place(entry, mark)), entry.id, sign)

    def is_mixed(self, entry: Entry) -> bool:
        """Whether some runs of its life have a mark of either kind, and some have no call mark."""
        life = first_life(entry)
        is_mixed = True in self._marked[life] and len(self._unmarked_starts[life]) > 0
        return is_mixed and not _is_of_a_load(entry)

    def may_be_reread(self, entry: Entry) -> bool:
        return entry.id in self._rows and len(self._manners) > 1

    def _calls_of_its_sheet(self, entry: Entry) -> list[Hashable]:
        """Those with the local name of its own call."""
        if not entry.call_mark or not (names := self._local_names[_call(entry, entry.call_mark)]):
            return []
        name = min(names)
        return [call for call in self._stating[name] if min(self._local_names[call]) == name]

    def may_be_rezoned(self, entry: Entry) -> bool:
        """Whether its coming may give any patch copies in another call."""
        names = self._local_names[_call(entry, entry.call_mark)] if entry.call_mark else ()
        return any(len(self._stating[name]) > 1 for name in names)

    def _sorted_rereads(self) -> Rereads:
        self._rereads = self._rereads or Rereads(self._rows.values())
        return self._rereads

    def is_misread(self, entry: Entry, laws: int) -> bool:
        may_be = laws >= 5 and self.may_be_reread(entry)
        return may_be and entry.id in self._sorted_rereads().misread

    def copies(self, entry: Entry, laws: int) -> list[Id]:
        """With the patch itself."""
        if laws < (4 if _is_of_a_load(entry) or _row_mark(entry) else 3):
            return [entry.id]
        if laws >= 5 and self.may_be_reread(entry):
            return self._sorted_rereads().copies(entry.id)
        if _row_mark(entry):
            return list(self._in_call[_in_call(entry)]) if _said(entry) else [entry.id]
        mark, is_mixed = entry.call_mark, self.is_mixed(entry)
        assert isinstance(entry.body, Patch)
        if mark and laws >= 6 and isinstance(content := entry.body.content, Measure | Flag):
            place, kind = _place(entry, mark), type(content).__name__
            if calls := self._calls_of_its_sheet(entry):
                return [id for call in calls for id in self._in_call[(call, place), kind]]
        if (mark is None and not is_mixed) or (said := _said(entry)) is None:
            return [entry.id]
        if mark is not None and not is_mixed:
            return list(self._in_call[_in_call(entry)])
        lowest = min(self._unmarked_starts[first_life(entry)])
        place = first_height(entry) - lowest if mark is None else _place(entry, mark)
        return [*self._at_place[said, place], *self._at_height[said, lowest + place]]
