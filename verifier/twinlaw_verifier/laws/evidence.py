"""What the patches of a lane show: laws.md, "Measurements" and "Findings"."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from ..format.fields import Id
from ..format.patches import Correct, Flag, Measure, Patch, Tag, is_fix
from ..format.plans import Line
from ..format.records import Decimal, Disposition, Taken, Verdict
from ..format.runs import Entry
from .calls import first_height, is_late, is_passed_over, rank_of, restates
from .cursors import Cursor
from .demands import Mismatch, mismatches
from .doubts import UNSURE, Pooled, Stance, pool
from .effects import NEEDS_ANSWER
from .gauges import Voiding
from .measurements import (
    Break,
    Fate,
    Measurement,
    broken,
    has_limits,
    is_companion,
    is_extreme,
    repeated,
)
from .spelling import firm
from .ties import is_tied, tie
from .written import seen_by

T = TypeVar("T")

EXTREME_REACH = 160
COMPANION_REACH = 31
VOIDED = (Fate.VOIDED_BY_ID, Fate.VOIDED_BY_GAUGE, Fate.INCOMPLETE)


def patches_of(entries: Iterable[Entry], kind: type[T]) -> Iterator[tuple[Entry, T]]:
    for entry in entries:
        if isinstance(entry.body, Patch) and isinstance(entry.body.content, kind):
            yield entry, entry.body.content


@dataclass(frozen=True)
class Finding:
    """`measure` is the finding itself, or a fix's target if that is in the set."""

    entry: Entry
    content: Measure | Correct | Flag
    measure: Measure | None

    @property
    def characteristic(self) -> str | None:
        if isinstance(self.content, Flag):
            return self.content.characteristic
        return None if self.measure is None else self.measure.characteristic


def _by_characteristic(measurements: Iterable[Measurement]) -> dict[str, list[Measurement]]:
    found: dict[str, list[Measurement]] = {}
    for measurement in measurements:
        found.setdefault(measurement.own.characteristic, []).append(measurement)
    return found


def _patch(entry: Entry) -> Patch:
    assert isinstance(entry.body, Patch)
    return entry.body


def _taking(entry: Entry, own: Measure) -> Hashable:
    """What a result and its extremes have in common."""
    return own.gauge, _patch(entry).at


class Evidence:
    """It holds until the cursor moves. Its collections are by position, and made when asked for."""

    def __init__(
        self, cursor: Cursor, laws: int, patches: Mapping[Id, Entry], stance: Stance = Stance.PLAIN
    ) -> None:
        self._stance = stance
        self._patches = patches
        self._cursor = cursor
        self._effects = cursor.effects
        self._plans = cursor.plans
        self._laws = laws
        self._judging: dict[frozenset[Id], list[Id]] = {}
        self._binding: dict[frozenset[Id], frozenset[Id]] = {}

    @cached_property
    def _entries(self) -> list[Entry]:
        return sorted(self._patches.values(), key=lambda entry: entry.position)

    def copies(self, entry: Entry) -> list[Entry]:
        """With the patch itself. Laws 1 and 2 know of no others."""
        ids = self._cursor.calls.copies(entry, self._laws)
        found = [self._cursor.patches[id] for id in ids]
        own = next((fix.target for _, fix in patches_of([entry], Correct)), None)
        if own is None or len(found) == 1:
            return found
        target = self._cursor.patches.get(own)
        targets = [own] if target is None else self._cursor.calls.copies(target, self._laws)
        return [copy for copy, fix in patches_of(found, Correct) if fix.target in targets]

    def ids_of_tag(self, id: Id) -> list[Id]:
        """That id, and those of its copies if it is a `tag` patch."""
        found = patches_of(filter(None, [self._cursor.patches.get(id)]), Tag)
        return [id, *(copy.id for entry, _ in found for copy in self.copies(entry))]

    def _originals(self, entry: Entry) -> list[Entry]:
        """Its copies that are not late. Of a measurement's, the first stands for all."""
        copies = self.copies(entry)
        timely, laws = [it for it in copies if not is_late(it, copies, self._laws)], self._laws
        misread = [it for it in timely if self._cursor.calls.is_misread(it, laws)]
        rest = [it for it in timely if it not in misread]
        ranked = sorted(rest, key=lambda it: (is_passed_over(it, rest, laws), rank_of(it, laws)))
        return ranked + misread

    def _fixes(self, entry: Entry) -> list[Correct]:
        """Those of a measurement and of its copies, each once and in their order."""
        corrections = (it for copy in self.copies(entry) for it in self._corrections[copy.id])
        fixes = {it.id: (self._originals(it), fix) for it, fix in corrections if is_fix(fix)}

        def rank(fix: Entry) -> tuple[int, Id]:
            return first_height(fix) if self._laws >= 3 else fix.height, fix.id

        def place(id: Id) -> tuple[int, tuple[int, Id]]:
            originals = fixes[id][0]
            number = min(_patch(it).number for it in originals) if self._laws >= 4 else 0
            return number, max(map(rank, originals))

        last = {id: max(originals, key=rank).id for id, (originals, _) in fixes.items()}
        waiting = sorted(set(last.values()), key=place)
        ordered = list[Id]()

        def is_free(id: Id) -> bool:
            seen = (last[it] for copy in fixes[id][0] for it in copy.seen if it in last)
            return not any(it != id and it in waiting for it in seen)

        while self._laws >= 3 and waiting:
            ordered.append(next(filter(is_free, waiting), waiting[0]))
            waiting.remove(ordered[-1])
        return [fixes[id][1] for id in ordered + waiting]

    def sight_of_releases(self, entry: Entry) -> frozenset[Id]:
        """What says which releases it saw end. A fix goes by its target."""
        targets = (self._cursor.patches.get(fix.target) for _, fix in patches_of([entry], Correct))
        for target, _ in patches_of(filter(None, targets), Measure) if self._laws >= 3 else ():
            return self.followed(self._originals(target)[0])[0]
        return self.followed(entry)[0]

    def pooled(self, entry: Entry) -> Pooled | None:
        """None for a patch whose own run says it all."""
        if self._laws < 4 or any(patches_of([entry], Correct)):
            return None
        copies = self.copies(entry)
        is_plain = len(copies) == 1 and UNSURE not in entry.seen
        heeded = [it for it in copies if not self._is_restated(it)]
        return None if is_plain else pool(copies, heeded, self._effects.resolutions, self._laws)

    def _demanded(self, entry: Entry) -> frozenset[Id]:
        """What the voids of its gauge demand that it has seen."""
        gauges = (own.gauge for _, own in patches_of([entry], Measure))
        voidings = (self.voidings[gauge] for gauge in gauges if gauge in self.voidings)
        return next((voiding.demanded for voiding in voidings), frozenset())

    def followed(self, entry: Entry) -> tuple[frozenset[Id], int]:
        """The ids that a patch follows, and the date that a cut-off is held against."""
        assert isinstance(entry.body, Patch)
        if (pooled := self.pooled(entry)) is None:
            return seen_by(entry), entry.body.at
        granted = pooled.granted(self._stance)
        return pooled.sure | granted, (max if granted & self._demanded(entry) else min)(
            pooled.dates
        )

    def named(self, entry: Entry) -> frozenset[Id]:
        """What a measurement or a fix has its plans from."""
        targets = (self._cursor.patches.get(fix.target) for _, fix in patches_of([entry], Correct))
        about = next(patches_of([entry, *filter(None, targets)], Measure), None)
        if about is None or (pooled := self.pooled(about[0])) is None:
            return entry.seen
        revisions, times = self._effects.revisions, self._effects.revised_at
        second = min(pooled.dates) // 1000
        sure = (id for id in pooled.sure if any(at // 1000 <= second for at in times[id]))
        granted = pooled.granted(self._stance) & pooled.seen
        others = {id for id in (*sure, *granted) if id in revisions.copies} - entry.seen
        if not others or len(self.copies(about[0])) == 1:
            return entry.seen
        ids = others.union(id for id in entry.seen if id in revisions.copies)
        return frozenset(id for id in ids if not any(revisions.supersedes(it, id) for it in ids))

    def doubts(self, entry: Entry) -> dict[Id, Taken | None]:
        """The ids in doubt that can bear on a reading, each with what a `resolve` said of it."""
        effects, pooled = self._effects, self.pooled(entry)
        if pooled is None or not any(patches_of([entry], Measure)) | any(patches_of([entry], Flag)):
            return {}
        names = [own.characteristic for _, own in patches_of([entry], Measure)]

        def is_its_rework(id: Id) -> bool:
            ids = effects.findings_disposed_by(id) if id in effects.needs_answer else ()
            findings = (self._finding(self._patches[it]) for it in ids if it in self._patches)
            return any(it.characteristic in names for it in findings if it is not None)

        def is_later_revision(id: Id) -> bool:
            return bool(names) and any(effects.revisions.supersedes(id, it) for it in pooled.open)

        return {
            id: said
            for id, said in pooled.open.items()
            if effects.has_ended(id)
            or id in self._demanded(entry)
            or is_its_rework(id)
            or is_later_revision(id)
        }

    def may_have_doubts(self) -> bool:
        return any(map(self.pooled, self._entries))

    def stands_for_its_copies(self, entry: Entry) -> bool:
        return self._originals(entry)[0].id == entry.id

    def measure(self, id: Id) -> Measure | None:
        found = patches_of(filter(None, [self._patches.get(id)]), Measure)
        return next((measure for _, measure in found), None)

    @cached_property
    def voidings(self) -> dict[str, Voiding]:
        gauges = self._effects.gauges
        return {gauge: gauges.voiding(gauge, self._laws) for gauge in gauges.voids}

    @cached_property
    def _corrections(self) -> defaultdict[Id, list[tuple[Entry, Correct]]]:
        """By target."""
        corrections = defaultdict[Id, list[tuple[Entry, Correct]]](list)
        for entry, correct in patches_of(self._entries, Correct):
            corrections[correct.target].append((entry, correct))
        return corrections

    @cached_property
    def measurements(self) -> list[Measurement]:
        return [self._corrected(entry, own) for entry, own in patches_of(self._entries, Measure)]

    def _states_its_ties(self, entry: Entry) -> bool:
        return self._laws >= 4 and entry.schema >= 4

    def _is_companion(self, entry: Entry, own: Measure) -> bool:
        if self._states_its_ties(entry):
            return tie(entry) > 0
        return self._laws >= 3 and is_companion(own)

    def _near(self, entry: Entry, step: int) -> list[tuple[Entry, Measure]]:
        """The measurements of its writer this far above it, among which ties go by names."""
        ids = self._cursor.by_height[entry.writer, entry.height + step]
        there = patches_of((self._cursor.patches[id] for id in ids), Measure)
        return [it for it in there if not self._states_its_ties(it[0])]

    def _value_of(self, companion: Entry, own: Measure) -> tuple[Entry, Measure] | None:
        """The measurement that a companion is tied to."""
        if self._states_its_ties(companion):
            return next(patches_of(self._cursor.ties.named_by(companion), Measure), None)
        for step in range(1, COMPANION_REACH + 1):
            above = self._near(companion, step)
            alike = (it for it in above if repeated(it[1]) == repeated(own))
            found = min(alike, key=lambda it: it[0].position, default=None)
            if found is None or not is_companion(found[1]):
                return found
        return None

    @cached_property
    def _ties(self) -> dict[Id, Entry]:
        """The value of each companion that is tied to one."""
        measures = patches_of(self._entries, Measure) if self._laws >= 3 else ()
        companions = [(it, own) for it, own in measures if self._is_companion(it, own)]
        values = ((it, self._value_of(it, own)) for it, own in companions)
        ties = {it.id: value[0] for it, value in values if value is not None}
        of_copies = {
            it.id: [ties[copy.id] for copy in self.copies(it) if copy.id in ties]
            for it, _ in companions
        }
        first = {id: min(all, key=lambda it: it.position) for id, all in of_copies.items() if all}
        return first | ties

    def _companions(self, value: Entry) -> Iterator[Entry]:
        """Those of any of its copies."""
        for copy, own in patches_of(self.copies(value), Measure):
            yield from self._companions_below(copy, own)

    def _companions_below(self, value: Entry, own: Measure) -> Iterator[Entry]:
        if self._states_its_ties(value):
            tied = self._cursor.ties.tied_to(value) if tie(value) <= 0 else []
            yield from (it for it in tied if tie(it) > 0)
            return
        reach = COMPANION_REACH if self._laws >= 3 and not is_companion(own) else 0
        for step in range(1, reach + 1):
            below = self._near(value, -step)
            alike = [
                it for it, its in below if is_companion(its) and repeated(its) == repeated(own)
            ]
            if not alike:
                return
            yield from alike

    def _results(self, extreme: Entry, own: Measure) -> list[Entry]:
        if self._states_its_ties(extreme):
            return self._cursor.ties.named_by(extreme) if tie(extreme) < 0 else []
        source = _patch(extreme).source if self._laws >= 4 else None
        stem, slash, _ = (own.sample or "").rpartition("/")
        names = own.characteristic, own.characteristic.removesuffix(" deviation")
        wanted = {(name, stem if slash else None) for name in names}
        reach = EXTREME_REACH if self._laws >= 3 and is_extreme(own) else 0
        found = list[tuple[Entry, Measure]]()
        for step in range(1, reach + 1):
            below = self._near(extreme, -step)
            named = (it for it in below if (it[1].characteristic, it[1].sample) in wanted)
            found += [it for it in named if source in (None, _patch(it[0]).source)]
            if source is None:
                stops = bool(found) or not any(
                    is_extreme(it) or is_companion(it) for _, it in below
                )
            else:
                stops = any(it.value != Decimal(0, 0) for _, it in found)
            if stops:
                break
        return [it for it, its in found if _taking(it, its) == _taking(extreme, own)]

    def _is_taken_back(self, entry: Entry) -> bool:
        copies = patches_of(self.copies(entry), Measure)
        results = (result for copy in copies for result in self._results(*copy))
        return any(self._shared_fate(*self._standing(it)) is Fate.WITHDRAWN for it in results)

    def _standing(self, entry: Entry) -> tuple[Entry, Measure]:
        return next(patches_of(self._originals(entry), Measure))

    def _tied_fate(self, entry: Entry, own: Measure) -> Fate:
        value = self._ties.get(entry.id)
        if value is not None and self._with_companions(*self._standing(value)) is not Fate.COUNTS:
            return Fate.REPEAT
        return self._with_companions(entry, own) if value is None else self._in_result(entry, own)

    def _with_companions(self, entry: Entry, own: Measure) -> Fate:
        fates = (self._shared_fate(*self._standing(it)) for it in self._companions(entry))
        voided = (it for it in fates if it in VOIDED)
        return min([self._in_result(entry, own), *voided], key=lambda fate: fate.value)

    def _in_result(self, entry: Entry, own: Measure) -> Fate:
        fate = self._shared_fate(entry, own)
        if self._laws >= 4 and self._cursor.ties.is_incomplete(entry):
            fate = min(fate, Fate.INCOMPLETE, key=lambda fate: fate.value)
        if self._is_taken_back(entry):
            fate = min(fate, Fate.WITHDRAWN, key=lambda fate: fate.value)
        return fate

    def _corrected(self, entry: Entry, own: Measure) -> Measurement:
        value, verdict, fixes = own.value, own.verdict, self._fixes(entry)
        if not fixes and entry.id in self._ties:
            fixes = self._fixes(self._ties[entry.id])
        for fix in fixes:
            value = value if fix.value is None else fix.value
            verdict = fix.verdict
        fate, companion = self._tied_fate(entry, own), self._is_companion(entry, own)
        return Measurement(entry, own, value, verdict, fate, bool(fixes), companion)

    def _shared_fate(self, entry: Entry, own: Measure) -> Fate:
        if len(copies := self.copies(entry)) == 1:
            return self._fate(entry, own)
        if entry.id != self._originals(entry)[0].id:
            return Fate.REPEAT
        fates = (
            fate
            for copy, measure in patches_of(copies, Measure)
            if (fate := self._fate(copy, measure)) is not Fate.VOIDED_BY_GAUGE
            or not is_late(copy, copies, self._laws)
        )
        return min(fates, key=lambda fate: fate.value)

    def _is_restated(self, entry: Entry) -> bool:
        if self._laws < 5 or entry.id in self._effects.voided_by_people:
            return False
        voided, copies = self._effects.voided, self.copies(entry)
        if entry.id not in voided or not any(patches_of([entry], Measure)):
            return False
        originals = (it for it in copies if not is_late(it, copies, self._laws))
        return any(it.id not in voided and restates(it, entry) for it in originals)

    def _fate(self, entry: Entry, own: Measure) -> Fate:
        assert isinstance(entry.body, Patch)
        if not all(is_fix(correct) for _, correct in self._corrections[entry.id]):
            return Fate.WITHDRAWN
        if entry.id in self._effects.voided and not self._is_restated(entry):
            return Fate.VOIDED_BY_ID
        if own.gauge in self.voidings:
            voiding, (seen, at) = self.voidings[own.gauge], self.followed(entry)
            missed_an_old_end = self._stance is Stance.WARY and not voiding.ends_in_doubt <= seen
            if voiding.strikes(seen, at) or missed_an_old_end:
                return Fate.VOIDED_BY_GAUGE
        if own.gauge is not None and self._spellings:
            for name in self._spellings.get(firm(own.gauge), set()) - {own.gauge}:
                other, (seen, at) = self.voidings[name], self.followed(entry)
                if other.mark not in seen or at < other.voided_at:
                    return Fate.VOIDED_BY_GAUGE
        return Fate.COUNTS

    @cached_property
    def _spellings(self) -> dict[str, set[str]]:
        """The gauges that have a plain void, by their firm form."""
        spellings = defaultdict[str, set[str]](set)
        for gauge, voiding in self.voidings.items() if self._laws >= 5 else ():
            if voiding.mark is not None:
                spellings[firm(gauge)].add(gauge)
        return spellings

    @cached_property
    def counting(self) -> dict[str, list[Measurement]]:
        return _by_characteristic(each for each in self.measurements if each.fate is Fate.COUNTS)

    @cached_property
    def voided(self) -> dict[str, list[Measurement]]:
        return _by_characteristic(each for each in self.measurements if each.fate in VOIDED)

    @cached_property
    def _in_force(self) -> set[Id]:
        return self._effects.plans_in_force()

    def _lines(self, characteristic: str, seen: frozenset[Id]) -> dict[Id, Line]:
        """A characteristic's lines in the plans that `seen` names or that are in force, by plan."""
        if seen not in self._judging:
            self._judging[seen] = sorted(self._effects.plans_named(seen) | self._in_force)
        lines = ((id, self._plans[id].lines.get(characteristic)) for id in self._judging[seen])
        return {id: line for id, line in lines if line is not None}

    def _shipped(self, seen: frozenset[Id]) -> frozenset[Id]:
        """The revisions of the standing releases that `seen` did not see end."""
        if seen not in self._binding:
            effects = self._effects
            unseen = (id for id in effects.ended_releases() if id not in seen)
            releases = [*effects.live_releases(), *unseen] if self._laws >= 3 else []
            revisions = (effects.release(id).revisions for id in releases)
            self._binding[seen] = frozenset().union(*revisions)
        return self._binding[seen]

    def _own_lines(self, measurement: Measurement) -> list[Line]:
        named = self.named(measurement.entry)
        return list(self._lines(measurement.own.characteristic, named).values())

    def breaks(self, measure: Measure, value: Decimal | None, entry: Entry) -> list[Break]:
        """What `value` fails, as a value that `entry` gives for `measure`."""
        found = [broken(measure, value, None, None, self._laws)]
        shipped = self._shipped(self.sight_of_releases(entry))
        lines = self._lines(measure.characteristic, self.named(entry) | shipped)
        for plan, line in lines.items():
            found.append(broken(line, value, measure.unit, plan, self._laws))
        return list(filter(None, found))

    def _fail(
        self, measure: Measure | None, result: Measure | Correct | Measurement, entry: Entry
    ) -> bool:
        """Whether the value and verdict of `result` fail for `measure`."""
        if result.verdict is Verdict.FAIL:
            return True
        return measure is not None and bool(self.breaks(measure, result.value, entry))

    def passes(self, measurement: Measurement) -> bool:
        return not self._fail(measurement.own, measurement, measurement.entry)

    def is_judged(self, measurement: Measurement) -> bool:
        return measurement.judges_itself or any(map(has_limits, self._own_lines(measurement)))

    def is_unjudged(self, measurement: Measurement) -> bool:
        if self.is_judged(measurement):
            return False
        in_force = self._lines(measurement.own.characteristic, frozenset()).values()
        required = self._laws >= 2 and any(line.required for line in in_force)
        return required or not self._own_lines(measurement)

    @cached_property
    def unjudged(self) -> dict[str, list[Measurement]]:
        counting = (each for found in self.counting.values() for each in found)
        return _by_characteristic(filter(self.is_unjudged, counting))

    def mismatches(self, measurement: Measurement, revisions: Iterable[Id]) -> list[Mismatch]:
        """With those of the ids that are revisions."""
        if self._laws < 4 or _patch(measurement.entry).fields is None:
            return []
        known = self._effects.revisions.copies
        values = (self._effects.revision(id) for id in revisions if id in known)
        entry = measurement.entry
        return [it for name, plan in values for it in mismatches(entry, name, self._plans[plan])]

    def mismatched(self) -> list[Mismatch]:
        """Those of the counting measurements that leave a characteristic unmeasured, ascending."""
        found = {
            mismatch
            for revision in self._effects.revisions.standing
            for name in self.unmeasured([revision])
            for measurement in self.counting.get(name, [])
            for mismatch in self.mismatches(measurement, [revision])
        }
        return sorted(found)

    def unmeasured(self, revisions: Iterable[Id]) -> set[str]:
        found: set[str] = set()
        for id in filter(self._effects.revisions.copies.__contains__, revisions):
            lines = self._plans[self._effects.revision(id)[1]].lines
            found.update(name for name, line in lines.items() if self._is_unmet(line, id))
            unplanned = self.voided.keys() - lines.keys() if self._laws >= 2 else ()
            found.update(name for name in unplanned if self._is_unreplaced(name, id))
            for (name, _), others in self._after_lost_passes.items():
                if self._is_unrefuted(others, lines.get(name), id):
                    found.add(name)
        return found

    @cached_property
    def _after_lost_passes(self) -> dict[tuple[str, str | None], list[Measurement]]:
        """What else counts, of each sample that has lost a pass and has a dismissed failure."""
        if self._laws < 5:
            return {}
        gone = (it for it in self.measurements if it.fate not in (Fate.COUNTS, Fate.REPEAT))
        lost = {(it.own.characteristic, it.own.sample) for it in gone if self.passes(it)}
        others, dismissed = {place: list[Measurement]() for place in lost}, set()
        for name in {name for name, _ in lost}:
            for it in self.counting.get(name, []):
                if (place := (name, it.own.sample)) in lost and self._is_dismissed(it):
                    dismissed.add(place)
                elif place in lost:
                    others[place].append(it)
        return {place: others[place] for place in dismissed}

    def _is_unrefuted(self, others: list[Measurement], line: Line | None, revision: Id) -> bool:
        matching = [it for it in others if not self.mismatches(it, [revision])]
        if line is None:
            return not matching
        return line.required and not any(it.meets(line) for it in matching)

    def _is_dismissed(self, measurement: Measurement) -> bool:
        own, standing = measurement.entry.id, self._effects.standing_dispositions
        ids = [own, *(entry.id for entry, fix in self._corrections[own] if is_fix(fix))]
        verdicts = {verdict for id in ids for verdict in standing(id).values()}
        return Disposition.NO_DEFECT in verdicts and not self.passes(measurement)

    def _matching(self, characteristic: str, revision: Id) -> list[Measurement]:
        counting = self.counting.get(characteristic, [])
        return [each for each in counting if not self.mismatches(each, [revision])]

    def _is_unmet(self, line: Line, revision: Id) -> bool:
        if not line.required:
            return False
        counting = self._matching(line.characteristic, revision)
        voided = self.voided.get(line.characteristic, []) if self._laws >= 2 else []
        met = {each.own.sample for each in counting if each.meets(line)}
        is_met = any(each.meets(line) and not each.is_companion for each in counting)
        return not is_met or not all(self._is_replaced(each, met) for each in voided)

    def _is_replaced(self, voided: Measurement, samples: set[str | None]) -> bool:
        """`samples` are those of the measurements that could replace it."""
        takes_any = voided.own.sample is None and self._laws < 3
        return bool(samples) if takes_any else voided.own.sample in samples

    def _is_unreplaced(self, characteristic: str, revision: Id) -> bool:
        """For a characteristic that the plan has no line for."""
        samples = {each.own.sample for each in self._matching(characteristic, revision)}
        return any(
            not self._is_replaced(each, samples)
            for each in self.voided[characteristic]
            if each.fate is not Fate.VOIDED_BY_ID and each.judges_itself
        )

    def _has_lapsed(self, entry: Entry, flag: Flag) -> bool:
        """Whether it is a stand-in that is withdrawn or passes, and was never disposed of."""
        if (
            flag.code not in ("refused-file", "refused-value")
            or min(self._laws, entry.schema) < 5
            or not _patch(entry).row_mark
        ):
            return False
        corrections = (it for copy in self.copies(entry) for _, it in self._corrections[copy.id])
        is_over = not all(map(is_fix, corrections)) or self._states_a_pass(entry, flag)
        return is_over and not self._effects.standing_dispositions(entry.id)

    def _states_a_pass(self, entry: Entry, flag: Flag) -> bool:
        value = Decimal.of_text(flag.text.partition(" ")[0])
        if flag.code != "refused-value" or value is None or flag.characteristic is None:
            return False
        lines = self._lines(flag.characteristic, self._shipped(self.sight_of_releases(entry)))
        return not any(broken(line, value, None, plan, self._laws) for plan, line in lines.items())

    def _finding(self, entry: Entry) -> Finding | None:
        assert isinstance(entry.body, Patch)
        patch = entry.body.content
        if isinstance(patch, Flag):
            return None if self._has_lapsed(entry, patch) else Finding(entry, patch, None)
        if isinstance(patch, Measure) or (isinstance(patch, Correct) and is_fix(patch)):
            measure = self.measure(patch.target) if isinstance(patch, Correct) else patch
            disposed = self._effects.standing_dispositions(entry.id)
            if disposed or self._fail(measure, patch, entry):
                return Finding(entry, patch, measure)
        return None

    def is_finding(self, id: Id) -> bool:
        return id in self._patches and self._finding(self._patches[id]) is not None

    @cached_property
    def findings(self) -> dict[Id, Finding]:
        return {found.entry.id: found for found in filter(None, map(self._finding, self._entries))}

    def likeness(self, measurement: Measurement) -> Hashable:
        """All but its value that a release can depend on, or None: see thinning.py."""
        entry, own, effects = measurement.entry, measurement.own, self._effects
        may_answer = any(map(effects.needs_answer.__contains__, entry.seen))
        has_ties = measurement.is_companion or is_extreme(own) or any(self._companions(entry))
        special = (
            has_ties
            or is_tied(entry)
            or measurement.is_fixed
            or entry.id in self.findings
            or may_answer
            or UNSURE in entry.seen
        )
        if special or len(self.copies(entry)) > 1 or measurement.fate is not Fate.COUNTS:
            return None
        plans = (self._plans[id] for id in effects.plans_named(entry.seen))
        named = filter(None, (plan.lines.get(own.characteristic) for plan in plans))
        judging = (measurement.judges_itself, frozenset(map(has_limits, named)))
        releases = entry.seen.intersection(effects.releases.standing)
        stated = own.characteristic, own.sample, own.unit, _patch(entry).fields
        return stated, own.value is None, judging, releases

    @cached_property
    def open_findings(self) -> dict[Id, Finding]:
        return {id: finding for id, finding in self.findings.items() if self._is_open(finding)}

    def is_left_to_a_copy(self, id: Id) -> bool:
        entry, disposed = self._cursor.patches[id], self._effects.standing_dispositions
        copies = self.copies(entry)
        return not disposed(id) and (
            is_late(entry, copies, self._laws)
            or any(disposed(copy.id) for copy in copies)
            or any(
                it.position < entry.position and self._finding(it) for it in self._originals(entry)
            )
        )

    def _is_open(self, finding: Finding) -> bool:
        if finding.entry.id in self._effects.scrapped or self.is_left_to_a_copy(finding.entry.id):
            return False
        standing = self._effects.standing_dispositions(finding.entry.id)
        if not standing or self._effects.is_disputed(finding.entry.id, self._laws):
            return True
        return any(
            verdict in NEEDS_ANSWER and not self._is_answered(finding, effect)
            for effect, verdict in standing.items()
        )

    def _can_answer(self, measurement: Measurement) -> bool:
        return (
            measurement.fate is Fate.COUNTS
            and self.passes(measurement)
            and all(map(measurement.meets, self._own_lines(measurement)))
            and (self._laws < 2 or self.is_judged(measurement))
            and self._fields_let_it_answer(measurement)
        )

    def _fields_let_it_answer(self, measurement: Measurement) -> bool:
        if not self.mismatches(measurement, self._effects.revisions.standing):
            return True
        seen = self.named(measurement.entry)
        return bool(self._effects.plans_named(seen)) and not self.mismatches(measurement, seen)

    @cached_property
    def _answers(self) -> dict[Id, list[dict[str, list[Measurement]]]]:
        """For each id, the measurements that saw it and can answer, in a group for each `seen`."""
        by_sight = defaultdict[frozenset[Id], list[Measurement]](list)
        for measurement in filter(self._can_answer, self.measurements):
            sights = (copy.seen for copy in self._originals(measurement.entry))
            seen = (
                self.followed(measurement.entry)[0]
                if self._laws >= 4
                else frozenset.intersection(*sights)
            )
            by_sight[seen].append(measurement)
        found: dict[Id, list[dict[str, list[Measurement]]]] = {}
        for seen, measurements in by_sight.items():
            group = _by_characteristic(measurements)
            for id in seen:
                found.setdefault(id, []).append(group)
        return found

    def _sample_to_answer(self, finding: Finding, measure: Measure) -> str | None:
        id = finding.content.target if isinstance(finding.content, Correct) else finding.entry.id
        tied = filter(None, [self._ties.get(id)])
        return next((it for _, it in patches_of(tied, Measure)), measure).sample

    def _is_answered(self, finding: Finding, effect: Id) -> bool:
        return finding.characteristic is not None and any(
            not answer.is_companion
            if finding.measure is None
            else self._sample_to_answer(finding, finding.measure) == answer.own.sample
            for group in self._answers.get(effect, [])
            for answer in group.get(finding.characteristic, [])
        )
