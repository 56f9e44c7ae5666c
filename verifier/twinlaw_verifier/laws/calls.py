"""Patches that were saved more than once: laws.md, "Repeated calls"."""

from collections.abc import Hashable

from ..format.fields import Id
from ..format.patches import Correct, Flag, Note, Patch, Untag
from ..format.runs import Entry
from .bags import Bags
from .measurements import is_fix


def _content(entry: Entry) -> Hashable:
    """What a patch says, apart from what it saw. None if it can have no copies."""
    assert isinstance(entry.body, Patch)
    patch = entry.body.content
    if isinstance(patch, Correct):
        return (patch.value, patch.verdict) if is_fix(patch) else None
    if isinstance(patch, Flag):
        return patch.code, patch.text, patch.ref, patch.severity, patch.characteristic
    return patch.tag if isinstance(patch, Untag) else None if isinstance(patch, Note) else patch


def _slot(entry: Entry, *, is_mixed: bool) -> Hashable:
    """What a patch shares with its copies. None if it can have none."""
    assert isinstance(entry.body, Patch)
    mark, kind = entry.call_mark, type(entry.body.content).__name__
    if (mark is None and not is_mixed) or (content := _content(entry)) is None:
        return None
    place = int.from_bytes((mark or b"")[28:], "big") + entry.index
    if mark is None or is_mixed:
        return entry.writer, entry.nonce, place, kind, content
    return entry.writer, mark[:16], place, kind


class Calls:
    """Patches come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self._slots = Bags[Hashable, Id]()
        self._marked = Bags[Hashable, bool]()

    def change(self, entry: Entry, sign: int) -> None:
        self._marked.change((entry.writer, entry.nonce), entry.call_mark is not None, sign)
        for is_mixed in (False, True):
            if (slot := _slot(entry, is_mixed=is_mixed)) is not None:
                self._slots.change(slot, entry.id, sign)

    def is_mixed(self, entry: Entry) -> bool:
        """Whether some runs with its writer and nonce have a call mark, and others have none."""
        return len(self._marked[entry.writer, entry.nonce]) > 1

    def copies(self, entry: Entry) -> list[Id]:
        """With the patch itself."""
        slot = _slot(entry, is_mixed=self.is_mixed(entry))
        return [entry.id] if slot is None else list(self._slots[slot])
