"""The ties that runs of schema 4 state: laws.md, "Results"."""

from collections.abc import Hashable, Mapping

from ..format.fields import Id
from ..format.patches import Measure, Patch
from ..format.runs import Entry
from .bags import Bags
from .calls import spot


def _stated(entry: Entry) -> tuple[int, int]:
    """Its tie and its count of further values, each 0 if it has none."""
    patch = entry.body
    assert isinstance(patch, Patch)
    return (patch.tie or 0, patch.number) if isinstance(patch.content, Measure) else (0, 0)


def tie(entry: Entry) -> int:
    """Above 0 for a companion, and below 0 for an extreme."""
    return _stated(entry)[0]


def is_tied(entry: Entry) -> bool:
    return any(_stated(entry))


class Ties:
    """Patches come with the sign 1, and go with -1. `patches` is the cursor's own."""

    def __init__(self, patches: Mapping[Id, Entry]) -> None:
        self._patches = patches
        self._with_count = Bags[Hashable, Id]()
        self._tied = Bags[Hashable, Id]()

    def change(self, entry: Entry, sign: int) -> None:
        distance, count = _stated(entry)
        if count:
            self._with_count.change(spot(entry), entry.id, sign)
        if distance:
            self._tied.change(spot(entry, distance), entry.id, sign)

    def named_by(self, entry: Entry) -> list[Entry]:
        """By position."""
        own = tie(entry)
        there = (self._patches[id] for id in self._with_count[spot(entry, own)] if own)
        named = (it for it in there if tie(it) == 0 or tie(it) < 0 < own)
        return sorted(named, key=lambda it: it.position)

    def tied_to(self, entry: Entry) -> list[Entry]:
        ids = self._tied[spot(entry)] if _stated(entry)[1] else ()
        return [self._patches[id] for id in ids]

    def _is_short(self, entry: Entry) -> bool:
        return len(set(map(tie, self.tied_to(entry)))) < _stated(entry)[1]

    def _lacks_a_value(self, entry: Entry) -> bool:
        extremes = (it for it in self.tied_to(entry) if tie(it) < 0)
        return any(map(self._is_short, [entry, *extremes]))

    def is_incomplete(self, entry: Entry) -> bool:
        named = self.named_by(entry)
        results = named if tie(entry) < 0 else []
        return (tie(entry) != 0 and not named) or any(map(self._lacks_a_value, [entry, *results]))
