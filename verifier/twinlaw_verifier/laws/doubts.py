"""Which orders a patch follows, where its own run does not settle that: laws.md, "Doubts"."""

from collections.abc import Collection, Sequence
from enum import Enum, auto
from typing import NamedTuple

from ..format.fields import Id
from ..format.patches import Measure, Patch
from ..format.receipts import Doubt
from ..format.records import Taken
from ..format.runs import Entry
from .bags import Bag, Bags
from .calls import are_of_several_loads, is_late
from .gauges import BEHIND, SPAN, UNDATED, span_marks
from .rereads import offsets
from .written import seen_by

UNSURE = b"\xfd" * 32
STAMPED = b"\xfc" * 32


class Stance(Enum):
    PLAIN = auto()
    HOPEFUL = auto()
    WARY = auto()


class Resolutions:
    """The copies of `resolve` steps come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self._before = Bag[Doubt]()
        self._lists = Bags[Id, frozenset[Doubt]]()
        self._listers = Bags[Doubt, Id]()

    def change(self, step: Id, taken: Taken, doubts: Collection[Doubt], sign: int) -> None:
        if taken is Taken.BEFORE:
            self._before.change(doubts, sign)
            return
        self._lists.change(step, frozenset(doubts), sign)
        for doubt in doubts:
            self._listers.change(doubt, step, sign)

    def of(self, copies: Collection[Entry], side: Id) -> Taken | None:
        doubts = [Doubt(copy.id, side) for copy in copies]
        if any(doubt in self._before for doubt in doubts):
            return Taken.BEFORE
        agreed = (
            all(doubt in listed for listed in self._lists[step])
            for doubt in doubts
            for step in self._listers[doubt]
        )
        return Taken.AFTER if any(agreed) else None


class Pooled(NamedTuple):
    """`open` has what a `resolve` said of each id in doubt. Some copy saw those in `seen`."""

    sure: frozenset[Id]
    seen: frozenset[Id]
    open: dict[Id, Taken | None]
    dates: list[int]

    def granted(self, stance: Stance) -> set[Id]:
        hope = Taken.AFTER if stance is Stance.HOPEFUL else None
        said = ((id, hope if taken is None else taken) for id, taken in self.open.items())
        return {id for id, taken in said if taken is Taken.AFTER}


def _date(entry: Entry) -> int:
    assert isinstance(entry.body, Patch)
    return entry.body.at


def _own_date(entry: Entry) -> int | None:
    assert isinstance(entry.body, Patch)
    is_earlier_flag = entry.schema < 4 and not isinstance(entry.body.content, Measure)
    return None if is_earlier_flag or STAMPED in entry.seen else entry.body.at


def _complement(id: Id) -> Id:
    return bytes(byte ^ 0xFF for byte in id)


def pool(
    copies: Sequence[Entry], heeded: Sequence[Entry], resolutions: Resolutions, laws: int
) -> Pooled:
    """Takes all the copies of one measurement or flag, and those of them that are not restated."""
    originals = [copy for copy in heeded if not is_late(copy, copies, laws)]
    groups = [
        [of] if _own_date(of) is None else [it for it in heeded if _own_date(it) == _own_date(of)]
        for of in originals
    ]
    sights = [frozenset[Id]().union(*map(seen_by, group)) for group in groups]
    seen = frozenset.union(*sights)
    sure = frozenset.intersection(*sights) | (seen & {UNDATED, BEHIND}) | span_marks(seen)
    dates = [_date(copy) for copy in originals]
    if len(zones := dates if are_of_several_loads(copies) else offsets(seen)) > 1:
        longest = int.from_bytes(max(span_marks(sure), default=SPAN)[len(SPAN) :], "big")
        sure |= {SPAN + min(longest + max(zones) - min(zones), 2**64 - 1).to_bytes(8, "big")}
    unsure = (it.seen for group in groups for it in group if UNSURE in it.seen)
    possible = seen.union(*(map(_complement, ids) for ids in unsure))
    said = {id: resolutions.of(copies, id) for id in possible - sure}
    return Pooled(sure, seen, said, dates)
