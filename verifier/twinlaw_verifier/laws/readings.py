"""laws.md, "The reading"."""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import replace

from ..format import hashes, lanes
from ..format.fields import Id, basis_text
from ..format.patches import Correct, Count, Flag, Patch, Tag, Untag
from ..format.records import Fields
from ..format.runs import Entry
from . import canonical
from .calls import in_chain, rank_of, saving
from .demands import texts
from .evidence import Finding, patches_of
from .measurements import Measurement
from .states import Contest, State
from .trails import shown_stamp

TEXTS_MAX = 100


def reading(state: State) -> bytes:
    effects, evidence = state.effects, state.evidence
    heads = lanes.heads(state.entries)
    holds = effects.open_holds(state.laws).items()
    incomplete = evidence.unmeasured(effects.revisions.standing if state.laws >= 3 else ())
    stated = effects.fields()

    def of_step(id: Id) -> dict[str, object]:
        return _shown(state, fields=stated.get(id))

    return canonical.dumps(
        {
            **(_added_by_laws_2(state) if state.laws >= 2 else {}),
            **(_added_by_laws_4(state) if state.laws >= 4 else {}),
            **(_added_by_laws_6(state) if state.laws >= 6 else {}),
            "laws": state.laws,
            "part": state.part,
            "basis": basis_text(heads),
            "history_hash": hashes.of_value("h", heads),
            "entries": len(state.entries),
            "status": state.status,
            "revisions": [_revision(state, id) | of_step(id) for id in effects.revisions.standing],
            "releases": [_release(state, id) | of_step(id) for id in effects.releases.standing],
            "measurements": {
                name: _summary(state, found) | ({"incomplete": True} if name in incomplete else {})
                for name, found in evidence.counting.items()
            },
            "open_findings": [_finding(state, found) for found in evidence.open_findings.values()],
            "scrapped": sorted(effects.scrapped),
            "holds": [
                {"id": id, "ref": hold.ref, "text": hold.text} | of_step(id) for id, hold in holds
            ],
            "contests": list(map(_contest, state.contests)),
            "tags": _tags(state),
            "counters": _counters(state),
            "installed_in": sorted(
                effects.installs(replaced=False) if state.laws >= 3 else effects.installed_in()
            ),
            "components": sorted(effects.components),
        }
    )


def _shown(state: State, **named: Fields | None) -> dict[str, object]:
    """Earlier laws show no fields and no demands."""
    return canonical.present(named) if state.laws >= 4 else {}


def _fields_of(state: State, entry: Entry) -> dict[str, object]:
    assert isinstance(entry.body, Patch)
    return _shown(state, fields=entry.body.fields)


def _added_by_laws_4(state: State) -> dict[str, object]:
    patches = (entry.body for entry in state.entries if isinstance(entry.body, Patch))
    found = defaultdict[str, set[str]](set)
    for fields in {*(patch.fields for patch in patches), *state.effects.fields().values()}:
        for name, text in texts(fields).items():
            found[name].add(text)
    left_out = {name: len(all) - TEXTS_MAX for name, all in found.items()}
    added = {
        "fields": {name: sorted(all)[:TEXTS_MAX] for name, all in found.items()},
        "fields_left_out": {name: count for name, count in left_out.items() if count > 0},
        "mismatched": [each._asdict() for each in state.evidence.mismatched()],
    }
    return {name: value for name, value in added.items() if value}


def _added_by_laws_6(state: State) -> dict[str, object]:
    stamps = state.cursor.stamps
    shown = [
        shown_stamp(stamp)
        | {"steps": sorted(stamps.listed_by[stamp.id])}
        | ({"withdrawn": True} if stamps.is_withdrawn(stamp) else {})
        for stamp in sorted(stamps.held, key=lambda stamp: stamp.id)
        if stamp.id in stamps.listed_by
    ]
    return {"stamps": shown} if shown else {}


def _contest(contest: Contest) -> dict[str, object]:
    return {name: it for name, it in contest._asdict().items() if name != "entries" or it}


def _added_by_laws_2(state: State) -> dict[str, object]:
    effects, evidence = state.effects, state.evidence
    scrapped = [found for id, found in evidence.findings.items() if id in effects.scrapped]
    gauges = sorted(evidence.voidings.items())
    return {
        "scrapped_findings": [_finding(state, found) for found in scrapped],
        "unjudged": sorted(evidence.unjudged),
        "voided": {name: _voided(state, name) for name in evidence.voided},
        "voided_gauges": [
            {
                "gauge": gauge,
                "before": canonical.time(voiding.cut_off),
                "recalled": voiding.recalled,
                "text": voiding.text,
            }
            | canonical.present({"since": canonical.time(voiding.since)})
            for gauge, voiding in gauges
        ],
        "pieces": [{"run": run, "writer": writer} for run, writer in effects.pieces()],
        "cleared": sorted(effects.cleared),
        "recalls": [
            {"id": id, "text": text, "ended": canonical.time(ended)}
            | {"gauge" if isinstance(of, str) else "having": of}
            | canonical.present({"since": canonical.time(since)})
            for id, (of, since, text, ended) in effects.gauges.recalls().items()
        ],
    }


def _voided(state: State, characteristic: str) -> dict[str, object]:
    voided = state.evidence.voided[characteristic]
    counting = state.evidence.counting.get(characteristic, [])
    lost = {each.own.sample for each in voided} - {each.own.sample for each in counting}
    return {
        "count": len(voided),
        "samples": sorted(each for each in lost if each is not None),
        **({"no_sample": True} if state.laws >= 3 and counting and None in lost else {}),
    }


def _revision(state: State, id: Id) -> dict[str, object]:
    name, plan = state.effects.revision(id)
    lines = list(state.plans[plan].lines.values())
    if state.laws < 4:
        lines = [replace(line, fields=None, demands=None) for line in lines]
    demands = _shown(state, demands=state.plans[plan].demands)
    needs = canonical.present({"needs": state.cursor.stamps.needs(id)}) if state.laws >= 6 else {}
    return {"id": id, "revision": name, "plan": plan, "characteristics": lines, **demands, **needs}


def _release(state: State, id: Id) -> dict[str, object]:
    release = state.effects.release(id)
    return {
        "id": id,
        "certificate": release.certificate,
        "ended": id in state.effects.ended_releases(),
        "revisions": sorted(release.revisions),
        "unmeasured": sorted(state.unmeasured_at(id)),
        **({"unjudged": sorted(state.unjudged_at(id))} if state.laws >= 2 else {}),
    }


def _summary(state: State, measurements: list[Measurement]) -> dict[str, object]:
    last = max(measurements, key=lambda each: rank_of(each.entry, state.laws))
    values = [measurement.value for measurement in measurements if measurement.value is not None]
    values.sort(key=lambda value: (value.number, value.scale))
    shown: dict[str, object] = {
        "count": len(measurements),
        "id": last.entry.id,
        "unit": last.own.unit,
        "value": last.value,
        "verdict": last.verdict,
        "min": values[0] if values else None,
        "max": values[-1] if values else None,
    }
    if state.laws >= 2:
        shown.update(sample=last.own.sample, lower=last.own.lower, upper=last.own.upper)
        failing = sum(not state.evidence.passes(each) for each in measurements)
        shown.update(result=_result(state, last), failing=failing)
    return shown | _fields_of(state, last.entry)


def _result(state: State, measurement: Measurement) -> str:
    if not state.evidence.passes(measurement):
        return "fail"
    if state.evidence.mismatches(measurement, state.effects.revisions.standing):
        return "mismatched"
    if state.evidence.is_judged(measurement):
        return "pass"
    return "unjudged" if state.evidence.is_unjudged(measurement) else "reference"


def _finding(state: State, finding: Finding) -> dict[str, object]:
    patch, entry = finding.content, finding.entry
    standing = state.effects.standing_dispositions(entry.id)
    shown: dict[str, object] = {
        "id": entry.id,
        "height": entry.height,
        "kind": canonical.kind(patch),
        "characteristic": finding.characteristic,
        "dispositions": [{"id": id, "verdict": verdict} for id, verdict in standing.items()],
    }
    if isinstance(patch, Flag):
        shown.update(code=patch.code, text=patch.text, ref=patch.ref, severity=patch.severity)
    else:
        shown.update(value=patch.value, verdict=patch.verdict)
    if isinstance(patch, Correct):
        shown.update(target=patch.target)
    if (measure := finding.measure) is not None and not isinstance(patch, Flag):
        shown.update(sample=measure.sample, unit=measure.unit)
        if state.laws >= 2:
            breaks = state.evidence.breaks(measure, patch.value, entry)
            shown.update(lower=measure.lower, upper=measure.upper, breaks=breaks)
    return canonical.present(shown) | _fields_of(state, entry)


def _listed(state: State, untag: Entry) -> set[tuple[str, Id]]:
    """What all of its copies that were saved first list, under one id or another."""
    lists = defaultdict[bytes, list[set[tuple[str, Id]]]](list)
    for copy, patch in patches_of(state.evidence.copies(untag), Untag):
        lists[saving(copy, state.laws)].append({(patch.tag, id) for id in patch.adds})
    earliest = lists[min(lists)]
    return {
        (tag, id)
        for tag, id in set.union(*earliest)
        if all(
            any((tag, it) in pairs for it in state.evidence.ids_of_tag(id)) for pairs in earliest
        )
    }


def _tags(state: State) -> list[str]:
    listed = {it for entry, _ in patches_of(state.entries, Untag) for it in _listed(state, entry)}
    adds = [(patch.tag, entry) for entry, patch in patches_of(state.entries, Tag)]
    highest = defaultdict[Hashable, int](int)
    for tag, entry in adds:
        for chain, height in in_chain(entry, state.laws):
            if state.laws >= 2 and (tag, entry.id) in listed:
                highest[tag, chain] = max(highest[tag, chain], height)
    removed = {
        entry.id
        for tag, entry in adds
        if (tag, entry.id) in listed
        or any(height < highest[tag, chain] for chain, height in in_chain(entry, state.laws))
    }
    present = {
        tag
        for tag, entry in adds
        if not any(copy.id in removed for copy in state.evidence.copies(entry))
    }
    return sorted(present)


def _counters(state: State) -> dict[str, str]:
    totals = defaultdict[str, int](int)
    for entry, patch in patches_of(state.entries, Count):
        copies = patches_of(state.evidence.copies(entry), Count)
        *_, least = min((count.counter, count.delta, copy.id) for copy, count in copies)
        totals[patch.counter] += patch.delta if entry.id == least else 0
    return {counter: str(total) for counter, total in totals.items()}
