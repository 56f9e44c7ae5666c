"""laws.md, "Judging a receipt again"."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache, partial

from ..format.exports import Export
from ..format.fields import Basis, Id
from ..format.receipts import NamedLane, Receipt, Rejection
from ..format.runs import Run
from ..format.submissions import Install, Remove, Step
from ..refusal import Refusal, require, within
from . import canonical, ordered
from .cursors import Cursor
from .effects import copies
from .needs import Sitting
from .ordered import Passed
from .states import State


class _Unchecked(Exception):
    """The file lacks a lane, a basis or a sibling that the judgement needs."""


def judge_again(export: Export) -> dict[Id, bool]:
    """Refuses a false receipt. Gives each other receipt's id, with False if it is unchecked.

    Each lane has one cursor. Any order of judging gives the same answers, but this one keeps the
    cursors' moves short: it follows history forward, and takes an order's steps in turn in all
    its lanes at once.
    """
    court = _Court(export)
    orders = defaultdict[tuple[Id, bytes, Id], list[_Share]](list)
    for run in _along_history(export):
        if (share := court.shares.get(run.last.id)) is not None:
            orders[share.order].append(share)

    checked: dict[Id, bool] = {}
    for shares in orders.values():
        checks = [(index, share, check) for share in shares for index, check in share.checks()]
        for _, share, check in sorted(checks, key=lambda each: each[0]):
            id = share.run.last.id
            with within(f"lane {share.run.part!r}: receipt {id.hex()} is false"):
                checked[id] = _ran(check) and checked.get(id, True)
    return checked


def _along_history(export: Export) -> Iterator[Run]:
    """Each run after its parents and the bases that it names, one branch as far as it goes."""
    runs = {item.run.last.id: item.run for item in export.runs}
    run_of = {entry.id: id for id, run in runs.items() for entry in run.entries}
    lacks, followers = {}, defaultdict[Id, list[Id]](list)
    for id, run in runs.items():
        named = run.last.body.named if isinstance(run.last.body, Receipt) else ()
        positions = [*run.parents, *(position for lane in named for position in lane.basis)]
        earlier = {run_of[position.id] for position in positions if position.id in run_of}
        lacks[id] = len(earlier)
        for other in earlier:
            followers[other].append(id)
    ready = [id for id in runs if lacks[id] == 0]
    while ready:
        id = ready.pop()
        yield runs.pop(id)
        for follower in followers[id]:
            lacks[follower] -= 1
            if lacks[follower] == 0:
                ready.append(follower)
    assert not runs, "ids are hashes, so no run follows itself"


def _ran(check: Callable[[], None]) -> bool:
    try:
        check()
    except _Unchecked:
        return False
    return True


class _Court:
    """What the judgements of one export share."""

    def __init__(self, export: Export) -> None:
        self._export = export
        self.fleet = export.statement.exporter.fleet
        self._states: dict[str, State] = {}
        self.siblings: dict[tuple[tuple[Id, bytes, Id], str, Basis], _Share] = {}
        self.shares: dict[Id, _Share] = {}
        for run in (item.run for item in export.runs):
            if isinstance(run.last.body, Receipt):
                share = self.shares[run.last.id] = _Share(self, run, run.last.body)
                if share.receipt.submission.spans_lanes:
                    self.siblings.setdefault((share.order, run.part, run.parents), share)

    def state(
        self, part: str, basis: Basis, share: "_Share | None", index: int, laws: int
    ) -> State:
        """The lane at `basis`, with the steps of `share` before `index` in effect."""
        lane = self._export.lane(part)
        if part not in self._states:
            self._states[part] = State(Cursor(part, lane, self._export.plans), laws)
        cursor = self._states[part].cursor
        if basis is not cursor.basis and not lane.holds(basis):
            raise _Unchecked
        recorded = share.copies if share else ()
        before = bisect_left(recorded, index, key=lambda copy: copy.step.index)
        if cursor.move(basis, recorded, before) or self._states[part].laws != laws:
            self._states[part] = State(cursor, laws)
        return self._states[part]


class _Share:
    """One lane's share of an order."""

    def __init__(self, court: _Court, run: Run, receipt: Receipt) -> None:
        self._court = court
        self.run = run
        self.receipt = receipt
        self.order = (run.writer, run.nonce, receipt.submission.order)
        self.copies = copies(receipt)
        self._steps = {step.index: step for step in receipt.submission.steps}
        self._named = {lane.part: lane for lane in receipt.named if lane.part != run.part}

    def checks(self) -> Iterator[tuple[int, Callable[[], None]]]:
        """With their steps' indexes. All are run, since a false one outranks an unchecked one."""
        for it in self.copies:
            yield it.step.index, partial(self._check_step, it.step, Passed(it.outcome, it.stamps))
        if (rejection := self.receipt.rejection) is not None:
            yield rejection.step, partial(self._check_rejection, rejection)

    def _check_step(self, step: Step, recorded: Passed | Rejection) -> None:
        with within(f"step {step.index}"):
            targets = [step.part]
            if isinstance(step.action, Install | Remove):
                targets.append(step.action.assembly)
            for named in filter(None, map(self._named.get, targets)):
                require(named.written, f"it was not written to {named.part!r}")
            read = cache(partial(self._state_before, step.index))
            judged = ordered.judge(
                step, self.run.part, read, Sitting(self._court.fleet, self.receipt.at)
            )
            require(judged is not None, "it does not belong in this lane")
            if judged != recorded:
                raise Refusal(f"the law gives {_describe(judged)}")

    def _check_rejection(self, rejection: Rejection) -> None:
        """A failing step in another lane is left to the sibling there, which is judged in turn."""
        if rejection.step in self._steps:
            self._check_step(self._steps[rejection.step], rejection)
            return
        lacking = False
        for named in self._named.values():
            try:
                if named.written and rejection.step in self._sibling(named)._steps:
                    return
            except _Unchecked:
                lacking = True
        if lacking:
            raise _Unchecked
        raise Refusal(f"no lane has its failing step {rejection.step}")

    def _state_before(self, index: int, part: str) -> State:
        """The lane of `part`, as the step at `index` finds it."""
        if part == self.run.part:
            return self._court.state(part, self.run.parents, self, index, self.receipt.laws)
        if (named := self._named.get(part)) is None:
            raise Refusal(f"it reads {part!r}, which the receipt does not name")
        sibling = self._sibling(named) if named.written else None
        return self._court.state(part, named.basis, sibling, index, self.receipt.laws)

    def _sibling(self, named: NamedLane) -> "_Share":
        if (sibling := self._court.siblings.get((self.order, named.part, named.basis))) is None:
            raise _Unchecked
        same = sibling.receipt.rejection == self.receipt.rejection
        require(same, f"its sibling in {named.part!r} has another verdict")
        return sibling


def _describe(judged: Passed | Rejection | None) -> str:
    if not isinstance(judged, Passed):
        return f"the rejection {canonical.dumps(judged).decode()}"
    stamps = f" with the stamps {canonical.dumps(sorted(judged.stamps)).decode()}"
    return (
        f"the outcome {canonical.dumps(judged.outcome).decode()}{stamps if judged.stamps else ''}"
    )
