"""From an export's bytes to the part that it shows."""

from dataclasses import dataclass

from .format import exports
from .format.exports import Export
from .format.fields import Id
from .laws import rejudging
from .laws.states import State, state_at
from .refusal import require


@dataclass(frozen=True)
class Replay:
    export: Export
    state: State
    true_receipts: int
    unchecked: list[Id]


def replay(data: bytes, fleet: Id | None = None, laws: int | None = None) -> Replay:
    """Raises `Refusal` unless the export is valid, and of `fleet` if that is given.

    `laws` is for the reading alone, and is the export's own number unless it is given.
    """
    export = exports.parse(data)
    statement = export.statement
    found = statement.exporter.fleet
    require(fleet in (None, found), f"statement: it is of another fleet, {found.hex()}")
    checked = rejudging.judge_again(export)
    unchecked = sorted(id for id in checked if not checked[id])
    state = state_at(export, statement.part, statement.basis, laws or export.version)
    return Replay(export, state, len(checked) - len(unchecked), unchecked)
