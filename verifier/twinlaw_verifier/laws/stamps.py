"""What a lane holds of stamps: stamp-laws.md, "A lane's stamps"."""

from collections.abc import Collection, Iterator

from ..format.fields import Id
from ..format.receipts import Revised
from ..format.stamps import Needs, SignedStamp, Stamp
from ..format.submissions import LotHold, Revise
from .bags import Bag, Bags
from .effects import Copy

WITHDRAWAL = "twinlaw/stamp"


class Stamps:
    """Patches and copies come with the sign 1, and go with -1."""

    def __init__(self) -> None:
        self.held = Bag[SignedStamp]()
        self.listed_by = Bags[Id, Id]()
        self.shown_at = Bags[Id, int]()
        self._withdrawn_keys = Bag[str]()
        self._needs = Bags[Id, Needs]()
        self._replaced_with = Bags[Id, Id]()

    def change(self, copy: Copy, sign: int) -> None:
        step, action = copy.step, copy.step.action
        for id in copy.stamps:
            self.listed_by.change(id, step.id, sign)
            self.shown_at.change(id, copy.at, sign)
            for revision in copy.outcome.replaces if isinstance(copy.outcome, Revised) else ():
                self._replaced_with.change(id, revision, sign)
        if isinstance(action, Stamp):
            self.held.change([action.stamp], sign)
            self.shown_at.change(action.stamp.id, copy.at, sign)
        elif isinstance(action, Revise) and action.needs is not None:
            self._needs.change(step.id, action.needs, sign)
        elif isinstance(action, LotHold):
            keys = [text for name, text in action.having.pairs if name == WITHDRAWAL]
            self._withdrawn_keys.change(keys, sign)

    def needs(self, revision: Id) -> Needs | None:
        return min(self._needs[revision], key=Needs.to_cbor, default=None)

    def each_needs(self, revisions: Collection[Id]) -> Iterator[Needs]:
        return filter(None, map(self.needs, revisions))

    def is_withdrawn(self, stamp: SignedStamp) -> bool:
        return any(it.key.hex() in self._withdrawn_keys for it in stamp.credential.warrants)

    def withdrawn(self) -> list[SignedStamp]:
        return list(filter(self.is_withdrawn, self.held))

    def replaced_on_withdrawn_stamps(self) -> set[Id]:
        return {revision for it in self.withdrawn() for revision in self._replaced_with[it.id]}
