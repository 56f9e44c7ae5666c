"""A lane at a basis, which moves to another basis at the cost of what differs."""

from collections.abc import Mapping, Sequence

from ..format.fields import Basis, Id
from ..format.lanes import Cut, Lane
from ..format.patches import Flag, Patch
from ..format.plans import Plan
from ..format.receipts import Receipt
from ..format.runs import Entry
from ..format.stamps import Stamp
from .bags import Bags
from .calls import Calls
from .effects import Copy, Effects, copies
from .stamps import Stamps
from .thinning import Thinning
from .ties import Ties


def accepted_receipt(entry: Entry) -> Receipt | None:
    body = entry.body
    return body if isinstance(body, Receipt) and body.rejection is None else None


class Cursor:
    """`patches` and `effects` are those under `basis`. It starts at the empty one."""

    def __init__(self, part: str, lane: Lane, plans: Mapping[Id, Plan]) -> None:
        self.part = part
        self.lane = lane
        self.plans = plans
        self.basis: Basis = ()
        self.patches: dict[Id, Entry] = {}
        self.effects = Effects(part)
        self.stamps = Stamps()
        self.calls = Calls()
        self.ties = Ties(self.patches)
        self.thinning = Thinning(self.patches)
        self.by_height = Bags[tuple[Id, int], Id]()
        self._cut = Cut(lane)
        self._flags = Bags[str, Id]()
        self._pending: Sequence[Copy] = ()
        self._pending_count = 0

    def move(self, basis: Basis, pending: Sequence[Copy] = (), count: int = 0) -> bool:
        """Also puts the first `count` steps of an order in effect. False if nothing changed."""
        kept = min(count, self._pending_count) if pending is self._pending else 0
        undone, done = self._pending[kept : self._pending_count], pending[kept:count]
        gained, lost = ([], []) if basis == self.basis else self._cut.move(basis)
        self.basis, self._pending, self._pending_count = basis, pending, count
        for copy in undone:
            self._change_copy(copy, -1)
        for entry in lost:
            self._change(entry, -1)
        for entry in sorted(gained, key=lambda entry: entry.position):
            self._change(entry, 1)
        for copy in done:
            self._change_copy(copy, 1)
        return any([undone, lost, gained, done])

    def _change_copy(self, copy: Copy, sign: int) -> None:
        self.effects.change(copy, sign)
        self.stamps.change(copy, sign)
        self.thinning.step_changed(copy.step, sign)

    def _change(self, entry: Entry, sign: int) -> None:
        if (receipt := accepted_receipt(entry)) is not None:
            for copy in copies(receipt, entry.seen):
                self._change_copy(copy, sign)
        elif isinstance(entry.body, Patch):
            if sign > 0:
                self.patches[entry.id] = entry
            else:
                del self.patches[entry.id]
            self.calls.change(entry, sign)
            self.ties.change(entry, sign)
            self.by_height.change((entry.writer, entry.height), entry.id, sign)
            is_copy = self.calls.is_mixed(entry) or len(self.calls.copies(entry, laws=4)) > 1
            is_copy = is_copy or self.calls.may_be_reread(entry) or self.calls.may_be_rezoned(entry)
            self.thinning.patch_changed(entry, sign, is_copy=is_copy)
            content = entry.body.content
            if isinstance(content, Flag) and content.ref is not None:
                self._flags.change(content.ref, entry.id, sign)
            elif isinstance(content, Stamp):
                self.stamps.held.change([content.stamp], sign)

    def entries(self) -> list[Entry]:
        """By position."""
        return self._cut.entries()

    def flags_with_ref(self, ref: str) -> list[Id]:
        return list(self._flags[ref])

    def holds(self, basis: Basis) -> bool:
        return all(position in self._cut for position in basis)

    def beyond(self, basis: Basis) -> list[Entry]:
        """The entries here that `basis` does not name."""
        _, lost = self._cut.move(basis)
        self._cut.move(self.basis)
        return lost
