"""Patches that were saved more than once: laws.md, "Repeated calls"."""

from collections.abc import Hashable

from ..format.fields import Id
from ..format.patches import Correct, Patch
from ..format.runs import Entry
from .bags import Bags
from .measurements import is_fix


def _slot(entry: Entry) -> Hashable:
    """What a patch shares with its copies. None if it can have none."""
    assert isinstance(entry.body, Patch)
    content = entry.body.content
    if entry.call_mark is None or (isinstance(content, Correct) and not is_fix(content)):
        return None
    place = int.from_bytes(entry.call_mark[28:], "big") + entry.index
    return entry.writer, entry.call_mark[:16], place, type(content).__name__


class Calls:
    """Patches come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self._slots = Bags[Hashable, Id]()

    def change(self, entry: Entry, sign: int) -> None:
        if (slot := _slot(entry)) is not None:
            self._slots.change(slot, entry.id, sign)

    def copies(self, entry: Entry) -> list[Id]:
        """With the patch itself."""
        slot = _slot(entry)
        return [entry.id] if slot is None else list(self._slots[slot])
