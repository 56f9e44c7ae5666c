"""Effects that replace others of their kind: laws.md, "Standing"."""

from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Generic, TypeVar

from ..format.fields import Id
from .bags import Bags, keep_if

T = TypeVar("T", bound=Hashable)
Node = TypeVar("Node", str, bytes)


def reached(start: Node, neighbours: Callable[[Node], Iterable[Node]]) -> set[Node]:
    """All that one or more edges lead to. That takes in `start` only if it is on a cycle.

    The order of the walk decides whether some receipts are false or unchecked, and is laws.md's.
    """
    found: set[Node] = set()
    waiting = [start]
    while waiting:
        new = set(neighbours(waiting.pop())) - found
        found |= new
        waiting += sorted(new)
    return found


class Register(Generic[T]):
    """Copies come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self.copies = Bags[Id, T]()
        self._replaces = Bags[Id, Id]()
        self._replaced_by = Bags[Id, Id]()
        self._unreplaced: set[Id] = set()
        # Effects that are on a cycle, or once were. No other can stand once it is replaced.
        self._circled: set[Id] = set()

    def change(self, effect: Id, value: T, replaces: Sequence[Id], sign: int) -> None:
        self.copies.change(effect, value, sign)
        for id in replaces:
            self._replaces.change(effect, id, sign)
            self._replaced_by.change(id, effect, sign)
        for id in (effect, *replaces):
            keep_if(self._unreplaced, id, id in self.copies and id not in self._replaced_by)
        if sign > 0 and effect in self._replaced_by:
            self._circled |= self._cycle_through(effect, lambda _: True)

    def is_replaced(self, effect: Id) -> bool:
        return effect in self._replaced_by

    def supersedes(self, later: Id, earlier: Id) -> bool:
        """Whether `later` can reach `earlier`, and cannot be reached from it."""

        def below(effect: Id) -> set[Id]:
            return reached(effect, lambda id: self._replaces[id])

        return earlier in self.copies and earlier in below(later) and later not in below(earlier)

    def _cycle_through(self, effect: Id, may_pass: Callable[[Id], bool]) -> set[Id]:
        """The effects that both reach `effect` and are reached from it."""
        above = reached(effect, lambda id: filter(may_pass, self._replaced_by[id]))
        return reached(effect, lambda id: above.intersection(self._replaces[id]))

    @property
    def groups(self) -> set[frozenset[Id]]:
        groups = {frozenset([effect]) for effect in self._unreplaced}
        for effect in self._circled:
            cycle = self._cycle_through(effect, self._circled.__contains__)
            if cycle and all(cycle.issuperset(self._replaced_by[id]) for id in cycle):
                groups.add(frozenset(cycle))
        return groups

    @property
    def standing(self) -> tuple[Id, ...]:
        return tuple(sorted(effect for group in self.groups for effect in group))
