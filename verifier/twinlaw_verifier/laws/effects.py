"""What the accepted orders of a lane did, before any patch is looked at."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from ..format.fields import Id
from ..format.receipts import (
    Disposed,
    EndResolved,
    Held,
    Lifted,
    Moved,
    Outcome,
    RecallsEnded,
    Receipt,
    Released,
    Resolved,
    Revised,
)
from ..format.records import Disposition, Fields
from ..format.stamps import Grant, Stamp
from ..format.submissions import (
    Clear,
    Dispose,
    EndRecall,
    Hold,
    Install,
    LotHold,
    Piece,
    Recall,
    Release,
    Remove,
    Resolve,
    Revise,
    Step,
    Void,
)
from .bags import Bag, Bags, keep_if
from .doubts import Resolutions
from .gauges import RECALLS, End, Gauges, label
from .registers import Register

BLIND = bytes([247]) * 32
CHAIN_START = bytes([224]) * 8
CHAIN_BYTES = 24
NEEDS_ANSWER = {Disposition.REWORK, Disposition.REPAIR}


class Copy(NamedTuple):
    """`at` and `laws` are its receipt's. A blind one's run has the blind mark."""

    step: Step
    outcome: Outcome
    at: int
    laws: int
    is_blind: bool = False
    chain_marks: frozenset[Id] = frozenset()
    is_of_a_revocation: bool = False
    stamps: frozenset[Id] = frozenset()


class Blindness(NamedTuple):
    """What a blind copy of a hold goes by."""

    at: int
    chain_marks: frozenset[Id]

    def held(self, end: Id | None) -> bool:
        """Whether its plant held the tick of a change with this chain mark."""
        return end is None or any(
            mark > end and mark.startswith(end[:CHAIN_BYTES]) for mark in self.chain_marks
        )


def copies(receipt: Receipt, seen: Collection[Id] = ()) -> list[Copy]:
    """The steps that have outcomes. In a rejected order, those are the first few."""
    passed = zip(receipt.submission.steps, receipt.outcomes, strict=False)
    marks = frozenset(id for id in seen if id.startswith(CHAIN_START))
    revokes = receipt.submission.key.startswith("revocation/")
    listed = defaultdict[int, list[Id]](list)
    for index, id in receipt.stamps:
        listed[index].append(id)
    shared = receipt.at, receipt.laws, BLIND in seen, marks, revokes
    return [Copy(step, it, *shared, frozenset(listed.get(step.index, ()))) for step, it in passed]


@dataclass(frozen=True)
class HoldValue:
    ref: str
    text: str
    saw: frozenset[Id]


@dataclass(frozen=True)
class ReleaseValue:
    certificate: str | None
    revisions: frozenset[Id]
    changes: int


def _least(texts: Collection[str | None]) -> str | None:
    return None if None in texts else min(text for text in texts if text is not None)


class Effects:
    """Copies come with the sign 1 and go with -1, and neither costs more in a longer lane."""

    def __init__(self, part: str) -> None:
        self.part = part
        self.revisions = Register[tuple[str, Id]]()
        self.revised_at = Bags[Id, int]()
        self.releases = Register[tuple[Release, Released]]()
        self.placement = Register[str | None]()
        self.moves = defaultdict[str, Register[bool]](Register)
        self.components: set[str] = set()
        self.doubtful_components: set[str] = set()
        self.scrapped = Bag[Id]()
        self.voided = Bag[Id]()
        self.voided_by_people = Bag[Id]()
        self.gauges = Gauges()
        self.resolutions = Resolutions()
        self.changes = Bag[Id]()
        self.needs_answer = Bag[Id]()
        self._fields = Bags[Id, Fields]()
        self._pieces = Bag[Piece]()
        self.cleared = Bag[Id]()
        self._dispositions = defaultdict[Id, Register[Disposition]](Register)
        self._holds = Bags[Id, tuple[Hold, Held, Blindness | None]]()
        self._ended_recalls = Bag[Id]()
        self._lifts = Bags[Id, Id]()
        self._lifted = Bags[Id, Id]()
        self._split_lifts: set[Id] = set()
        self._disposed = Bags[Id, Id]()
        self._open_holds: dict[Id, tuple[str, str]] = {}
        self._open_by_ref = Bags[str, Id]()
        self._ended = Bag[Id]()
        self._released_at = Bags[Id, int]()
        self._ended_at = Bags[Id, int]()
        self._ended_after = Bags[Id, Id | None]()
        self._covered = Bag[Id]()
        self._uncovered: set[Id] = set()

    def change(self, copy: Copy, sign: int) -> None:
        step, action, outcome = copy.step, copy.step.action, copy.outcome
        blind = Blindness(copy.at, copy.chain_marks) if copy.is_blind else None
        if step.fields is not None and step.part == self.part:
            self._fields.change(step.id, step.fields, sign)
        if isinstance(action, Revise) and isinstance(outcome, Revised):
            self.revisions.change(step.id, (action.revision, action.plan), outcome.replaces, sign)
            self.revised_at.change(step.id, copy.at, sign)
            self._count_as_change(copy, outcome.ends, sign)
        elif isinstance(action, Hold) and isinstance(outcome, Held):
            self._holds.change(step.id, (action, outcome, blind), sign)
            self._settle_hold(step.id)
        elif isinstance(action, LotHold) and isinstance(outcome, Held):
            self._hold_lot(action, outcome, blind, sign)
        elif isinstance(outcome, Lifted):
            self._lifts.change(outcome.hold, step.id, sign)
            self._lifted.change(step.id, outcome.hold, sign)
            keep_if(self._split_lifts, step.id, len(self._lifted[step.id]) > 1)
            self._settle_hold(outcome.hold)
        elif isinstance(action, Dispose) and isinstance(outcome, Disposed):
            register = self._dispositions[outcome.finding]
            register.change(step.id, action.verdict, outcome.replaces, sign)
            self._disposed.change(step.id, outcome.finding, sign)
            if action.verdict is Disposition.SCRAP:
                self.scrapped.change([outcome.finding], sign)
            if action.verdict in NEEDS_ANSWER:
                self.needs_answer.change([step.id], sign)
                self._count_as_change(copy, outcome.ends, sign)
        elif isinstance(action, Void):
            self.voided.change(action.measurements or (), sign)
            if not copy.is_of_a_revocation:
                self.voided_by_people.change(action.measurements or (), sign)
            self.gauges.void((step.id, action, copy.at, copy.laws), sign)
            if self.part == RECALLS and copy.laws >= 3:
                self.gauges.put_back(action, sign)
        elif isinstance(action, Release) and isinstance(outcome, Released):
            self.releases.change(step.id, (action, outcome), outcome.replaces, sign)
            self._released_at.change(step.id, copy.at, sign)
            self._covered.change(outcome.covers, sign)
            self._settle_changes(outcome.covers)
        elif isinstance(action, Piece):
            self._pieces.change([action], sign)
        elif isinstance(action, Clear):
            self.cleared.change([action.suffix], sign)
        elif isinstance(action, Recall):
            self.gauges.begin_recall(step.id, action, sign)
        elif isinstance(action, EndRecall) and isinstance(outcome, RecallsEnded):
            self.gauges.compare_copy(step.id, action, outcome.recalls, copy.laws, sign)
            self.gauges.end_recalls(outcome.recalls, End(copy.at, copy.laws >= 3), sign)
        elif isinstance(action, Resolve):
            self._resolve(step.id, action, outcome, sign)
        elif not isinstance(action, Stamp | Grant):
            assert isinstance(action, Install | Remove) and isinstance(outcome, Moved)
            self._move(
                copy, action.assembly if isinstance(action, Install) else None, outcome, sign
            )

    def _hold_lot(self, hold: LotHold, outcome: Held, blind: Blindness | None, sign: int) -> None:
        id, ends = hold.recall, [] if hold.ended is None else [End(hold.ended, True)]
        if self.part == RECALLS:
            self.gauges.begin_recall(id, Recall(hold.having, hold.text), sign)
            for end in ends:
                self.gauges.end_recalls([id], end, sign)
        else:
            self._holds.change(id, (Hold(label(hold.having), hold.text), outcome, blind), sign)
            self._ended_recalls.change([id] * len(ends), sign)
            self._settle_hold(id)

    def _resolve(self, id: Id, action: Resolve, outcome: Outcome, sign: int) -> None:
        if isinstance(outcome, Resolved) and action.taken is not None:
            self.resolutions.change(id, action.taken, outcome.doubts, sign)
        elif isinstance(outcome, EndResolved) and action.recall is not None:
            self.gauges.end_recalls([action.recall], End(outcome.ended, False, outcome.round), sign)

    def _move(self, copy: Copy, assembly: str | None, outcome: Moved, sign: int) -> None:
        step = copy.step
        if step.part == self.part:
            self.placement.change(step.id, assembly, outcome.replaces, sign)
            return
        moves = self.moves[step.part]
        moves.change(step.id, assembly == self.part, outcome.replaces, sign)
        installs = [id for id in moves.standing if all(moves.copies[id])]
        keep_if(self.components, step.part, bool(installs))
        keep_if(self.doubtful_components, step.part, any(map(moves.is_replaced, installs)))
        self._count_as_change(copy, outcome.ends, sign)

    def _count_as_change(self, copy: Copy, ends: Collection[Id], sign: int) -> None:
        effect = copy.step.id
        for release in ends:
            self._ended_at.change(release, copy.at, sign)
            self._ended_after.change(release, min(copy.chain_marks, default=None), sign)
        self.changes.change([effect], sign)
        self._ended.change(ends, sign)
        self._settle_changes([effect])

    def _settle_changes(self, ids: Iterable[Id]) -> None:
        for id in ids:
            keep_if(self._uncovered, id, id in self.changes and id not in self._covered)

    def _settle_hold(self, id: Id) -> None:
        if id in self._open_holds:
            self._open_by_ref.change(self._open_holds.pop(id)[0], id, -1)
        if id in self._holds and id not in self._lifts and id not in self._ended_recalls:
            self._open_holds[id] = self._hold(id)
            self._open_by_ref.change(self._open_holds[id][0], id, 1)

    def _hold(self, id: Id) -> tuple[str, str]:
        return min((hold.ref, hold.text) for hold, _, _ in self._holds[id])

    def ref_of_hold(self, id: Id) -> str:
        return self._hold(id)[0]

    def _reopened(self, laws: int) -> dict[Id, tuple[str, str]]:
        """The holds whose lifts are all split."""
        lifted = (id for lift in self._split_lifts for id in self._lifted[lift] if laws >= 3)
        return {
            id: self._hold(id)
            for id in lifted
            if id in self._holds
            and id not in self._ended_recalls
            and self._split_lifts.issuperset(self._lifts[id])
        }

    def revision(self, effect: Id) -> tuple[str, Id]:
        """Its name and its plan's id."""
        return min(self.revisions.copies[effect])

    def fields(self) -> dict[Id, Fields]:
        """Of each step about this part that has any."""
        return {id: min(self._fields[id]) for id in self._fields}

    def plans_named(self, ids: Iterable[Id]) -> set[Id]:
        return {self.revision(id)[1] for id in ids if id in self.revisions.copies}

    def plans_in_force(self) -> set[Id]:
        return self.plans_named(self.revisions.standing)

    def release(self, effect: Id) -> ReleaseValue:
        found = self.releases.copies[effect]
        return ReleaseValue(
            certificate=_least([action.certificate for action, _ in found]),
            revisions=frozenset(id for _, outcome in found for id in outcome.revisions),
            changes=max(outcome.changes for _, outcome in found),
        )

    def live_releases(self) -> tuple[Id, ...]:
        return tuple(id for id in self.releases.standing if id not in self._ended)

    def has_ended(self, release: Id) -> bool:
        return release in self._ended

    def findings_disposed_by(self, effect: Id) -> Collection[Id]:
        return self._disposed[effect]

    def ended_releases(self) -> tuple[Id, ...]:
        return tuple(id for id in self.releases.standing if id in self._ended)

    def uncovered_changes(self) -> tuple[Id, ...]:
        return tuple(sorted(self._uncovered))

    def disputed(self, laws: int) -> list[Id]:
        """The ids whose standing dispositions differ or are split, findings or not."""
        return sorted(id for id in self._dispositions if self.is_disputed(id, laws))

    def is_disputed(self, finding: Id, laws: int) -> bool:
        standing = self.standing_dispositions(finding)
        is_split = laws >= 3 and any(len(self._disposed[id]) > 1 for id in standing)
        return finding not in self.scrapped and (len(set(standing.values())) > 1 or is_split)

    def disposed_findings(self) -> Collection[Id]:
        return self._dispositions.keys()

    def all_dispositions(self, finding: Id) -> dict[Id, Disposition]:
        """Standing or not."""
        copies = self._dispositions.get(finding, Register()).copies
        return {id: min(copies[id]) for id in copies}

    def standing_dispositions(self, finding: Id) -> dict[Id, Disposition]:
        if (register := self._dispositions.get(finding)) is None:
            return {}
        return {id: min(register.copies[id]) for id in register.standing}

    def assembly(self, effect: Id) -> str | None:
        """The value of an effect in the placement."""
        return _least(self.placement.copies[effect])

    def installed_in(self) -> set[str]:
        assemblies = map(self.assembly, self.placement.standing)
        return {assembly for assembly in assemblies if assembly is not None}

    def installs(self, *, replaced: bool) -> set[str]:
        """The assemblies of the standing installs that some move lists, or of the others."""
        placement = self.placement
        chosen = (id for id in placement.standing if placement.is_replaced(id) == replaced)
        return {assembly for assembly in map(self.assembly, chosen) if assembly is not None}

    def pieces(self) -> list[tuple[Id, Id]]:
        """Each pair of a run and a writer."""
        return sorted({(run, piece.writer) for piece in self._pieces for run in piece.runs})

    def is_open_hold(self, id: Id, laws: int) -> bool:
        return id in self._open_holds or id in self._reopened(laws)

    def open_holds(self, laws: int) -> dict[Id, HoldValue]:
        holds = {}
        for id, (ref, text) in sorted((self._open_holds | self._reopened(laws)).items()):
            sights = (self._sight(held, blind, laws) for _, held, blind in self._holds[id])
            holds[id] = HoldValue(ref, text, frozenset.intersection(*sights))
        return holds

    def _sight(self, held: Held, blind: Blindness | None, laws: int) -> frozenset[Id]:
        """The releases that one copy of a hold saw end."""
        if laws < 5 or blind is None or held.ended:
            return frozenset(held.ended)
        return frozenset(
            id
            for id in self.ended_releases()
            if max(min(self._released_at[id]), min(self._ended_at[id])) < blind.at
            and any(map(blind.held, self._ended_after[id]))
        )

    def open_holds_with_ref(self, ref: str, laws: int) -> list[Id]:
        reopened = (id for id, (its_ref, _) in self._reopened(laws).items() if its_ref == ref)
        return [*self._open_by_ref[ref], *reopened]
