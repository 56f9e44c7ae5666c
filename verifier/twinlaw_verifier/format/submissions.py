"""One lane's share of an order: entries.md, "Steps" and "Submissions"."""

from dataclasses import dataclass, replace
from typing import TypeAlias

from ..refusal import Refusal, require
from . import fields, hashes, stamps
from .cbor import Value
from .fields import Basis, Id
from .records import (
    LIST_ITEMS_MAX,
    Disposition,
    Fields,
    Record,
    Taken,
    disposition,
    entry_ids,
    name,
    prose,
    stated_fields,
    taken,
    time,
)
from .stamps import Grant, Needs, Stamp


@dataclass(frozen=True)
class Revise:
    revision: str
    plan: Id
    needs: Needs | None = None


@dataclass(frozen=True)
class Hold:
    ref: str
    text: str


@dataclass(frozen=True)
class LotHold:
    """Its kind is `hold`."""

    text: str
    having: Fields
    recall: Id
    ended: int | None


@dataclass(frozen=True)
class Lift:
    hold: str


@dataclass(frozen=True)
class Dispose:
    finding: str
    verdict: Disposition
    text: str | None


@dataclass(frozen=True)
class Void:
    text: str
    measurements: tuple[Id, ...] | None
    gauge: str | None
    recall: Id | None = None
    before: int | None = None
    must_be_seen: bool | None = None
    round: int | None = None
    since: int | None = None


@dataclass(frozen=True)
class Release:
    certificate: str | None


@dataclass(frozen=True)
class Install:
    assembly: str


@dataclass(frozen=True)
class Remove:
    assembly: str


@dataclass(frozen=True)
class Piece:
    writer: Id
    runs: tuple[Id, ...]
    text: str


@dataclass(frozen=True)
class Clear:
    suffix: Id
    text: str


@dataclass(frozen=True)
class Recall:
    """It is of a gauge, or of the lot that has some fields."""

    of: str | Fields
    text: str
    since: int | None = None


@dataclass(frozen=True)
class EndRecall:
    of: str | Fields
    text: str


@dataclass(frozen=True)
class Resolve:
    """It has `taken` for patches, or `recall` for a recall's end."""

    text: str
    taken: Taken | None
    entries: tuple[Id, ...] | None
    recall: Id | None
    ended: int | None


Action: TypeAlias = (
    Revise
    | Hold
    | LotHold
    | Lift
    | Dispose
    | Void
    | Release
    | Install
    | Remove
    | Piece
    | Clear
    | Recall
    | EndRecall
    | Resolve
    | Stamp
    | Grant
)


@dataclass(frozen=True)
class Step:
    """`id` is its effect id. `part` is the lane's own where the bytes have none."""

    id: Id
    index: int
    action: Action
    part: str
    expect: Basis | None
    fields: Fields | None


@dataclass(frozen=True)
class Submission:
    order: Id
    spans_lanes: bool
    key: str
    by: str
    steps: tuple[Step, ...]


@dataclass(frozen=True)
class _StoredStep:
    """`head` is what comes before `part`, with a null for each absent value. `tail` follows."""

    head: tuple[Value, ...]
    tail: tuple[Value, ...]
    action: Action
    part: str | None
    expect: Basis | None
    fields: Fields | None

    def with_part(self, part: str) -> Value:
        return (*self.head, part, *self.tail)


def parse(record: Record, lane: str, schema: int) -> Submission:
    key, by = record.take(name), record.take(name)
    stored = fields.each(lambda step: _step(step, schema), record.take(fields.array))
    require(1 <= len(stored) <= LIST_ITEMS_MAX, "a submission has 1 to 100,000 steps")
    order, listed = record.maybe(fields.b32), record.maybe(_indexes)
    require((order is None) == (listed is None), "an order id and indexes go together")
    if order is None:
        require(all(step.part is None for step in stored), "a step in one lane has a part")
        order = hashes.of_value("o", (key, by, [step.with_part(lane) for step in stored]))
    indexes = range(len(stored)) if listed is None else listed
    require(len(indexes) == len(stored), "there is not one index for each step")
    steps = tuple(
        Step(
            id=hashes.of_bytes("x", order + index.to_bytes(4, "big")),
            index=index,
            action=step.action,
            part=lane if step.part is None else step.part,
            expect=step.expect,
            fields=step.fields,
        )
        for index, step in zip(indexes, stored, strict=True)
    )
    return Submission(order, listed is not None, key, by, steps)


def _indexes(value: Value) -> tuple[int, ...]:
    indexes = fields.each(lambda index: fields.integer(index, 0, LIST_ITEMS_MAX - 1), value)
    fields.require_ascending(indexes, "the indexes")
    return indexes


def _step(value: Value, schema: int) -> _StoredStep:
    record = Record(value)
    action = _action(record, schema)
    head = (record.values + (None,) * record.taken)[: record.taken]
    tail = record.values[record.taken + 1 :]
    part, expect = record.maybe(name), record.maybe(fields.basis)
    stated = record.maybe(stated_fields) if schema >= 4 else None
    step = _StoredStep(head, tail, action, part, expect, stated)
    moves = isinstance(action, Install | Remove)
    require(step.part is None or moves, "only an install or a remove may have a part")
    return record.finish(step)


def _action(record: Record, schema: int) -> Action:
    take, maybe = record.take, record.maybe
    match take(fields.unsigned):
        case 0:
            return Revise(take(name), take(fields.b32))
        case 1:
            return Hold(take(name), take(prose))
        case 2:
            return Lift(take(name))
        case 3:
            dispose = Dispose(take(name), take(disposition), maybe(prose))
            is_known = schema >= 6 or dispose.verdict is not Disposition.REWORK_VERIFIED
            require(is_known, f"schema {schema} has no disposition 5")
            return dispose
        case 4:
            void = Void(take(prose), maybe(entry_ids), maybe(name))
            one = (void.measurements is None) != (void.gauge is None) and void.measurements != ()
            require(one, "a void has either measurements or a gauge")
            return void
        case 5:
            return Release(maybe(name))
        case 6:
            return Install(take(name))
        case 7:
            return Remove(take(name))
        case 8 if schema >= 2:
            piece = Piece(take(fields.b32), take(entry_ids), take(prose))
            require(piece.runs != (), "a piece has no runs")
            return piece
        case 9 if schema >= 2:
            return Clear(take(fields.b32), take(prose))
        case 10 if schema >= 2:
            return Recall(take(name), take(prose))
        case 11 if schema >= 2:
            return EndRecall(take(name), take(prose))
        case 12 if schema >= 2:
            return Void(take(prose), None, take(name), take(fields.b32), maybe(time))
        case 13 if schema >= 3:
            return Void(take(prose), None, take(name), take(fields.b32), take(time), True)
        case 14 if schema >= 4:
            void = Void(
                take(prose), None, take(name), take(fields.b32), take(time), None, take(fields.u32)
            )
            require(void.round != 0, "a resolved end has round 0")
            return void
        case 15 if schema >= 4:
            it = Resolve(
                take(prose), maybe(taken), maybe(entry_ids), maybe(fields.b32), maybe(time)
            )
            of_patches = it.taken is not None and it.entries != ()
            of_patches = of_patches and (it.recall, it.ended) == (None, None)
            of_an_end = it.recall is not None and (it.taken, it.entries) == (None, None)
            require(of_patches or of_an_end, "a resolve is of either patches or a recall")
            return it
        case 16 if schema >= 4:
            return Recall(take(stated_fields), take(prose))
        case 17 if schema >= 4:
            return EndRecall(take(stated_fields), take(prose))
        case 18 if schema >= 4:
            return LotHold(take(prose), take(stated_fields), take(fields.b32), maybe(time))
        case 19 if schema >= 4:
            return Recall(take(name), take(prose), take(time))
        case 20 if schema >= 4:
            void = Void(take(prose), None, take(name), take(fields.b32), since=take(time))
            before = maybe(time)
            return void if before is None else replace(void, before=before, must_be_seen=True)
        case 21 if schema >= 6:
            return Revise(take(name), take(fields.b32), take(stamps.needs))
        case 22 if schema >= 6:
            return Stamp(take(stamps.stamp))
        case 23 if schema >= 6:
            return Grant(take(stamps.credential))
        case kind:
            raise Refusal(f"schema {schema} has no step of kind {kind}")
