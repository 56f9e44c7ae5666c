"""Judging one step: laws.md, "The ordered law"."""

import re
from collections import deque
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import NamedTuple, TypeAlias, assert_never

from ..format.fields import Basis, Id
from ..format.patches import Flag, Patch
from ..format.receipts import (
    BLOCKERS_MAX,
    Blocker,
    Disposed,
    Doubt,
    EndResolved,
    Held,
    Lifted,
    Moved,
    Noted,
    Outcome,
    Reason,
    RecallsEnded,
    Rejection,
    Released,
    Resolved,
    Revised,
    Voided,
    blocker_order,
)
from ..format.records import LIST_ITEMS_MAX, Disposition, Taken
from ..format.runs import Entry
from ..format.stamps import ForRevision, Grant, Stamp
from ..format.submissions import (
    Clear,
    Dispose,
    EndRecall,
    Hold,
    Install,
    Lift,
    LotHold,
    Piece,
    Recall,
    Release,
    Remove,
    Resolve,
    Revise,
    Step,
    Submission,
    Void,
)
from . import needs
from .cursors import accepted_receipt
from .effects import NEEDS_ANSWER
from .gauges import label
from .needs import Check, Lack, Sitting
from .registers import Register, reached
from .stamps import WITHDRAWAL
from .states import State

Read: TypeAlias = Callable[[str], State]
"""A part as the step finds it. It is called for exactly the lanes that the step reads."""


class _Fails(Exception):
    def __init__(self, reason: Reason, blockers: Iterable[Blocker]) -> None:
        self.reason = reason
        self.blockers = sorted(set(blockers), key=blocker_order)


def _fail_if_any(reason: Reason, blockers: Collection[Blocker]) -> None:
    if blockers:
        raise _Fails(reason, blockers)


class Passed(NamedTuple):
    outcome: Outcome
    stamps: frozenset[Id]


_Demand: TypeAlias = Callable[[list[Check]], None]
"""Fails the step unless its lane has the stamps for these checks."""


def judge(step: Step, lane: str, read: Read, sitting: Sitting) -> Passed | Rejection | None:
    """The step's rejection, or what it leaves in `lane`, or None if it is not written there."""
    stamps = set[Id]()

    def demand(checks: list[Check]) -> None:
        if isinstance(found := needs.listed(state, sitting, checks), Lack):
            raise _Fails(*found)
        stamps.update(found)

    try:
        state = read(step.part)
        if step.expect is not None:
            _check_expect(state, step.expect)
        outcome = _outcome(step, state, lane, read, demand)
        return None if outcome is None else Passed(outcome, frozenset(stamps))
    except _Fails as fails:
        shown = tuple(fails.blockers[:BLOCKERS_MAX])
        return Rejection(step.index, fails.reason, len(fails.blockers), shown)


def _is_a_change(state: State, entry: Entry) -> bool:
    if not accepted_receipt(entry):
        return isinstance(entry.body, Patch)
    order = state.cursor.lane.runs[entry.id].entries[0].body
    assert isinstance(order, Submission)
    return entry.schema < 5 or not order.key.startswith("twinlaw/recall/release/passing/")


def _check_expect(state: State, expect: Basis) -> None:
    if state.cursor.holds(expect):
        later = state.cursor.beyond(expect)
        if not any(_is_a_change(state, entry) for entry in later):
            return
    raise _Fails(Reason.CHANGED, [head.id for head in {*state.cursor.basis} - {*expect}])


def _outcome(step: Step, state: State, lane: str, read: Read, demand: _Demand) -> Outcome | None:
    action, effects = step.action, state.effects
    match action:
        case Revise(revision, plan, needed):
            demand(needs.of_revision(state, ForRevision(revision, plan, needed)))
            return Revised(effects.revisions.standing, effects.live_releases())
        case Hold() | LotHold():
            return Held(effects.ended_releases())
        case Lift():
            is_open = partial(effects.is_open_hold, laws=state.laws)
            by_ref = partial(effects.open_holds_with_ref, laws=state.laws)
            hold = _resolve(action.hold, is_open, by_ref, Reason.NO_SUCH_HOLD)
            if effects.ref_of_hold(hold).startswith(WITHDRAWAL):
                demand(needs.of_lifting_a_withdrawal(state))
            return Lifted(hold)
        case Dispose():
            return _dispose(action, state, demand)
        case Void():
            others = [id for id in action.measurements or () if state.evidence.measure(id) is None]
            _fail_if_any(Reason.NO_SUCH_MEASUREMENT, others)
            return Voided()
        case Release():
            return _release(state, read, demand)
        case Install():
            return _moved(state, action.assembly, _install(action, state, read), lane, read)
        case Remove():
            return _moved(state, action.assembly, _remove(action, state, read), lane, read)
        case Piece() | Clear() | Recall() | Stamp() | Grant():
            return Noted()
        case EndRecall():
            ended = effects.gauges.open_recalls(action.of)
            if not ended:
                raise _Fails(Reason.NO_SUCH_RECALL, [label(action.of)])
            return RecallsEnded(ended)
        case Resolve(recall=bytes(recall)):
            return _resolve_end(recall, action.ended, state)
        case Resolve():
            return _resolve_patches(action, state)
        case _:
            assert_never(action)


def _resolve(
    text: str, is_id: Callable[[Id], bool], with_ref: Callable[[str], list[Id]], missing: Reason
) -> Id:
    if re.fullmatch("[0-9a-fA-F]{64}", text) and is_id(bytes.fromhex(text)):
        return bytes.fromhex(text)
    found = with_ref(text)
    if not found:
        raise _Fails(missing, [text])
    if len(found) > 1:
        raise _Fails(Reason.AMBIGUOUS_REF, found)
    return found[0]


def _dispose(action: Dispose, state: State, demand: _Demand) -> Disposed:
    def by_ref(ref: str) -> list[Id]:
        flags = state.cursor.flags_with_ref(ref)
        return [id for id in flags if not state.evidence.is_left_to_a_copy(id)]

    finding = _resolve(action.finding, state.evidence.is_finding, by_ref, Reason.NO_SUCH_FINDING)
    if finding in state.effects.scrapped:
        raise _Fails(Reason.SCRAPPED, [finding])
    if action.verdict is Disposition.REWORK_VERIFIED and not _awaits_verifying(finding, state):
        raise _Fails(Reason.NOTHING_TO_VERIFY, [finding])
    demand(needs.of_disposition(state, finding, action.verdict))
    ends = state.effects.live_releases() if action.verdict in NEEDS_ANSWER else ()
    return Disposed(finding, tuple(state.effects.standing_dispositions(finding)), ends)


def _awaits_verifying(finding: Id, state: State) -> bool:
    patch = state.cursor.patches[finding].body if finding in state.cursor.patches else None
    flag = patch.content if isinstance(patch, Patch) else None
    verdicts = set(state.effects.standing_dispositions(finding).values())
    is_reworked = bool(verdicts) and verdicts <= {*NEEDS_ANSWER, Disposition.REWORK_VERIFIED}
    return isinstance(flag, Flag) and flag.characteristic is None and is_reworked


def _resolve_end(recall: Id, ended: int | None, state: State) -> EndResolved:
    if (found := state.effects.gauges.resolvable(recall)) is None:
        raise _Fails(Reason.NOTHING_IN_DOUBT, [recall])
    gauge, end = found
    return EndResolved(gauge, end.at if ended is None else ended, min(end.round + 1, 2**32 - 1))


def _resolve_patches(action: Resolve, state: State) -> Resolved:
    def changed(id: Id) -> list[Doubt]:
        entry = state.cursor.patches.get(id)
        doubts = {} if entry is None else state.evidence.doubts(entry)
        overruled = Taken.AFTER if action.taken is Taken.BEFORE else None
        return [Doubt(id, side) for side, said in doubts.items() if said in (None, overruled)]

    if action.entries is None:
        doubts = state.contested_doubts(between_copies=True)
        doubts += state.contested_doubts(between_copies=False)
    else:
        _fail_if_any(Reason.NOTHING_IN_DOUBT, [id for id in action.entries if not changed(id)])
        doubts = [doubt for id in action.entries for doubt in changed(id)]
    if not doubts:
        raise _Fails(Reason.NOTHING_IN_DOUBT, [])
    return Resolved(tuple(sorted(doubts)[:LIST_ITEMS_MAX]))


def _release(state: State, read: Read, demand: _Demand) -> Released:
    effects, evidence = state.effects, state.thin_evidence
    _fail_if_any(Reason.SCRAPPED, effects.scrapped)
    _fail_if_any(Reason.CONTESTED, [id for contest in state.contests for id in contest.sides])
    _fail_if_any(Reason.OPEN_HOLD, effects.open_holds(state.laws))
    if evidence.open_findings:
        raise _Fails(Reason.OPEN_FINDING, state.evidence.open_findings)
    if not effects.revisions.standing:
        raise _Fails(Reason.NO_REVISION, [])
    if unmeasured := evidence.unmeasured(effects.revisions.standing):
        _fail_if_any(Reason.MISMATCHED_FIELD, [it.as_blocker() for it in evidence.mismatched()])
        raise _Fails(Reason.MISSING_MEASUREMENT, unmeasured)
    _fail_if_any(Reason.UNJUDGED_VALUE, evidence.unjudged)
    demand(needs.of_release(state))
    components = reached(state.part, lambda part: read(part).effects.components)
    _fail_if_any(
        Reason.COMPONENT_NOT_RELEASED,
        [part for part in components if part == state.part or read(part).status != "released"],
    )
    relied_on = (read(part).doubted_recalls_relied_on() for part in [state.part, *components])
    _fail_if_any(Reason.RECALL_IN_DOUBT, set[Id]().union(*relied_on))
    return Released(
        replaces=effects.releases.standing,
        revisions=effects.revisions.standing,
        covers=effects.uncovered_changes()[:LIST_ITEMS_MAX],
        changes=len(effects.changes),
    )


def _install(action: Install, state: State, read: Read) -> tuple[Id, ...]:
    """What it replaces in the part's placement."""
    assembly = read(action.assembly)
    both = [state, assembly]
    _fail_if_any(Reason.SCRAPPED, [each.part for each in both if each.effects.scrapped])
    if not state.has_installation_contest():
        _fail_if_any(Reason.ALREADY_INSTALLED, state.effects.installed_in())
    search = _cycle_from_both_ends if state.laws >= 2 else _cycle_from_above
    if search(state, assembly, read):
        raise _Fails(Reason.CYCLE, [action.assembly])
    return state.effects.placement.standing


def _cycle_from_above(state: State, assembly: State, read: Read) -> bool:
    above = reached(assembly.part, lambda part: read(part).effects.installed_in())
    return state.part == assembly.part or state.part in above


class _Queue:
    """Takes each part once, and never its own start."""

    def __init__(self, start: str, first: Iterable[str]) -> None:
        self.parts = deque[str]()
        self._taken = {start}
        self.add(first)

    def add(self, parts: Iterable[str]) -> None:
        new = set(parts) - self._taken
        self._taken |= new
        self.parts += sorted(new)


def _cycle_from_both_ends(state: State, assembly: State, read: Read) -> bool:
    if state.part == assembly.part:
        return True
    upper = _Queue(assembly.part, assembly.effects.installed_in())
    lower = _Queue(state.part, state.effects.components if upper.parts else ())
    while lower.parts and upper.parts:
        below, above = lower.parts.popleft(), upper.parts.popleft()
        if below == assembly.part or above == state.part:
            return True
        lower.add(read(below).effects.components)
        upper.add(read(above).effects.installed_in())
    return False


def _remove(action: Remove, state: State, read: Read) -> tuple[Id, ...]:
    """What it replaces in the part's placement."""
    effects = state.effects
    if action.assembly not in effects.installed_in() and (
        state.laws < 3 or state.part not in read(action.assembly).effects.components
    ):
        raise _Fails(Reason.NOT_INSTALLED, effects.installed_in())
    groups = [
        group
        for group in effects.placement.groups
        if any(effects.assembly(id) in (None, action.assembly) for id in group)
    ]
    return tuple(sorted(id for group in groups for id in group))


def _moved(
    state: State, assembly: str, replaces: tuple[Id, ...], lane: str, read: Read
) -> Moved | None:
    if lane == state.part:
        return Moved(replaces, ends=())
    if lane != assembly and lane not in map(state.effects.assembly, replaces):
        return None
    here = read(lane).effects
    return Moved(here.moves.get(state.part, Register()).standing, here.live_releases())
