"""What plants knew of a part at a time: dating.md, "What was known at a time"."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from .caveats import is_trusted
from .format import lanes
from .format.enrolments import Role
from .format.exports import Export, Sighting
from .format.fields import Basis, Id
from .format.items import ForeignRun
from .format.receipts import Receipt
from .format.runs import Join, Run
from .laws import deep
from .laws.states import State, state_at


class Date(NamedTuple):
    at_ms: int
    is_own: bool


@dataclass(frozen=True)
class Known:
    """`bases` has each lane's known basis. `state` is None if the part's is empty."""

    state: State | None
    bases: dict[str, Basis]
    later: list[Run]
    undated: list[Run]

    @property
    def is_sure(self) -> bool:
        return self.state is not None and not self.undated


def known_at(export: Export, at_ms: int, laws: int) -> Known:
    dates = _dates(export)
    bases, unknown = {}, dict[str, tuple[list[Run], list[Run]]]()
    for part, lane in export.lanes.items():
        cut = lanes.Cut(lane)
        runs = lane.runs.values()
        early = (run for run in runs if any(it.at_ms <= at_ms for it in dates[run.last.id]))
        cut.move(tuple(run.last.position for run in early))
        bases[part] = lanes.heads(cut.entries())
        later, undated = dict[Id, Run](), list[Run]()
        for run in (run for run in runs if run.last.position not in cut):
            has_own_date = any(it.is_own for it in dates[run.last.id])
            if has_own_date or any(parent.id in later for parent in run.parents):
                later[run.last.id] = run
            else:
                undated.append(run)
        unknown[part] = (list(later.values()), undated)

    part = export.statement.part
    state = state_at(export, part, bases[part], laws)
    read = [unknown[it] for it in sorted(deep.states_within(export, state, bases)) if it in unknown]
    all_later, all_undated = (
        [run for kinds in read for run in kinds[kind] if not isinstance(run.last.body, Join)]
        for kind in (0, 1)
    )
    return Known(state if bases[part] else None, bases, all_later, all_undated)


def _dates(export: Export) -> dict[Id, list[Date]]:
    """By each run's last id."""
    counting = (it for it in export.sightings if _counts(export, it))
    covering = defaultdict[Id, list[tuple[int, bool, bool]]](list)
    for sighting in counting:
        for seal, is_tip, is_unbroken in _covered(sighting):
            covering[seal].append((sighting.at_ms, is_tip, is_unbroken))

    def of(item: ForeignRun) -> Iterator[Date]:
        if item.seal is not None:
            for at_ms, is_tip, is_unbroken in covering.get(item.seal.id, ()):
                yield Date(at_ms, is_tip or (item.seal.more and is_unbroken))
        if isinstance(receipt := item.run.last.body, Receipt) and is_trusted(export, item):
            yield Date(receipt.at, True)

    return {item.run.last.id: list(of(item)) for item in export.runs}


def _counts(export: Export, sighting: Sighting) -> bool:
    seal = sighting.seal
    decrees = (it for it in export.revocations if it.writer == seal.writer)
    return export.writer(seal.writer).role is Role.PLANT and all(it.trusts(seal) for it in decrees)


def _covered(sighting: Sighting) -> Iterator[tuple[Id, bool, bool]]:
    """Each seal, whether it is the tip, and whether all between it and the tip have `more`."""
    yield sighting.tip, True, True
    is_unbroken = True
    for index, link in enumerate(sighting.links):
        is_unbroken = is_unbroken and (index == 0 or link.more)
        if link.previous is not None:
            yield link.previous, False, is_unbroken
