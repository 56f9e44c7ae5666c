"""Writes an order's submissions and receipts, by laws.md, "What each lane gets"."""

from collections import defaultdict
from dataclasses import astuple, dataclass, field
from functools import partial

from twinlaw_verifier.format import cbor, hashes, submissions
from twinlaw_verifier.format.fields import Basis, Id
from twinlaw_verifier.format.receipts import (
    Disposed,
    Held,
    Lifted,
    Moved,
    Noted,
    RecallsEnded,
    Rejection,
    Released,
    Revised,
    Voided,
)
from twinlaw_verifier.format.records import Record
from twinlaw_verifier.format.submissions import Install, Remove, Step
from twinlaw_verifier.laws import ordered
from twinlaw_verifier.laws.cursors import Cursor
from twinlaw_verifier.laws.effects import Copy
from twinlaw_verifier.laws.needs import Sitting
from twinlaw_verifier.laws.states import State

from .drafts import Tree

_OUTCOMES = [Revised, Held, Lifted, Disposed, Voided, Released, Moved, Noted, RecallsEnded]


def record(*fields: object) -> Tree:
    found = list(fields)
    while found[-1] is None:
        found.pop()
    return found


@dataclass
class _Share:
    indexes: list[int] = field(default_factory=list)
    copies: list[Copy] = field(default_factory=list)
    reads: set[str] = field(default_factory=set)


def _parsed(order: Id, index: int, part: str, stored: Tree) -> Step:
    fields = cbor.decode(cbor.encode(["", "", [stored], order, [index]]))
    return submissions.parse(Record(fields), part, schema=3).steps[0]


def shares(
    states: dict[str, State],
    at: int,
    allow_stale: bool,
    claimed_id: Id | None,
    key: str,
    steps: list[tuple[str, Tree, Basis | None]],
) -> dict[str, Tree]:
    """Each lane's two entries. A step is its part, its kind and own fields, and its `expect`."""
    whole = [record(*own, part, expect) for part, own, expect in steps]
    order = claimed_id or hashes.of_value("o", [key, "quality", whole])
    written = defaultdict[str, _Share](_Share)
    rejection: Rejection | None = None

    def read(index: int, reads: set[str], part: str) -> State:
        reads.add(part)
        earlier = written.get(part, _Share()).copies
        pending = [copy for copy in earlier if copy.step.index < index]
        before = states[part]
        cursor = Cursor(part, before.cursor.lane, before.plans)
        cursor.move(before.cursor.basis, pending, len(pending))
        return State(cursor, before.laws)

    for index, (part, own, expect) in enumerate(steps):
        step = _parsed(order, index, part, record(*own, None, expect))
        assembly = step.action.assembly if isinstance(step.action, Install | Remove) else None
        is_reached = rejection is None
        for lane in [part] if assembly is None else states:
            reads: set[str] = set()
            reader, sitting = partial(read, index, reads), Sitting(bytes(32), at)
            judged = ordered.judge(step, lane, reader, sitting) if is_reached else None
            if isinstance(judged, Rejection):
                rejection = judged
            elif judged is not None:
                written[lane].copies.append(Copy(step, judged.outcome, at, states[lane].laws))
            if lane in (part, assembly) or not isinstance(judged, Rejection | None):
                written[lane].indexes.append(index)
                written[lane].reads |= reads

    found = {}
    for lane, share in written.items():
        stored = [
            record(*own, None if part == lane else part, expect)
            for part, own, expect in (steps[index] for index in share.indexes)
        ]
        several = [order, share.indexes] if claimed_id or len(written) > 1 else []
        others = share.reads | ({steps[rejection.step][0]} if rejection else set())
        named = [
            [part, states[part].cursor.basis, part in written] for part in sorted(others - {lane})
        ]
        outcomes = [[_OUTCOMES.index(type(out)), *astuple(out)] for _, out, *_ in share.copies]
        verdict = rejection and astuple(rejection)
        receipt = record(8, at, "test", outcomes, None, named or None, verdict, allow_stale or None)
        found[lane] = [[7, key, "quality", stored, *several], receipt]
    return found
