"""Sets that count their members, so that what was added twice must be taken away twice."""

from collections.abc import Collection, Hashable, Iterable, Iterator
from typing import Generic, TypeVar

K = TypeVar("K", bound=Hashable)
T = TypeVar("T", bound=Hashable)


def keep_if(members: set[T], member: T, belongs: bool) -> None:
    if belongs:
        members.add(member)
    else:
        members.discard(member)


class Bag(Collection[T]):
    """Shows each member once."""

    def __init__(self) -> None:
        self._counts: dict[T, int] = {}

    def change(self, members: Iterable[T], sign: int) -> None:
        for member in members:
            if count := self._counts.pop(member, 0) + sign:
                self._counts[member] = count

    def __contains__(self, member: object) -> bool:
        return member in self._counts

    def __iter__(self) -> Iterator[T]:
        return iter(self._counts)

    def __len__(self) -> int:
        return len(self._counts)


class Bags(Generic[K, T]):
    """A bag for each key. A key is there only while its bag is not empty."""

    def __init__(self) -> None:
        self._bags: dict[K, Bag[T]] = {}

    def change(self, key: K, member: T, sign: int) -> None:
        bag = self._bags.pop(key, None) or Bag()
        bag.change([member], sign)
        if bag:
            self._bags[key] = bag

    def __getitem__(self, key: K) -> Collection[T]:
        return self._bags.get(key, ())

    def __contains__(self, key: K) -> bool:
        return key in self._bags

    def __iter__(self) -> Iterator[K]:
        return iter(self._bags)
