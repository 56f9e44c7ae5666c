"""Whether several plants signed the same heads: dating.md, "Confirmation by several plants"."""

from collections.abc import Sequence
from dataclasses import dataclass

from .format.enrolments import Role
from .format.exports import Export
from .laws import deep
from .laws.states import state_at


@dataclass(frozen=True)
class Confirmation:
    """`agreeing` says of each export, in order, whether it agrees."""

    agreeing: list[bool]
    vouching_plants: int

    def confirms(self, min_plants: int) -> bool:
        return all(self.agreeing) and self.vouching_plants >= min_plants


def compare(exports: Sequence[Export]) -> Confirmation:
    """The exports are valid and of one fleet."""
    first = exports[0]
    part, heads = first.statement.part, first.statement.heads
    subjects = deep.states_within(first, state_at(first, part, heads[part], first.version))

    def agrees(export: Export) -> bool:
        theirs = export.statement
        is_same = (it in heads and theirs.heads.get(it) == heads[it] for it in subjects)
        return theirs.part == part and all(is_same)

    agreeing = list(map(agrees, exports))
    revoked = {it.writer for export in exports for it in export.revocations}
    statements = (it.statement for it, ok in zip(exports, agreeing, strict=True) if ok)
    exporters = (it.exporter for it in statements if not it.is_as_held)
    plants = {it.id for it in exporters if it.role is Role.PLANT}
    return Confirmation(agreeing, len(plants - revoked))
