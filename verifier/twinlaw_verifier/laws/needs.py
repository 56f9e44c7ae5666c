"""Whether a step has the stamps that it needs: stamp-laws.md, "Checks" and "Rejections"."""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import NamedTuple

from ..format import hashes
from ..format.fields import Id
from ..format.patches import Correct, Flag, Measure, Patch
from ..format.receipts import Reason
from ..format.records import Disposition, trimmed
from ..format.stamps import ForDisposition, ForRelease, ForRevision, Meaning, SignedStamp, is_sound
from .evidence import patches_of
from .spelling import firm
from .states import State

AHEAD_MS_MAX = 300_000
GUARDED = {
    Disposition.USE_AS_IS,
    Disposition.REPAIR,
    Disposition.NO_DEFECT,
    Disposition.REWORK_VERIFIED,
}


class Sitting(NamedTuple):
    """The fleet and the time of the receipt that is being judged."""

    fleet: Id
    at: int


class Check(NamedTuple):
    """A subject of None is a release."""

    needs: Sequence[str]
    subject: ForDisposition | ForRevision | None

    def is_fitted_by(self, stamp: SignedStamp, need: str) -> bool:
        if self.subject is not None:
            return (stamp.meaning, stamp.role) == (self.subject, need)
        if not isinstance(stamp.meaning, ForRelease):
            return False
        return need == "@".join(filter(None, [stamp.role, stamp.meaning.operation]))

    def label(self, need: str) -> str:
        if isinstance(self.subject, ForDisposition):
            return f"{need} for {self.subject.finding.hex()}"
        return need if self.subject is None else f"{need} for the revision"


class Lack(NamedTuple):
    reason: Reason
    labels: list[str]


def of_revision(state: State, subject: ForRevision) -> list[Check]:
    standing = state.cursor.stamps.each_needs(state.effects.revisions.standing)
    return [Check(needs.revise, subject) for needs in standing]


def of_disposition(state: State, finding: Id, verdict: Disposition) -> list[Check]:
    standing = state.cursor.stamps.each_needs(state.effects.revisions.standing)
    subject = ForDisposition(finding, verdict)
    return [Check(needs.dispose, subject) for needs in standing if verdict in GUARDED]


def of_release(state: State) -> list[Check]:
    return _of_standing_needs(state) + _of_shed_needs(state)


def _of_standing_needs(state: State) -> list[Check]:
    effects = state.effects
    standing = state.cursor.stamps.each_needs(effects.revisions.standing)
    checks = [Check(needs.release, None) for needs in standing]
    for finding in effects.disposed_findings() if checks else ():
        for verdict in set(effects.standing_dispositions(finding).values()):
            checks += of_disposition(state, finding, verdict)
    return checks


def of_lifting_a_withdrawal(state: State) -> list[Check]:
    stamps, checks = state.cursor.stamps, _of_standing_needs(state)

    def cut_down(check: Check) -> Check:
        def is_lost(need: str) -> bool:
            return any(check.is_fitted_by(stamp, need) for stamp in stamps.withdrawn())

        return Check(list(filter(is_lost, check.needs)), check.subject)

    if not state.effects.live_releases():
        checks = list(map(cut_down, checks))
    return checks + _of_shed_needs(state)


def _of_shed_needs(state: State) -> list[Check]:
    stamps, standing = state.cursor.stamps, state.effects.revisions.standing
    shed = stamps.each_needs(stamps.replaced_on_withdrawn_stamps())
    return [Check(needs.revise, _revision(state, id)) for needs in shed for id in standing]


def listed(state: State, sitting: Sitting, checks: Sequence[Check]) -> frozenset[Id] | Lack:
    """The stamps that a step with these checks lists, or what it lacks."""
    evidence = cache(lambda meaning: _evidence(state, meaning))
    found, missing, stale, crowded = set[Id](), list[str](), list[str](), list[str]()
    for check in checks:
        choices = []
        for need in check.needs:
            fitting = (it for it in state.cursor.stamps.held if check.is_fitted_by(it, need))
            good = [stamp for stamp in fitting if _is_good(state, sitting, stamp)]
            choices.append([stamp for stamp in good if stamp.evidence == evidence(stamp.meaning)])
            missing += [] if good else [check.label(need)]
            stale += [] if choices[-1] else [check.label(need)]
            found.update(stamp.id for stamp in choices[-1])
        if not _can_share_out([set(map(_signer, stamps)) for stamps in choices]):
            crowded += map(check.label, check.needs)
    lacks = [
        Lack(Reason.MISSING_STAMP, missing),
        Lack(Reason.STALE_STAMP, stale),
        Lack(Reason.SAME_PERSON, crowded),
    ]
    return next((lack for lack in lacks if lack.labels), frozenset(found))


def _is_good(state: State, sitting: Sitting, stamp: SignedStamp) -> bool:
    stamps = state.cursor.stamps
    shown_at = min([sitting.at, *stamps.shown_at[stamp.id]])
    return (
        is_sound(stamp, state.part, sitting.fleet)
        and stamp.at <= sitting.at + AHEAD_MS_MAX
        and all(shown_at <= warrant.until for warrant in stamp.credential.warrants)
        and not stamps.is_withdrawn(stamp)
    )


class _Signer(NamedTuple):
    role: str
    key: bytes
    person: str

    def goes_with(self, other: "_Signer") -> bool:
        return self.role == other.role or (self.key != other.key and self.person != other.person)


def _signer(stamp: SignedStamp) -> _Signer:
    return _Signer(stamp.role, stamp.holder.key, firm(stamp.holder.person))


def _can_share_out(choices: list[set[_Signer]]) -> bool:
    if not choices:
        return True
    fewest, *others = sorted(choices, key=len)
    return any(_can_share_out([set(filter(one.goes_with, it)) for it in others]) for one in fewest)


def _revision(state: State, effect: Id) -> ForRevision:
    return ForRevision(*state.effects.revision(effect), state.cursor.stamps.needs(effect))


def _evidence(state: State, meaning: Meaning) -> bytes:
    effects, entries = state.effects, list[Id]()
    if isinstance(meaning, ForDisposition):
        verdicts = effects.all_dispositions(meaning.finding)
        ids = [id for id, verdict in verdicts.items() if verdict is not meaning.verdict]
    elif isinstance(meaning, ForRevision):
        ids = [id for id in effects.revisions.copies if _revision(state, id) != meaning]
    else:
        entries = list(_results(state, meaning.operation))
        ids = list(effects.changes if meaning.operation is None else effects.revisions.copies)
    return hashes.of_value("E", (sorted(entries), sorted(ids)))


def _results(state: State, operation: str | None) -> Iterator[Id]:
    """The patches that a release stamp covers."""
    patches = state.cursor.patches

    def is_of_another_operation(id: Id) -> bool:
        patch = patches[id].body if id in patches else None
        if not isinstance(patch, Patch) or not isinstance(patch.content, Measure | Flag):
            return False
        stated = dict(patch.fields.pairs).get("operation") if patch.fields else None
        return operation is not None and stated is not None and trimmed(stated) != operation

    for entry, content in patches_of(patches.values(), object):
        if isinstance(content, Measure | Flag | Correct):
            subject = content.target if isinstance(content, Correct) else entry.id
            if not is_of_another_operation(subject):
                yield entry.id
