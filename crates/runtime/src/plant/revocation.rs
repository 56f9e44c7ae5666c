//! What plants do about entries that a revoked writer sealed after its last trusted seal.
//!
//! They stay in the history and read the same everywhere. Ordinary orders take the trust out of them. Each order is
//! about one run, and its key and content follow from that run alone. So every plant derives the same orders, whatever
//! else it holds, and each takes effect once.

use super::WaitingOrder;
use crate::replica::possible_twins;
use crate::{Code, Error, Replica, Result};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Body, Entry, Patch};
use twinlaw_history::{Decree, EntryId, Item, Pack, Run, SealNumber, Tip, Trusted, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_store::{LoggedPack, Snapshot};

/// Stands for the person and the token in these orders.
const AUTHORITY: &str = "revocation";

impl WaitingOrder {
    /// For a client's order. With the key of one of these orders, it would take that one's place.
    pub(crate) fn check_key(&self) -> Result<()> {
        if self.order.key().split_once('/').is_some_and(|(first, _)| first == AUTHORITY) {
            let detail =
                format!("keys that start with \"{AUTHORITY}/\" are for the orders that plants write themselves");
            return Err(Error::new(Code::BadInput, detail));
        }
        self.check_recalls()
    }
}

/// The orders that revocations call for, and that have no receipt here yet.
#[derive(Default)]
pub struct RevocationOrders {
    pub orders: Vec<WaitingOrder>,
    /// Something could not be read, so there may be more.
    pub trouble: Option<Error>,
}

impl RevocationOrders {
    fn add(&mut self, found: Result<Vec<WaitingOrder>>) {
        match found {
            Ok(mut orders) => self.orders.append(&mut orders),
            Err(error) => self.trouble = Some(error),
        }
    }
}

impl Replica {
    /// The orders that void each revoked writer's measurements beyond what a decree trusts, and hold the parts to which
    /// it did what no order can take back.
    pub fn revocation_orders(&self, decrees: &[Decree]) -> RevocationOrders {
        let mut found = RevocationOrders::default();
        for (writer, trusted) in decrees.iter().filter_map(Decree::revocation) {
            self.find_revocation_orders(writer, &trusted, &mut found);
        }
        found
    }

    fn find_revocation_orders(&self, writer: WriterId, trusted: &Trusted, found: &mut RevocationOrders) {
        let snapshot = self.store().snapshot();
        let trust = match Trust::new(&snapshot, writer, trusted) {
            Ok(trust) => trust,
            Err(error) => return found.add(Err(error)),
        };
        let adopted = snapshot.adopted(writer).unwrap_or_else(|error| {
            found.add(Err(error.into()));
            Vec::new()
        });
        // A restored writer may have sealed the same entries before, and those stay trusted.
        let may_have_twins = snapshot.tips(writer).len() > 1 || !adopted.is_empty();
        for pack in snapshot.missing_past_errors(&[(writer, trust.admitted.clone())]) {
            match pack.map_err(Error::from).and_then(|pack| trust.runs_of(pack)) {
                Ok((tip, runs)) => runs.iter().for_each(|run| found.add(trust.orders(run, Some(tip), may_have_twins))),
                Err(error) => found.add(Err(error)),
            }
        }
        // An adopted run with no proof was sealed no later than the next one in its lane that has one.
        let mut sealed_by = BTreeMap::new();
        for (run, proof) in adopted.into_iter().rev() {
            sealed_by.extend(proof.map(|proof| (run.part().to_owned(), proof.seal.tip())));
            found.add(trust.orders(&run, sealed_by.get(run.part()).copied(), true));
        }
    }
}

/// One revocation, as far as this plant can tell what it trusts.
struct Trust<'a> {
    snapshot: &'a Snapshot,
    writer: WriterId,
    seals: BTreeSet<Tip>,
    runs: BTreeSet<EntryId>,
    /// Those of `seals` that are in the log, so that it is known which come before them.
    admitted: Vec<Tip>,
    /// The highest trusted tip that is still on its way. Lower seals are left alone until it comes.
    awaited: Option<SealNumber>,
    /// The highest trusted seal that may never come. Lower ones may lead up to it, and a void cannot be taken back.
    loose: Option<SealNumber>,
}

impl<'a> Trust<'a> {
    fn new(snapshot: &'a Snapshot, writer: WriterId, trusted: &Trusted) -> Result<Trust<'a>> {
        let mut admitted = Vec::new();
        let mut highest_absent = |seals: &[Tip]| -> Result<_> {
            let mut highest = None;
            for seal in seals {
                match snapshot.holds_seal(writer, *seal)? {
                    true => admitted.push(*seal),
                    false => highest = highest.max(Some(seal.number)),
                }
            }
            Ok(highest)
        };
        let (awaited, loose) = (highest_absent(&trusted.tips)?, highest_absent(&trusted.loose_seals)?);
        let (seals, runs) = (trusted.seals().collect(), trusted.loose_runs.iter().copied().collect());
        Ok(Trust { snapshot, writer, seals, runs, admitted, awaited, loose })
    }

    fn runs_of(&self, pack: LoggedPack) -> Result<(Tip, Vec<Run>)> {
        let (tip, items) = (pack.tip()?, Pack::parse(pack.bytes, self.snapshot.fleet())?.items()?);
        Ok((tip, items.into_iter().filter(|item| matches!(item, Item::Run(_))).filter_map(Item::into_run).collect()))
    }

    fn covers(&self, run: &Run, seal: Option<Tip>) -> Result<bool> {
        if self.runs.contains(&run.last().id) || seal.is_some_and(|seal| self.seals.contains(&seal)) {
            return Ok(true);
        }
        let Some(seal) = seal else { return Ok(false) };
        for last in self.admitted.iter().filter(|last| last.number > seal.number) {
            if self.snapshot.descends(self.writer, *last, seal)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How many leading entries of `run` are also in a trusted run.
    fn shared_entries(&self, run: &Run) -> Result<u32> {
        let twins = possible_twins(&self.snapshot.lane(run.part(), Default::default())?, run);
        let mut shared = 0;
        for (twin, proof) in self.snapshot.load_proven(run.part(), &twins)? {
            if twin.writer() == self.writer && self.covers(&twin, proof.map(|proof| proof.seal.tip()))? {
                shared = shared.max(run.shared_entries(&twin));
            }
        }
        Ok(shared)
    }

    /// The orders about a run that was sealed by `seal` or before it, less those that have a receipt.
    fn orders(&self, run: &Run, seal: Option<Tip>, may_have_twins: bool) -> Result<Vec<WaitingOrder>> {
        let is_below = |number: Option<SealNumber>| seal.is_some_and(|seal| Some(seal.number) < number);
        if is_below(self.awaited) || self.covers(run, seal)? {
            return Ok(Vec::new());
        }
        let (trusted, mut orders) = (if may_have_twins { self.shared_entries(run)? } else { 0 }, Vec::new());
        for order in orders_about(run, trusted, is_below(self.loose))? {
            if self.snapshot.orders(order.order.key_id())?.is_empty() {
                orders.push(order);
            }
        }
        Ok(orders)
    }
}

/// A run that is only `doubted` may have been sealed before a trusted seal. Its part is held, and nothing is voided.
fn orders_about(run: &Run, trusted: u32, doubted: bool) -> Result<Vec<WaitingOrder>> {
    let (part, end) = (run.part(), run.last().id);
    let (mut measurements, mut needs_hold, mut ended) = (Vec::new(), false, BTreeSet::new());
    for (position, entry) in run.entries().skip(trusted as usize) {
        match entry {
            Entry::Patch(Patch { body, .. }) => match body {
                Body::Measure(_) => measurements.push(position.id),
                // No order can take these back, or a receipt, so a person must look at the part.
                Body::Correct(_) | Body::Tag { .. } | Body::Untag { .. } | Body::Count { .. } => needs_hold = true,
                // A flag stops a release by itself, and nothing rests on a note.
                Body::Flag(_) | Body::Note { .. } => {}
            },
            Entry::Submission(order) => ended.extend(order.steps.iter().filter_map(|step| match &step.action {
                Action::EndRecall { gauge, .. } => Some(gauge.clone()),
                _ => None,
            })),
            Entry::Receipt(receipt) => needs_hold |= receipt.rejection.is_none(),
            _ => {}
        }
    }
    let sealed = if doubted { "may have sealed" } else { "sealed" };
    let text = format!("writer {} {sealed} entry {end} after its last trusted seal", run.writer());
    let void = json!({ "kind": "void", "part": part, "measurements": measurements, "text": text });
    let hold = json!({ "kind": "hold", "part": part, "ref": format!("revoked-{end:.12}"), "text": text });
    let recalls = ended.iter().map(|gauge| json!({ "kind": "recall", "gauge": gauge, "text": text }));
    let orders = match doubted {
        // A hold on that lane would stop nothing. An end cannot be taken back either, so its gauge is recalled anew.
        _ if part == RECALLS && !ended.is_empty() => vec![(needs_hold, "recall", recalls.collect())],
        true => vec![(needs_hold || !measurements.is_empty(), "doubt", vec![hold])],
        false => vec![(!measurements.is_empty(), "void", vec![void]), (needs_hold, "hold", vec![hold])],
    };
    let orders = orders.into_iter().filter(|(is_needed, ..)| *is_needed).map(|(_, kind, steps)| {
        let order = json!({ "key": format!("{AUTHORITY}/{kind}/{end}/{trusted}"), "by": AUTHORITY, "steps": steps });
        WaitingOrder::parse(order.to_string().as_bytes(), AUTHORITY)
    });
    orders.collect()
}
