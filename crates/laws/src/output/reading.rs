use super::json::{Fields, Json, by_utf16, fields, list, sparse, write_object, written};
use super::{grounds, stamps};
use crate::state::{Evidence, Subject, ascending};
use crate::{Laws, State};
use std::collections::BTreeSet;
use twinlaw_history::Basis;
use twinlaw_history::entry::Characteristic;

/// The reading of `part`, as canonical JSON. `state` holds the entries under `basis`, whose positions are their heads.
pub fn reading(state: &State, part: &str, basis: &Basis) -> Vec<u8> {
    let decisions = &state.decisions;
    let with_fields = |shown, id| with_laws_4(state, shown, || fields! { "fields": decisions.fields.get(&id) });
    let revisions = decisions.revisions.standing().into_iter().map(|(id, revision)| {
        let lines = revision.plan.characteristics().iter().collect();
        let characteristics = written(*b"[]", lines, |line, out| write_line(state.laws(), line, out));
        let mut shown = fields! { "id": id, "revision": &revision.name, "plan": revision.plan_id, "characteristics": characteristics };
        let needs = decisions.stamping.needs_of(&id).filter(|_| state.laws() >= Laws::Six);
        shown.extend(needs.map(|needs| ("needs", stamps::needs(needs))));
        with_fields(with_laws_4(state, shown, || fields! { "demands": revision.plan.demands() }), id)
    });
    let releases = decisions.releases.standing().into_iter().map(|(id, release)| {
        let mut shown = fields! {
            "id": id,
            "certificate": release.certificate.as_ref(),
            "ended": decisions.ended.contains(&id),
            "revisions": &release.revisions,
            "unmeasured": list(ascending(state.unmeasured(&release.revisions))),
        };
        shown.extend(added_by_laws_2(
            state,
            || fields! { "unjudged": list(ascending(state.unjudged_against(id, release))) },
        ));
        with_fields(shown, id)
    });
    let holds = decisions
        .open_holds
        .iter()
        .map(|(id, hold)| with_fields(fields! { "id": *id, "ref": &hold.reference, "text": &hold.text }, *id));
    let contests = state.contests().map(|contest| {
        let mut shown = fields! { "kind": contest.kind, "finding": contest.finding, "sides": list(contest.sides) };
        shown.extend((!contest.entries.is_empty()).then(|| ("entries", list(contest.entries))));
        shown
    });
    let counters = state.counters().into_iter().map(|(name, total)| (name, Json::from(total.to_string())));
    let mut reading = fields! {
        "laws": state.laws().number(),
        "part": part,
        "basis": basis,
        "entries": state.entries(),
        "history_hash": basis.hash(),
        "status": state.status().name(),
        "revisions": list(revisions),
        "releases": list(releases),
        "measurements": measurements(state),
        "open_findings": findings(state, state.assessment().open.values().copied()),
        "scrapped": list(decisions.scrapped.iter().copied()),
        "holds": list(holds),
        "contests": list(contests),
        "tags": list(state.tags()),
        "counters": counters.collect::<Fields<'_>>(),
        "installed_in": list(state.surely_installed_in()),
        "components": list(state.components()),
    };
    reading.extend(added_by_laws_2(state, || {
        let scrapped = decisions.scrapped.iter().filter_map(|finding| state.evidence.subject(finding));
        [fields! { "scrapped_findings": findings(state, scrapped) }, grounds::of_the_part(state)].concat()
    }));
    reading.extend((state.laws() >= Laws::Six).then(|| stamps::listed(state)).flatten().map(|all| ("stamps", all)));
    let mut out = Vec::with_capacity(4096);
    Json::Object(with_laws_4(state, reading, || grounds::of_fields(state))).write(&mut out);
    out
}

fn added_by_laws_2<'a>(state: &State, fields: impl FnOnce() -> Fields<'a>) -> Fields<'a> {
    if state.laws() > Laws::One { fields() } else { Vec::new() }
}

/// What laws 4 add is left out where it is absent.
fn with_laws_4<'a>(state: &State, mut shown: Fields<'a>, added: impl FnOnce() -> Fields<'a>) -> Fields<'a> {
    if state.laws() >= Laws::Four {
        shown.extend(added().into_iter().filter(|(_, value)| !matches!(value, Json::Null)));
    }
    shown
}

fn write_line(laws: Laws, line: &Characteristic, out: &mut Vec<u8>) {
    write_object!(out, sparse: true, {
        "characteristic": &line.name,
        "demands": (laws >= Laws::Four).then_some(&line.demands),
        "fields": (laws >= Laws::Four).then_some(&line.fields),
        "lower": line.lower,
        "nominal": line.nominal,
        "required": line.required,
        "requirement": line.requirement.as_ref(),
        "unit": line.unit.as_ref(),
        "upper": line.upper,
    });
}

fn measurements(state: &State) -> Json<'static> {
    let (evidence, assessment, mut examiner) = (&*state.evidence, state.assessment(), state.examiner());
    let measured = state.characteristics().filter_map(|(name, index)| {
        let shown = assessment.shown(&examiner, index);
        Some((name, index, evidence.row(shown.last?), shown.range))
    });
    let mut measured: Vec<_> = measured.collect();
    measured.sort_unstable_by(|(a, ..), (b, ..)| by_utf16(a, b));
    let in_force = if state.laws() >= Laws::Three { state.decisions.revisions.standing_ids() } else { Vec::new() };
    let incomplete: BTreeSet<_> = state.unmeasured(&in_force).collect();
    written(*b"{}", measured, |(name, index, last, range), out| {
        let ((value, verdict), (min, max)) = (evidence.corrected(state.laws(), last), range.unzip());
        let (tally, (lower, upper)) = (assessment.tally(index), evidence.limits_of(last));
        let stated = evidence.statements.get(last.fields);
        let is_later = state.laws() > Laws::One;
        Json::from(name).write(out);
        out.push(b':');
        write_object!(out, sparse: false, {
            "count": tally.counts.counting,
            "failing" if (is_later): tally.failing,
            "fields" if (state.laws() >= Laws::Four && !stated.is_empty()): stated,
            "id": last.position.id,
            "incomplete" if (incomplete.contains(name)): true,
            "lower" if (is_later): lower,
            "max": max,
            "min": min,
            "result" if (is_later): examiner.result(last),
            "sample" if (is_later): evidence.label(last.sample),
            "unit": evidence.label(last.unit),
            "upper" if (is_later): upper,
            "value": value,
            "verdict": verdict,
        });
    })
}

fn findings(state: &State, subjects: impl Iterator<Item = Subject>) -> Json<'_> {
    let evidence = &*state.evidence;
    let mut open: Vec<_> = subjects.map(|subject| (evidence.origin(subject).0, subject)).collect();
    open.sort_unstable_by_key(|(position, _)| *position);
    list(open.into_iter().map(|(position, subject)| {
        let standing = state.decisions.dispositions.get(&position.id).map(|register| register.standing());
        let dispositions =
            standing.into_iter().flatten().map(|(id, verdict)| fields! { "id": id, "verdict": *verdict });
        let measurement = evidence.measurement(subject);
        let mut finding = fields! {
            "characteristic": evidence.characteristic_of(subject).map(|index| evidence.name(index)),
            "dispositions": list(dispositions),
            "height": position.height,
            "id": position.id,
            "sample": measurement.and_then(|row| evidence.label(row.sample)),
            "unit": measurement.and_then(|row| evidence.label(row.unit)),
        };
        finding.extend(own_fields(evidence, subject));
        finding.extend(added_by_laws_2(state, || grounds::of_a_finding(state, subject)));
        sparse(with_laws_4(state, finding, || fields! { "fields": evidence.fields_of(subject) }))
    }))
}

fn own_fields(evidence: &Evidence, subject: Subject) -> Fields<'_> {
    match subject {
        Subject::Measurement(index) => {
            let row = evidence.row(index);
            fields! { "kind": "measure", "value": row.value, "verdict": row.verdict }
        }
        Subject::Fix(index) => {
            let fix = &evidence.fixes[index as usize];
            fields! { "kind": "correct", "target": fix.target, "value": fix.value, "verdict": fix.verdict }
        }
        Subject::Flag(index) => {
            let flag = &evidence.flags[index as usize];
            fields! {
                "kind": "flag",
                "code": &*flag.code,
                "text": &*flag.text,
                "ref": flag.reference.as_deref(),
                "severity": flag.severity.as_deref(),
            }
        }
    }
}
