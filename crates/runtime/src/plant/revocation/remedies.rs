//! The orders that take the trust out of one run.

use crate::{Result, WaitingOrder};
use std::collections::BTreeMap;
use twinlaw_history::entry::{Action, Body, Entry, Outcome, Patch, RecallEnd, Step, Time, Voided};
use twinlaw_history::{Domain, EffectId, Run};
use twinlaw_laws::{Order, RECALLS, order_of};

/// Stands for the person and the token in these orders.
pub(super) const AUTHORITY: &str = "revocation";

/// By recall, when a trusted order first ended it.
pub(super) type TrustedEnds = BTreeMap<EffectId, Time>;

/// Each accepted `end-recall` of a run: its gauge, the recalls that it ended, and when.
pub(super) fn ends_in(run: &Run) -> Vec<(String, Vec<EffectId>, Time)> {
    let accepted = order_of(run).filter(|(_, receipt)| run.part() == RECALLS && receipt.rejection.is_none());
    let Some((submission, receipt)) = accepted else { return Vec::new() };
    let end = |step| match step {
        (Step { action: Action::EndRecall { gauge, .. }, .. }, Outcome::RecallEnded { recalls }) => {
            Some((gauge, recalls, receipt.at))
        }
        _ => None,
    };
    submission.steps.into_iter().zip(receipt.outcomes).filter_map(end).collect()
}

/// Its first `trusted` entries stay so. A run that is only `doubted` may have been sealed before a trusted seal. Its part is
/// held, and nothing is voided.
pub(super) fn orders_about<'e>(
    run: &Run,
    trusted: u32,
    doubted: bool,
    trusted_ends: impl Fn() -> Result<&'e TrustedEnds>,
) -> Result<Vec<WaitingOrder>> {
    let (part, end) = (run.part(), run.last().id);
    let (mut measurements, mut needs_hold) = (Vec::new(), false);
    for (position, entry) in run.entries().skip(trusted as usize) {
        match entry {
            Entry::Patch(Patch { body, .. }) => match body {
                Body::Measure(_) => measurements.push(position.id),
                // No order can take these back, or a receipt, so a person must look at the part.
                Body::Correct(_) | Body::Tag { .. } | Body::Untag { .. } | Body::Count { .. } => needs_hold = true,
                // A flag stops a release by itself, and nothing rests on a note.
                Body::Flag(_) | Body::Note { .. } => {}
            },
            Entry::Receipt(receipt) => needs_hold |= receipt.rejection.is_none(),
            _ => {}
        }
    }
    let sealed = if doubted { "may have sealed" } else { "sealed" };
    let text = format!("writer {} {sealed} entry {end} after its last trusted seal", run.writer());
    let hold = || Action::Hold { reference: format!("revoked-{end:.12}"), text: text.clone() };
    measurements.sort_unstable();
    let has_measurements = !measurements.is_empty();
    let void = || Action::Void { what: Voided::Measurements(measurements), text: text.clone() };
    let ends = ends_in(run);
    let orders = match doubted {
        // A hold on that lane would stop nothing.
        _ if needs_hold && !ends.is_empty() => vec![("recall", recalls_anew(run, ends, trusted_ends()?, &text))],
        true => vec![("doubt", Vec::from_iter((needs_hold || has_measurements).then(hold)))],
        false => {
            vec![("void", Vec::from_iter(has_measurements.then(void))), ("hold", Vec::from_iter(needs_hold.then(hold)))]
        }
    };
    let orders = orders.into_iter().filter(|(_, actions)| !actions.is_empty()).map(|(kind, actions)| {
        let size_bytes = actions.len() * (part.len() + text.len()) + run.count() as usize * 64;
        let steps = actions.into_iter().map(|action| (part.to_owned(), Step { action, part: None, expect: None }));
        let order = Order::new(format!("{AUTHORITY}/{kind}/{end}/{trusted}"), AUTHORITY.into(), steps.collect(), []);
        WaitingOrder::new(order, AUTHORITY, size_bytes)
    });
    Ok(orders.collect())
}

/// An end cannot be taken back, so its gauge is recalled anew. If a trusted order ended the same recalls, the new one comes
/// with that order's time for an end, and strikes only what the untrusted end let count before it.
fn recalls_anew(run: &Run, ends: Vec<(String, Vec<EffectId>, Time)>, trusted: &TrustedEnds, text: &str) -> Vec<Action> {
    let mut gauges = BTreeMap::<_, (Time, Vec<_>)>::new();
    ends.into_iter().for_each(|(gauge, recalls, at)| gauges.entry(gauge).or_insert((at, Vec::new())).1.extend(recalls));
    let anew = |(gauge, (untrusted_at, recalls)): (String, (Time, Vec<_>))| {
        let Some(times) = recalls.iter().map(|id| trusted.get(id).copied()).collect::<Option<Vec<_>>>() else {
            return Some(Action::Recall { gauge, text: text.to_owned() });
        };
        let at = times.into_iter().max().filter(|at| *at > untrusted_at)?;
        let recall = EffectId(Domain::Effect.hash(&[&run.last().id.0, gauge.as_bytes()].concat()));
        let what = Voided::Recalled { gauge, recall, end: Some(RecallEnd { at, must_be_seen: false }) };
        Some(Action::Void { what, text: text.to_owned() })
    };
    gauges.into_iter().filter_map(anew).collect()
}
