"""Copies of a timed row that were read differently: laws.md, "Rows that were read in two ways"."""

from collections.abc import Hashable, Iterator

from ..format.fields import Id
from ..format.patches import Flag, Measure, Patch
from ..format.runs import Entry
from .bags import Bags
from .written import line_of, offset


def _likenesses(patch: Patch) -> Iterator[tuple[bool, Hashable]]:
    """What it may share with a copy, each with whether that is its line."""
    own, line, local = patch.content, line_of(patch), patch.at + offset(patch)
    if isinstance(own, Measure):
        value, ties = own.value and own.value.number, (bool(patch.tie), bool(patch.number))
        by_mark: Hashable = Measure, value
        said: Hashable = own.characteristic, own.sample, own.gauge, value, own.verdict, ties
    else:
        assert isinstance(own, Flag)
        by_mark, said = Flag, (own.characteristic, own.code, own.text)
    yield False, (local, patch.row_mark, by_mark)
    if line is not None:
        yield True, (local, line, said)


def is_a_marked_row(entry: Entry) -> bool:
    patch = entry.body
    return (
        isinstance(patch, Patch)
        and bool(patch.row_mark)
        and isinstance(patch.content, Measure | Flag)
    )


class Rereads:
    """Marked rows come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self._alike = Bags[tuple[bool, Hashable], Id]()
        self._manners = Bags[tuple[bool, Hashable], tuple[int, bool]]()
        self._likenesses: dict[Id, list[tuple[bool, Hashable]]] = {}

    def change(self, entry: Entry, sign: int) -> None:
        assert isinstance(entry.body, Patch)
        self._likenesses[entry.id] = list(_likenesses(entry.body))
        for likeness in self._likenesses[entry.id]:
            self._alike.change(likeness, entry.id, sign)
            self._manners.change(likeness, (offset(entry.body), entry.schema < 5), sign)

    def copies(self, id: Id) -> list[Id]:
        found, waiting, tried = {id}, [id], set[Hashable]()
        while waiting:
            for likeness in self._likenesses[waiting.pop()]:
                if likeness not in tried and (not likeness[0] or len(self._manners[likeness]) > 1):
                    tried.add(likeness)
                    waiting += [it for it in self._alike[likeness] if it not in found]
                    found.update(self._alike[likeness])
        return sorted(found)
