"""A lane's voids of gauges, and its recalls: laws.md, "Measurements" and "Recalling a gauge"."""

from collections.abc import Iterable
from functools import reduce
from operator import xor
from typing import NamedTuple

from ..format.fields import Id
from ..format.runs import Entry
from ..format.submissions import Recall, Void
from .bags import Bags, keep_if


class Voiding(NamedTuple):
    """What all the voids of one gauge come to. `mark` is None if none of them is plain."""

    mark: Id | None
    recalled: bool
    cut_off: int | None
    text: str

    def strikes(self, measurement: Entry, at: int) -> bool:
        unseen = self.mark is not None and self.mark not in measurement.seen
        return unseen or self.recalled or (self.cut_off is not None and at < self.cut_off)


class RecallValue(NamedTuple):
    gauge: str
    text: str
    ended: int | None


class Gauges:
    """`voids` has each copy's effect id, step and time, by gauge."""

    def __init__(self) -> None:
        self.voids = Bags[str, tuple[Id, Void, int]]()
        self._recalls = Bags[Id, Recall]()
        self._ends = Bags[Id, int]()
        self._open: set[Id] = set()

    def voiding(self, gauge: str, laws: int) -> Voiding:
        """The gauge must have a void."""
        voids = self.voids[gauge]
        plain = [(id, at) for id, void, at in voids if void.recall is None]
        mark = reduce(xor, {int.from_bytes(id, "big") for id, _ in plain}, 0)
        named = {void.recall for _, void, _ in voids if void.recall is not None}
        ended = {void.recall for _, void, _ in voids if void.before is not None}
        times = [void.before for _, void, _ in voids if void.before is not None]
        if laws >= 2:
            times += [at for _, at in plain]
        return Voiding(
            mark=mark.to_bytes(32, "big") if plain else None,
            recalled=bool(named - ended),
            cut_off=max(times, default=None),
            text=max((at, void.text) for _, void, at in voids)[1],
        )

    def begin_recall(self, id: Id, recall: Recall, sign: int) -> None:
        self._recalls.change(id, recall, sign)
        self._settle(id)

    def end_recalls(self, ids: Iterable[Id], at: int, sign: int) -> None:
        for id in ids:
            self._ends.change(id, at, sign)
            self._settle(id)

    def _settle(self, id: Id) -> None:
        keep_if(self._open, id, id in self._recalls and id not in self._ends)

    def _recall(self, id: Id) -> RecallValue:
        gauge, text = min((recall.gauge, recall.text) for recall in self._recalls[id])
        return RecallValue(gauge, text, max(self._ends[id], default=None))

    def recalls(self) -> dict[Id, RecallValue]:
        return {id: self._recall(id) for id in sorted(self._recalls)}

    def open_recalls(self, gauge: str) -> tuple[Id, ...]:
        return tuple(id for id in sorted(self._open) if self._recall(id).gauge == gauge)
