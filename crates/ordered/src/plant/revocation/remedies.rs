//! The orders that take the trust out of one run.

use crate::WaitingOrder;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Body, Entry, Outcome, Patch, RecallEnd, Step, Suspect, Time, Voided, effect_id};
use twinlaw_history::{Domain, EffectId, Run};
use twinlaw_laws::{Laws, Order, RECALLS, end_mark, order_of};
use twinlaw_replica::Result;

/// Stands for the person and the token in these orders.
pub(super) const AUTHORITY: &str = twinlaw_laws::REVOCATION;

/// An accepted `end-recall`, or a `resolve` of a recall's end.
pub(super) struct End {
    of: Suspect,
    recalls: Vec<EffectId>,
    at: Time,
    /// What values that follow it list. They list none for an end of laws 2.
    mark: Option<EffectId>,
}

/// What trusted orders say of the recalls.
#[derive(Default)]
pub(super) struct TrustedEnds {
    /// By recall, the time and the mark of the one that first ended it.
    ends: BTreeMap<EffectId, (Time, Option<EffectId>)>,
    since: BTreeMap<EffectId, Time>,
}

impl TrustedEnds {
    pub fn add(&mut self, run: &Run) {
        for End { recalls, at, mark, .. } in ends_in(run) {
            for id in recalls {
                self.ends.entry(id).and_modify(|it| *it = (at, mark).min(*it)).or_insert((at, mark));
            }
        }
        let Some((submission, _)) = order_of(run) else { return };
        let order = submission.order_id(RECALLS);
        for (index, step) in submission.indexed_steps() {
            if let Action::Recall { since: Some(since), .. } = step.action {
                self.since.insert(effect_id(&order, index), since);
            }
        }
    }
}

pub(super) fn ends_in(run: &Run) -> Vec<End> {
    let accepted = order_of(run).filter(|(_, receipt)| run.part() == RECALLS && receipt.rejection.is_none());
    let Some((submission, receipt)) = accepted else { return Vec::new() };
    let (order, at) = (submission.order_id(RECALLS), receipt.at);
    let end = |((index, step), outcome): ((u32, &Step), Outcome)| match (&step.action, outcome) {
        (Action::EndRecall { of, .. }, Outcome::RecallEnded { recalls }) => {
            let mark = (Laws::of(run) >= Laws::Three).then(|| end_mark(effect_id(&order, index), at));
            Some(End { of: of.clone(), recalls, at, mark })
        }
        // No other order has said the same, so it stands for a recall of its own.
        (_, Outcome::EndResolved { gauge, .. }) => {
            Some(End { of: Suspect::Gauge(gauge), recalls: vec![effect_id(&order, index)], at, mark: None })
        }
        _ => None,
    };
    submission.indexed_steps().zip(receipt.outcomes).filter_map(end).collect()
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
                // A flag stops a release by itself, and nothing rests on a note. A stamp is its signer's word, whoever carried it.
                Body::Flag(_) | Body::Note { .. } | Body::Stamp(_) => {}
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
        let steps = actions.into_iter().map(|action| (part.to_owned(), Step::new(action)));
        let order = Order::new(format!("{AUTHORITY}/{kind}/{end}/{trusted}"), AUTHORITY.into(), steps.collect(), []);
        WaitingOrder::new(order, AUTHORITY, size_bytes)
    });
    Ok(orders.collect())
}

/// An end cannot be taken back, so its gauge or lot is recalled anew. If trusted orders ended the same recalls, the new one has ended
/// already. It is named by the mark of such an order, and so strikes only the values that are not known to follow that.
fn recalls_anew(run: &Run, ends: Vec<End>, trusted: &TrustedEnds, text: &str) -> Vec<Action> {
    let mut suspects = BTreeMap::<_, (Time, Vec<_>)>::new();
    ends.into_iter().for_each(|end| suspects.entry(end.of).or_insert((end.at, Vec::new())).1.extend(end.recalls));
    let anew = |(of, (untrusted_at, recalls)): (Suspect, (Time, Vec<_>))| {
        let since = of.gauge().and_then(|_| recalls.iter().map(|id| trusted.since.get(id).copied()).min()?);
        let Some(ends) = recalls.iter().map(|id| trusted.ends.get(id).copied()).collect::<Option<BTreeSet<_>>>() else {
            return vec![Action::Recall { of, since, text: text.to_owned() }];
        };
        let Suspect::Gauge(gauge) = of else { return Vec::new() };
        let marked = ends.iter().filter_map(|(at, mark)| Some(((*mark)?, RecallEnd::new(*at, true))));
        let by_date = ends.iter().rfind(|(at, mark)| mark.is_none() && *at > untrusted_at).map(|(at, _)| {
            let recall = EffectId(Domain::Effect.hash(&[&run.last().id.0, gauge.as_bytes()].concat()));
            (recall, RecallEnd::new(*at, false))
        });
        let void = |(recall, end): (_, RecallEnd)| {
            let since = since.filter(|_| end.must_be_seen);
            let what = Voided::Recalled { gauge: gauge.clone(), recall, since, end: Some(end) };
            Action::Void { what, text: text.to_owned() }
        };
        marked.chain(by_date).map(void).collect()
    };
    suspects.into_iter().flat_map(anew).collect()
}
