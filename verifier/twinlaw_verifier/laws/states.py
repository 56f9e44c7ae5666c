"""A part as a set of entries leaves it: laws.md, "Releases", "Contests" and "Status"."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

from ..format.exports import Export
from ..format.fields import Basis, Id
from ..format.runs import Entry
from .cursors import Cursor
from .evidence import Evidence

WORST_FIRST = ["escape", "scrapped", "contested", "held", "nonconforming", "in-work", "released"]


class Contest(NamedTuple):
    kind: str
    finding: Id | None
    sides: Sequence[Id]


def state_at(export: Export, part: str, basis: Basis, laws: int) -> "State":
    cursor = Cursor(part, export.lane(part), export.plans)
    cursor.move(basis)
    return State(cursor, laws)


class State:
    """What is under `cursor`, by one number of the laws. It holds until the cursor moves."""

    def __init__(self, cursor: Cursor, laws: int) -> None:
        self.cursor = cursor
        self.laws = laws
        self.part = cursor.part
        self.plans = cursor.plans
        self.effects = cursor.effects
        self.evidence = Evidence(cursor, laws, cursor.patches)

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
            if (live or release not in measurement.entry.seen)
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
        return found

    @cached_property
    def status(self) -> str:
        if any(map(self._makes_escape, self.effects.releases.standing)):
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
