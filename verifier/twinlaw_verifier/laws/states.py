"""A part as a set of entries leaves it: laws.md, "Releases", "Contests" and "Status"."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

from ..format.exports import Export
from ..format.fields import Basis, Id
from ..format.patches import Flag
from ..format.receipts import Doubt
from ..format.runs import Entry
from .cursors import Cursor
from .doubts import Stance
from .evidence import Evidence, patches_of

WORST_FIRST = ["escape", "scrapped", "contested", "held", "nonconforming", "in-work", "released"]


class Contest(NamedTuple):
    kind: str
    finding: Id | None
    sides: Sequence[Id]
    entries: Sequence[Id] = ()


def state_at(export: Export, part: str, basis: Basis, laws: int) -> "State":
    cursor = Cursor(part, export.lane(part), export.plans)
    cursor.move(basis)
    return State(cursor, laws)


class State:
    """What is under `cursor`, by one number of the laws. It holds until the cursor moves."""

    def __init__(self, cursor: Cursor, laws: int, stance: Stance = Stance.PLAIN) -> None:
        self.cursor = cursor
        self.laws = laws
        self.part = cursor.part
        self.plans = cursor.plans
        self.effects = cursor.effects
        self.evidence = Evidence(cursor, laws, cursor.patches, stance)

    @cached_property
    def entries(self) -> list[Entry]:
        """By position."""
        return self.cursor.entries()

    @cached_property
    def thin_evidence(self) -> Evidence:
        """It has an open finding if `evidence` does, and the same unmeasured and unjudged names."""
        thinning = self.cursor.thinning
        thin = Evidence(self.cursor, self.laws, thinning.patches(self.laws))
        likenesses = ((each, thin.likeness(each)) for each in thin.measurements)
        thinning.thin(self.laws, self.effects.releases.standing, likenesses)
        return thin

    def _plans_named_by(self, release: Id) -> set[Id]:
        return self.effects.plans_named(self.effects.release(release).revisions)

    def unmeasured_at(self, release: Id) -> set[str]:
        return self.evidence.unmeasured(self.effects.release(release).revisions)

    def unjudged_at(self, release: Id) -> set[str]:
        """The characteristics with a value that stands unjudged against the release."""
        live = release in self.effects.live_releases()
        plans = [self.plans[id] for id in self._plans_named_by(release)]
        return {
            characteristic
            for characteristic, measurements in self.evidence.unjudged.items()
            for measurement in measurements
            if (live or release not in self.evidence.sight_of_releases(measurement.entry))
            and not all(measurement.is_accepted_by(plan, self.laws) for plan in plans)
        }

    def _makes_escape(self, release: Id) -> bool:
        if self.effects.scrapped or self.unmeasured_at(release):
            return True
        if self.laws >= 2 and self.unjudged_at(release):
            return True
        sights = [
            self.evidence.sight_of_releases(it.entry) for it in self.evidence.open_findings.values()
        ]
        sights += [hold.saw for hold in self.effects.open_holds(self.laws).values()]
        if release in self.effects.live_releases():
            return len(sights) > 0
        return any(release not in seen for seen in sights)

    @cached_property
    def is_escape(self) -> bool:
        """Even if that is in doubt."""
        return any(map(self._makes_escape, self.effects.releases.standing))

    def _faults(self) -> set[tuple[Id | str, Id | None]]:
        """Findings and characteristics, alone and with each release that they make an escape."""
        evidence = self.evidence
        causes: list[Id | str] = [
            *evidence.open_findings,
            *evidence.unmeasured(self.effects.revisions.standing),
        ]
        faults: set[tuple[Id | str, Id | None]] = {(cause, None) for cause in causes}
        for release in self.effects.releases.standing:
            causes = [*self.unmeasured_at(release), *self.unjudged_at(release)]
            causes += [
                id
                for id, it in evidence.open_findings.items()
                if not self.effects.has_ended(release)
                or release not in evidence.sight_of_releases(it.entry)
            ]
            faults.update((cause, release) for cause in causes)
        return faults

    @cached_property
    def _hopeful(self) -> "State":
        return State(self.cursor, self.laws, Stance.HOPEFUL)

    @cached_property
    def _doubts_that_matter(self) -> dict[Doubt, bool]:
        """Each with whether it is between copies."""
        if self.laws < 4 or not self.thin_evidence.may_have_doubts():
            return {}
        evidence, gone = self.evidence, {it for it, _ in self._faults() - self._hopeful._faults()}
        findings = [finding for id, finding in evidence.open_findings.items() if id in gone]
        names = gone | {finding.characteristic for finding in findings}
        entries = [entry for entry, _ in patches_of((it.entry for it in findings), Flag)]
        entries += [
            it.entry
            for it in evidence.measurements
            if it.own.characteristic in names and evidence.stands_for_its_copies(it.entry)
        ]
        return {
            Doubt(entry.id, id): id in pooled.seen
            for entry in entries
            if (pooled := evidence.pooled(entry)) is not None
            for id, said in evidence.doubts(entry).items()
            if said is None
        }

    @cached_property
    def _is_escape_in_doubt(self) -> bool:
        return bool(self._doubts_that_matter) and self.is_escape and not self._hopeful.is_escape

    def contested_doubts(self, *, between_copies: bool) -> list[Doubt]:
        found = [it for it, kind in self._doubts_that_matter.items() if kind == between_copies]
        return found if between_copies or self._is_escape_in_doubt else []

    def doubted_recalls_relied_on(self) -> set[Id]:
        """For a part with no open finding and nothing unmeasured."""
        if self.laws < 4 or not self.effects.gauges.old_ends:
            return set()
        evidence, wary = self.evidence, State(self.cursor, self.laws, Stance.WARY).evidence
        if not wary.open_findings and not wary.unmeasured(self.effects.revisions.standing):
            return set()
        return {
            id
            for counting in evidence.counting.values()
            for it in counting
            if it.own.gauge in evidence.voidings
            for id in evidence.voidings[it.own.gauge].ends_in_doubt - evidence.followed(it.entry)[0]
        }

    def has_installation_contest(self) -> bool:
        effects = self.effects
        mixed = any(
            len(set(map(effects.assembly, group))) > 1 for group in effects.placement.groups
        )
        undone = self.laws >= 3 and bool(effects.installs(replaced=True))
        return len(effects.installed_in()) > 1 or mixed or undone

    def _has_release_contest(self) -> bool:
        def saw_every_change(release: Id) -> bool:
            return self.effects.release(release).changes == len(self.effects.changes)

        stale = not all(map(saw_every_change, self.effects.live_releases()))
        return stale or any(map(saw_every_change, self.effects.ended_releases()))

    @cached_property
    def contests(self) -> list[Contest]:
        effects = self.effects
        found = []
        if len(effects.plans_in_force()) > 1:
            found.append(Contest("revision", None, effects.revisions.standing))
        if self.has_installation_contest():
            found.append(Contest("installation", None, effects.placement.standing))
        if self.laws >= 3 and (doubtful := effects.doubtful_components):
            sides = {id for part in doubtful for id in effects.moves[part].standing}
            found.append(Contest("component", None, sorted(sides)))
        if self.laws >= 2 and (both := effects.installed_in() & effects.components):
            moves = [id for part in both for id in effects.moves[part].standing]
            found.append(Contest("cycle", None, sorted({*effects.placement.standing, *moves})))
        if self._has_release_contest():
            sides = {*effects.releases.standing, *effects.uncovered_changes()}
            found.append(Contest("release", None, sorted(sides)))
        for id in filter(self.evidence.is_finding, effects.disputed(self.laws)):
            found.append(Contest("disposition", id, sorted(effects.standing_dispositions(id))))
        for kind, between_copies in [("copies", True), ("age", False)]:
            if doubts := self.contested_doubts(between_copies=between_copies):
                sides, entries = {it.side for it in doubts}, {it.entry for it in doubts}
                found.append(Contest(kind, None, sorted(sides), sorted(entries)))
        return found

    @cached_property
    def status(self) -> str:
        if self.is_escape and not self._is_escape_in_doubt:
            return "escape"
        if self.effects.scrapped:
            return "scrapped"
        if self.contests:
            return "contested"
        if self.effects.open_holds(self.laws):
            return "held"
        if self.evidence.open_findings:
            return "nonconforming"
        if self.effects.live_releases():
            return "released"
        return "in-work"
