"""A plant's answer to a submission: entries.md, "Receipts"."""

from dataclasses import dataclass
from typing import TypeAlias

from ..refusal import Refusal, require
from . import fields, stamps, submissions
from .cbor import Value
from .fields import Basis, Id, ids
from .records import Record, Word, name, time
from .submissions import Submission

BLOCKERS_MAX = 8


@dataclass(frozen=True)
class Revised:
    replaces: tuple[Id, ...]
    ends: tuple[Id, ...]


@dataclass(frozen=True)
class Held:
    ended: tuple[Id, ...]


@dataclass(frozen=True)
class Lifted:
    hold: Id


@dataclass(frozen=True)
class Disposed:
    finding: Id
    replaces: tuple[Id, ...]
    ends: tuple[Id, ...]


@dataclass(frozen=True)
class Voided:
    pass


@dataclass(frozen=True)
class Released:
    replaces: tuple[Id, ...]
    revisions: tuple[Id, ...]
    covers: tuple[Id, ...]
    changes: int


@dataclass(frozen=True)
class Moved:
    replaces: tuple[Id, ...]
    ends: tuple[Id, ...]


@dataclass(frozen=True)
class Noted:
    pass


@dataclass(frozen=True)
class RecallsEnded:
    recalls: tuple[Id, ...]


@dataclass(frozen=True, order=True)
class Doubt:
    """A patch, and an id that it may or may not follow."""

    entry: Id
    side: Id


@dataclass(frozen=True)
class Resolved:
    doubts: tuple[Doubt, ...]


@dataclass(frozen=True)
class EndResolved:
    gauge: str
    ended: int
    round: int


Outcome: TypeAlias = (
    Revised
    | Held
    | Lifted
    | Disposed
    | Voided
    | Released
    | Moved
    | Noted
    | RecallsEnded
    | Resolved
    | EndResolved
)
Blocker: TypeAlias = Id | str

_OUTCOME_OF: dict[type, type] = {
    submissions.Revise: Revised,
    submissions.Hold: Held,
    submissions.LotHold: Held,
    submissions.Lift: Lifted,
    submissions.Dispose: Disposed,
    submissions.Void: Voided,
    submissions.Release: Released,
    submissions.Install: Moved,
    submissions.Remove: Moved,
    submissions.Piece: Noted,
    submissions.Clear: Noted,
    submissions.Recall: Noted,
    submissions.EndRecall: RecallsEnded,
    stamps.Stamp: Noted,
    stamps.Grant: Noted,
}


def _outcome_of(action: submissions.Action) -> type:
    if isinstance(action, submissions.Resolve):
        return Resolved if action.recall is None else EndResolved
    return _OUTCOME_OF[type(action)]


class Reason(Word):
    CHANGED = 0
    NO_SUCH_HOLD = 1
    NO_SUCH_FINDING = 2
    NO_SUCH_MEASUREMENT = 3
    AMBIGUOUS_REF = 4
    SCRAPPED = 5
    CONTESTED = 6
    OPEN_HOLD = 7
    OPEN_FINDING = 8
    NO_REVISION = 9
    MISSING_MEASUREMENT = 10
    UNJUDGED_VALUE = 11
    COMPONENT_NOT_RELEASED = 12
    ALREADY_INSTALLED = 13
    NOT_INSTALLED = 14
    CYCLE = 15
    NO_SUCH_RECALL = 16
    MISMATCHED_FIELD = 17
    NOTHING_IN_DOUBT = 18
    RECALL_IN_DOUBT = 19
    MISSING_STAMP = 20
    STALE_STAMP = 21
    SAME_PERSON = 22
    NOTHING_TO_VERIFY = 23


@dataclass(frozen=True)
class Rejection:
    step: int
    reason: Reason
    count: int
    blocked_by: tuple[Blocker, ...]


@dataclass(frozen=True)
class NamedLane:
    part: str
    basis: Basis
    written: bool


@dataclass(frozen=True)
class Receipt:
    """`submission` is the entry before it, which it answers. `laws` is its run's schema."""

    submission: Submission
    laws: int
    at: int
    token: str
    outcomes: tuple[Outcome, ...]
    root: int | None
    named: tuple[NamedLane, ...]
    rejection: Rejection | None
    allow_stale: bool | None
    stamps: tuple[tuple[int, Id], ...]


def blocker_order(blocker: Blocker) -> tuple[bool, Blocker]:
    """Every id comes before every name."""
    return isinstance(blocker, str), blocker


def parse(record: Record, submission: Submission, schema: int) -> Receipt:
    receipt = Receipt(
        submission,
        laws=schema,
        at=record.take(time),
        token=record.take(name),
        outcomes=fields.each(_outcome, record.take(fields.array)),
        root=record.maybe(fields.height),
        named=record.maybe(_named) or (),
        rejection=record.maybe(_rejection),
        allow_stale=record.maybe(fields.boolean) if schema >= 2 else None,
        stamps=(record.maybe(_stamps) or ()) if schema >= 6 else (),
    )
    require(receipt.allow_stale is not False, "allow_stale is false rather than absent")
    if receipt.rejection is not None and receipt.rejection.reason is Reason.NO_SUCH_RECALL:
        require(schema >= 2, "schema 1 has no reason 16")
    if receipt.rejection is not None and receipt.rejection.reason > Reason.NO_SUCH_RECALL:
        require(schema >= 4, f"schema {schema} has no reason above 16")
    if receipt.rejection is not None and receipt.rejection.reason >= Reason.MISSING_STAMP:
        require(schema >= 6, f"schema {schema} has no reason above 19")
    passed = [
        step
        for step in submission.steps
        if receipt.rejection is None or step.index < receipt.rejection.step
    ]
    has_steps = {index for index, _ in receipt.stamps} <= {step.index for step in passed}
    require(has_steps, "a stamp is listed for no step that passed")
    wanted = [_outcome_of(step.action) for step in passed]
    found = [type(outcome) for outcome in receipt.outcomes]
    require(found == wanted, "the receipt's outcomes do not answer its submission")
    return receipt


def _outcome(value: Value) -> Outcome:
    match fields.tagged(value):
        case 0, (replaces, ends):
            return Revised(ids(replaces), ids(ends))
        case 1, (ended,):
            return Held(ids(ended))
        case 2, (hold,):
            return Lifted(fields.b32(hold))
        case 3, (finding, replaces, ends):
            return Disposed(fields.b32(finding), ids(replaces), ids(ends))
        case 4, ():
            return Voided()
        case 5, (replaces, revisions, covers, changes):
            return Released(ids(replaces), ids(revisions), ids(covers), fields.u32(changes))
        case 6, (replaces, ends):
            return Moved(ids(replaces), ids(ends))
        case 7, ():
            return Noted()
        case 8, (recalls,):
            return RecallsEnded(ids(recalls))
        case 9, (doubts,):
            pairs = fields.each(lambda it: tuple(map(fields.b32, fields.array(it, 2))), doubts)
            fields.require_ascending(pairs, "the doubts")
            return Resolved(tuple(Doubt(*pair) for pair in pairs))
        case 10, (gauge, ended, round):
            require(round != 0, "a resolved end has round 0")
            return EndResolved(name(gauge), time(ended), fields.u32(round))
        case kind, rest:
            raise Refusal(f"no outcome is of kind {kind} with {len(rest)} fields")


def _stamps(value: Value) -> tuple[tuple[int, Id], ...]:
    pairs = (fields.array(pair, 2) for pair in fields.array(value))
    found = tuple((fields.u32(step), fields.b32(id)) for step, id in pairs)
    require(len(found) > 0, "the stamps are empty rather than absent")
    fields.require_ascending(found, "the stamps")
    return found


def _named(value: Value) -> tuple[NamedLane, ...]:
    lanes = fields.each(_named_lane, value)
    require(len(lanes) > 0, "the named lanes are empty rather than absent")
    fields.require_ascending([lane.part for lane in lanes], "the named lanes")
    return lanes


def _named_lane(value: Value) -> NamedLane:
    part, basis, written = fields.array(value, 3)
    return NamedLane(name(part), fields.basis(basis), fields.boolean(written))


def _rejection(value: Value) -> Rejection:
    step, reason, count, blocked_by = fields.array(value, 4)
    blockers = fields.each(_blocker, blocked_by)
    require(len(blockers) <= BLOCKERS_MAX, "too many blockers")
    fields.require_ascending([blocker_order(blocker) for blocker in blockers], "the blockers")
    known = Reason(fields.integer(reason, 0, max(Reason)))
    return Rejection(fields.u32(step), known, fields.u32(count), blockers)


def _blocker(value: Value) -> Blocker:
    return fields.b32(value) if isinstance(value, bytes) else name(value)
