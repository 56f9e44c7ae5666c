//! The orders by which a plant writes what lanes are owed. A lot's hold counts as a void here, as does a step for struck values.

use super::WaitingOrder;
use crate::Plant;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Action, Entry, Fields, Resolved, Step, order_id};
use twinlaw_laws::{Order, Withdrawal};
use twinlaw_replica::recall::{Unwritten, Void};
use twinlaw_replica::{Code, Error, Result};

/// Stands for the person and the token in these orders.
const AUTHORITY: &str = "twinlaw";
/// A recall's text is copied into every lane that it reaches.
const TEXT_BYTES_MAX: usize = 1024;
/// The most voids in one order, which keeps its tick short.
pub(crate) const ORDER_VOIDS_MAX: usize = 64;

/// When a plant writes voids.
#[derive(Clone, Copy)]
pub(crate) enum Occasion {
    Sweep,
    Release,
    /// Around a release that is rejected. These holds and their lifts spoil no `expect`.
    Rejection,
}

impl Occasion {
    fn key_prefix(self) -> &'static str {
        match self {
            Occasion::Sweep => "twinlaw/recall/sweep/",
            Occasion::Release => "twinlaw/recall/release/",
            Occasion::Rejection => twinlaw_laws::PASSING_KEY,
        }
    }
}

impl Plant {
    /// Its key is this life's own, since a receipt of another plant may be held in only some of its lanes.
    pub(crate) fn voiding_order(&self, occasion: Occasion, voids: &[Void]) -> WaitingOrder {
        let step = |(part, action): &Void| (part.clone(), Step::new(action.clone()));
        let steps: Vec<_> = voids.iter().map(step).collect();
        let life = format!("{}{}", self.identity.id(), hex::encode(self.nonce));
        let content = order_id(&life, AUTHORITY, steps.iter().map(|(part, step)| (part.as_str(), step)));
        let key = format!("{}{content:.24}", occasion.key_prefix());
        let size_bytes = steps.iter().map(|(part, _)| part.len() + TEXT_BYTES_MAX).sum();
        WaitingOrder::new(Order::new(key, AUTHORITY.into(), steps, []), AUTHORITY, size_bytes)
    }

    /// The orders that write what an export is waiting for.
    pub fn orders_for(&self, unwritten: &Unwritten) -> Result<Vec<WaitingOrder>> {
        let mut orders = self.revocation_orders_in(&unwritten.snapshot, unwritten.parts.iter().map(String::as_str))?;
        orders.extend(unwritten.owed.chunks(ORDER_VOIDS_MAX).map(|voids| self.voiding_order(Occasion::Sweep, voids)));
        Ok(orders)
    }
}

/// Whether a run with these entries is one of a sweep's orders.
pub(crate) fn is_of_a_sweep(entries: &[u8]) -> bool {
    let first = Entry::decode(&mut Reader::new(entries));
    matches!(first, Ok(Entry::Submission(order)) if order.key.starts_with(Occasion::Sweep.key_prefix()))
}

/// The part's hold would have to come before the order, and so would always spoil that `expect` and any later use of its basis.
pub(crate) fn expect_in_a_recalled_lot(part: &str) -> Error {
    let detail = format!(
        "this order puts part {part:?} into a recalled lot, so the part must be held first, and its `expect` cannot be met: \
         check the order's fields, or leave out `expect`"
    );
    Error::new(Code::BadInput, detail)
}

/// The part's hold would have to come before the steps that call for it.
pub(crate) fn rests_on_its_own_strike(part: &str) -> Error {
    let detail = format!(
        "after this order's other steps, part {part:?} would rest on a value from a file that may be a struck one again: \
         send those steps first, and the release in an order of its own"
    );
    Error::new(Code::BadInput, detail)
}

impl WaitingOrder {
    /// The parts of the steps that have an `expect`.
    pub(crate) fn expected_parts(&self) -> BTreeSet<&str> {
        self.order.steps().filter(|(_, step)| step.expect.is_some()).map(|(part, _)| part).collect()
    }

    /// Whether a plant made it to carry recalls into lanes. Nothing that a lane holds or lacks changes its receipt, and
    /// it is about many parts, so it waits for no history and no other order.
    pub(crate) fn is_voiding(&self) -> bool {
        self.order.key().starts_with(Occasion::Release.key_prefix())
            || self.order.steps().all(|(_, step)| step.action.carried_recall().is_some())
    }

    /// The fields that its steps and their plans' lines give each part.
    pub(crate) fn fields_by_part(&self) -> BTreeMap<&str, Vec<&Fields>> {
        let (mut fields, plans) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::from_iter(self.order.plans()));
        for (part, step) in self.order.steps() {
            let plan = if let Action::Revise { plan, .. } = &step.action { plans.get(plan) } else { None };
            let planned = plan.into_iter().flat_map(|plan| plan.line_fields().iter());
            for set in planned.chain([&step.fields]).filter(|set| !set.is_empty()) {
                fields.entry(part).or_default().push(set);
            }
        }
        fields
    }

    /// A recall since a time that has not come would spare the values that are being taken now.
    pub(crate) fn check_since(&self, now_ms: i64) -> Result<()> {
        let since_of = |step: &Step| match &step.action {
            Action::Recall { of, since, .. } => since.or_else(|| Withdrawal::of(of.lot()?)?.since),
            _ => None,
        };
        self.order.steps().try_for_each(|(_, step)| match since_of(step) {
            Some(since) if since.unix_ms() > now_ms => {
                let since = twinlaw_laws::time_text(since);
                Err(Error::new(
                    Code::BadInput,
                    format!("\"since\" is {since}, which has not come by this plant's clock"),
                ))
            }
            _ => Ok(()),
        })
    }

    /// For a client's order.
    pub(super) fn check_recalls(&self) -> Result<()> {
        let refuse = |code, detail: &str| Err(Error::new(code, detail));
        if self.order.key().starts_with(twinlaw_laws::OWED_KEY) {
            return refuse(Code::BadInput, "this key is of a form that is kept for the orders that plants write");
        }
        let text_bytes = self.order.steps().filter_map(|(_, step)| match &step.action {
            Action::Recall { text, .. }
            | Action::EndRecall { text, .. }
            | Action::Resolve { what: Resolved::End { .. }, text } => Some(text.len()),
            _ => None,
        });
        match text_bytes.max() {
            Some(_) if self.releases() => refuse(
                Code::BadInput,
                "an order that begins, ends or resolves a recall cannot release a part: send the recall first",
            ),
            Some(bytes) if bytes > TEXT_BYTES_MAX => refuse(
                Code::TooLarge,
                &format!("the text of a recall or of its end has at most {TEXT_BYTES_MAX} bytes, not {bytes}"),
            ),
            _ => Ok(()),
        }
    }
}
