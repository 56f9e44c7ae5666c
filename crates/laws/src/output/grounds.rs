//! What a reading of laws 2 or later adds, so that a view can say why a part has its status.

use super::json::{Fields, Json, fields, list, sparse};
use crate::state::{Limits, Mismatch, Subject, ascending, has_other_unit};
use crate::{Laws, State};
use std::collections::BTreeMap;
use twinlaw_history::entry::Decimal;

/// The most texts of one field that a reading lists. A field may differ in each of a million measurements.
const TEXTS_MAX: usize = 100;

pub(super) fn of_fields(state: &State) -> Fields<'_> {
    let (mut texts, mut cut) = (Fields::new(), Fields::new());
    for (name, all) in state.fields() {
        cut.extend((all.len() > TEXTS_MAX).then(|| (name, Json::from((all.len() - TEXTS_MAX) as u64))));
        texts.push((name, list(all.into_iter().take(TEXTS_MAX))));
    }
    let mismatched = state.mismatched();
    let mismatched = (!mismatched.is_empty()).then(|| {
        list(mismatched.into_iter().map(|Mismatch { characteristic, field, stated, demanded }| {
            fields! { "characteristic": characteristic, "demanded": demanded, "field": field, "stated": stated }
        }))
    });
    let [texts, cut] = [texts, cut].map(|fields| Some(fields).filter(|fields| !fields.is_empty()));
    fields! { "fields": texts, "fields_left_out": cut, "mismatched": mismatched }
}

pub(super) fn of_the_part(state: &State) -> Fields<'_> {
    let gauges: BTreeMap<_, _> = state.decisions.voided_gauges.iter().collect();
    let gauges = gauges.into_iter().map(|(gauge, voids)| {
        let before = voids.before(state.laws());
        let shown = fields! { "before": before, "gauge": gauge, "recalled": voids.is_recalled(), "text": voids.text() };
        with_given(shown, fields! { "since": voids.since().filter(|_| state.laws() >= Laws::Four) })
    });
    let recalls = state.recalls().map(|it| {
        let shown = fields! { "ended": it.end.map(|end| end.at), "id": it.id, "text": it.text };
        with_given(shown, fields! { "gauge": it.of.gauge(), "having": it.of.lot(), "since": it.since })
    });
    fields! {
        "cleared": list(state.cleared()),
        "pieces": list(state.pieces().map(|(run, writer)| fields! { "run": run, "writer": writer })),
        "recalls": list(recalls),
        "unjudged": list(ascending(state.unjudged().map(|(name, _)| name))),
        "voided": voided(state),
        "voided_gauges": list(gauges),
    }
}

/// For each characteristic with voided measurements: how many, and the samples that they leave with none.
fn voided(state: &State) -> Fields<'_> {
    let assessment = state.assessment();
    let tallies = state.characteristics().map(|(name, index)| (name, index, assessment.tally(index)));
    let voided: Vec<_> = tallies.filter(|(.., tally)| tally.counts.voided > 0).collect();
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    if voided.iter().any(|(.., tally)| tally.lost_samples != [0; 3]) {
        for (characteristic, sample) in assessment.samples.lost() {
            samples.entry(characteristic).or_default().extend(state.evidence.label(sample));
        }
    }
    let shown = voided.into_iter().map(|(name, index, tally)| {
        let samples = list(ascending(samples.remove(&index).unwrap_or_default()));
        let is_hidden = tally.counts.counting > 0 && tally.with_no_sample.counting == 0;
        let no_sample = (state.laws() >= Laws::Three && is_hidden && tally.with_no_sample.voided > 0).then_some(true);
        (name, sparse(fields! { "count": tally.counts.voided, "no_sample": no_sample, "samples": samples }))
    });
    shown.collect()
}

/// The measurement's own limits, and each limit or unit that the finding's value breaks.
pub(super) fn of_a_finding(state: &State, subject: Subject) -> Fields<'_> {
    let evidence = &*state.evidence;
    let Some(row) = evidence.measurement(subject) else { return Vec::new() };
    let value = if let Subject::Fix(index) = subject { evidence.fixes[index as usize].value } else { row.value };
    let (own, seen) = (evidence.limits_of(row), &evidence.named(&state.decisions, row, evidence.origin(subject).1));
    let ended = &evidence.followed(&state.decisions, subject).ids;
    let of_plans = state.decisions.revisions_that_can_fail(seen, ended).filter_map(|revision| {
        let line = revision.plan.get(evidence.name(row.characteristic))?;
        let unit = line
            .unit
            .as_ref()
            .filter(|_| has_other_unit(state.laws(), line, evidence.label(row.unit).map(str::as_bytes)));
        let broken = [broken_limits(value, (line.lower, line.upper)), fields! { "unit": unit }].concat();
        has_any(&broken).then(|| [broken, fields! { "plan": revision.plan_id }].concat())
    });
    let broken = Some(broken_limits(value, own)).filter(has_any).into_iter().chain(of_plans);
    fields! { "breaks": list(broken.map(sparse)), "lower": own.0, "upper": own.1 }
}

fn broken_limits<'a>(value: Option<Decimal>, (lower, upper): Limits) -> Fields<'a> {
    let is_outside = |limits| value.is_some_and(|value| value.is_outside(limits));
    fields! {
        "lower": lower.filter(|_| is_outside((lower, None))),
        "upper": upper.filter(|_| is_outside((None, upper))),
    }
}

fn has_any(fields: &Fields<'_>) -> bool {
    fields.iter().any(|(_, value)| !matches!(value, Json::Null))
}

fn with_given<'a>(mut always: Fields<'a>, optional: Fields<'a>) -> Fields<'a> {
    always.extend(optional.into_iter().filter(|(_, value)| !matches!(value, Json::Null)));
    always
}
