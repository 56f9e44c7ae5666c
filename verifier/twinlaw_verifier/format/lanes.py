"""The entries about one part: format.md, "Lanes"."""

from collections.abc import Collection, Iterable

from ..refusal import require
from .fields import Basis, Id, Position
from .receipts import Receipt
from .runs import Entry, Run


def heads(entries: Collection[Entry]) -> Basis:
    parents = {parent for entry in entries for parent in entry.parents}
    return tuple(sorted({entry.position for entry in entries} - parents))


class Lane:
    """`runs` is by last id."""

    def __init__(self) -> None:
        self.runs: dict[Id, Run] = {}
        self.entries: dict[Position, Entry] = {}
        self._receipts: dict[Position, list[Position]] = {}

    def add(self, run: Run) -> None:
        require(run.last.id not in self.runs, "the run is there twice")
        for parent in run.parents:
            require(parent in self.entries, f"no earlier run has its parent {parent.id.hex()}")
            require(parent not in self._receipts, f"its parent {parent.id.hex()} is a submission")
        self.runs[run.last.id] = run
        self.entries.update((entry.position, entry) for entry in run.entries)
        if isinstance(run.last.body, Receipt):
            self._receipts.setdefault(run.entries[0].position, []).append(run.last.position)

    def holds(self, basis: Basis) -> bool:
        return all(position in self.entries for position in basis)

    def ends(self, basis: Basis) -> list[Position]:
        """The positions of `basis`, where a submission stands for its receipts."""
        return [each for named in basis for each in self._receipts.get(named, [named])]

    def vouched_for(self, vouchers: Iterable[Run]) -> set[Id]:
        """The last ids of the runs that `vouchers` lead to, from last entry to last entry."""
        found: set[Id] = set()
        waiting = list(vouchers)
        while waiting:
            for parent in waiting.pop().parents:
                if parent.id in self.runs and parent.id not in found:
                    found.add(parent.id)
                    waiting.append(self.runs[parent.id])
        return found


class Cut:
    """The entries of a lane that a basis names. It moves to another at the cost of the difference.

    An entry is in the cut while the basis or another entry of the cut refers to it.
    """

    def __init__(self, lane: Lane) -> None:
        self._lane = lane
        self._ends: list[Position] = []
        self._referrers: dict[Position, int] = {}

    def __contains__(self, position: Position) -> bool:
        return position in self._referrers

    def entries(self) -> list[Entry]:
        """By position."""
        return [self._lane.entries[position] for position in sorted(self._referrers)]

    def move(self, basis: Basis) -> tuple[list[Entry], list[Entry]]:
        """Returns the entries that it gained, and those that it lost."""
        before, self._ends = self._ends, self._lane.ends(basis)
        return self._refer(self._ends, 1), self._refer(before, -1)

    def _refer(self, positions: Iterable[Position], sign: int) -> list[Entry]:
        changed = []
        waiting = list(positions)
        while waiting:
            position = waiting.pop()
            before = self._referrers.pop(position, 0)
            if after := before + sign:
                self._referrers[position] = after
            if 0 in (before, after):
                changed.append(self._lane.entries[position])
                waiting += changed[-1].parents
        return changed
