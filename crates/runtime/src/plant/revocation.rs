//! What plants do about entries that a revoked writer sealed after its last trusted seal.
//!
//! They stay in the history and read the same everywhere. Ordinary orders take the trust out of them. Each order is
//! about one run, and its key and content follow from that run alone. So every plant derives the same orders, whatever
//! else it holds, and each takes effect once.

use super::WaitingOrder;
use crate::replica::possible_twins;
use crate::{Code, Error, Replica, Result};
use serde_json::json;
use std::collections::BTreeMap;
use twinlaw_history::entry::{Body, Entry, Patch};
use twinlaw_history::{Item, Pack, Run, Tip, WriterId};
use twinlaw_store::Snapshot;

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

impl Replica {
    /// The orders that void a revoked writer's measurements after seal `last`, and hold the parts on which it
    /// corrected a value or accepted an order after it. Those that already have a receipt here are left out.
    pub fn revocation_orders(&self, writer: WriterId, last: Option<Tip>) -> Result<Vec<WaitingOrder>> {
        let snapshot = self.store().snapshot();
        // Without the last trusted seal, nothing shows that earlier ones are not its ancestors. They are left alone
        // until it comes: a void cannot be taken back.
        let unsure = match last {
            Some(last) if !snapshot.holds_seal(writer, last)? => Some(last.number),
            _ => None,
        };
        let is_unsure = |tip: Tip| unsure.is_some_and(|number| tip.number < number);
        let mut orders = Vec::new();
        let mut distrust = |run: &Run, may_have_twins: bool| -> Result<()> {
            let trusted = trusted_entries(&snapshot, run, last.filter(|_| may_have_twins))?;
            for order in orders_about(run, trusted)? {
                if snapshot.orders(order.order.key_id())?.is_empty() {
                    orders.push(order);
                }
            }
            Ok(())
        };
        for pack in snapshot.missing(&[(writer, Vec::from_iter(last))]) {
            let pack = pack?;
            if !is_unsure(pack.tip()?) {
                // A restored writer may have sealed the same entries before, and those stay trusted.
                let forked = snapshot.tips(writer).len() > 1;
                for item in Pack::parse(pack.bytes, snapshot.fleet())?.items()? {
                    if let Item::Run(run) = item {
                        distrust(&run, forked)?;
                    }
                }
            }
        }
        // An adopted run with no proof was sealed no later than the next one in its lane that has one.
        let mut sealed_by = BTreeMap::new();
        for (run, proof) in snapshot.adopted(writer)?.into_iter().rev() {
            sealed_by.extend(proof.map(|proof| (run.part().to_owned(), proof.seal.tip())));
            if !sealed_by.get(run.part()).is_some_and(|tip| Some(*tip) == last || is_unsure(*tip)) {
                distrust(&run, true)?;
            }
        }
        Ok(orders)
    }
}

/// How many leading entries of `run` are also in a pack that `last` descends from.
fn trusted_entries(snapshot: &Snapshot, run: &Run, last: Option<Tip>) -> Result<u32> {
    let Some(last) = last else { return Ok(0) };
    let mut trusted = 0;
    for place in possible_twins(&snapshot.lane(run.part(), Default::default())?, run) {
        if let Some(seal) = snapshot.seal_at(place.position)?.filter(|seal| seal.writer == run.writer())
            && snapshot.descends(seal.writer, last, seal.tip())?
        {
            let twins = snapshot.load(run.part(), &[place])?;
            trusted = twins.iter().map(|twin| run.shared_entries(twin)).fold(trusted, u32::max);
        }
    }
    Ok(trusted)
}

fn orders_about(run: &Run, trusted: u32) -> Result<Vec<WaitingOrder>> {
    let (part, end) = (run.part(), run.last().id);
    let (mut measurements, mut needs_hold) = (Vec::new(), false);
    for (position, entry) in run.entries().skip(trusted as usize) {
        match entry {
            Entry::Patch(Patch { body: Body::Measure(_), .. }) => measurements.push(position.id),
            // No order can take back a correction or a receipt, so a person must look at the part.
            Entry::Patch(Patch { body: Body::Correct(_), .. }) => needs_hold = true,
            Entry::Receipt(receipt) => needs_hold = receipt.rejection.is_none(),
            _ => {}
        }
    }
    let text = format!("writer {} sealed entry {end} after its last trusted seal", run.writer());
    let void = json!({ "kind": "void", "part": part, "measurements": measurements, "text": text });
    let hold = json!({ "kind": "hold", "part": part, "ref": format!("revoked-{end:.12}"), "text": text });
    let steps = [(!measurements.is_empty(), "void", void), (needs_hold, "hold", hold)];
    let orders = steps.into_iter().filter(|(is_needed, ..)| *is_needed).map(|(_, kind, step)| {
        let order = json!({ "key": format!("{AUTHORITY}/{kind}/{end}/{trusted}"), "by": AUTHORITY, "steps": [step] });
        WaitingOrder::parse(order.to_string().as_bytes(), AUTHORITY)
    });
    orders.collect()
}
