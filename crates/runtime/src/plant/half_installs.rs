//! Holds on assemblies of which an adoption brings only one half of an install.
//!
//! An install is written to the part's lane and to the assembly's. With only the first, the assembly could be released without
//! that component. With only the second, no search that starts at the part would find the assembly.

use super::pieces::AUTHORITY;
use crate::{Answer, Code, Error, Replica, Result, TickInput, TickOutput, WaitingOrder};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Step, effect_id, key_id};
use twinlaw_history::{Item, Run};
use twinlaw_laws::{Order, order_of};
use twinlaw_store::Snapshot;

/// Each has the same key at every plant, and so takes effect once.
fn holds(log: &Snapshot, adopted: &[Item]) -> Result<Vec<WaitingOrder>> {
    let accepted = |run: &Run| order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()).map(|(order, _)| order);
    let runs = adopted.iter().filter_map(Item::run);
    let orders = Vec::from_iter(runs.filter_map(|run| Some((run.part(), accepted(run)?))));
    let written = BTreeSet::from_iter(orders.iter().map(|(lane, order)| (*lane, order.order_id(lane))));
    let (mut holds, mut logged) = (Vec::new(), BTreeMap::new());
    for (lane, order) in &orders {
        let id = order.order_id(lane);
        for (index, step) in order.indexed_steps() {
            let (part, Action::Install { assembly }) = (step.part_in(lane), &step.action) else { continue };
            let other = if *lane == part { assembly.as_str() } else { part };
            if (*lane != part && *lane != assembly) || written.contains(&(other, id)) {
                continue;
            }
            if let Entry::Vacant(lanes) = logged.entry(id) {
                let runs = log.orders(key_id(&order.key))?;
                let is_copy = |run: &&Run| accepted(run).is_some_and(|copy| copy.order_id(run.part()) == id);
                let copies = runs.iter().map(|(run, _)| run).filter(is_copy);
                lanes.insert(BTreeSet::from_iter(copies.map(|run| run.part().to_owned())));
            }
            if logged[&id].contains(other) {
                continue;
            }
            let install = effect_id(&id, index);
            let text = format!(
                "only one half survives of the order that installed {part} here: remove it, install it again, and lift this hold"
            );
            let size_bytes = assembly.len() + text.len();
            let action = Action::Hold { reference: format!("half-install-{install:.12}"), text };
            let steps = vec![(assembly.clone(), Step { action, part: None, expect: None })];
            let hold = Order::new(format!("{AUTHORITY}/install/{install}"), AUTHORITY.to_owned(), steps, []);
            holds.push(WaitingOrder::new(hold, AUTHORITY, size_bytes));
        }
    }
    Ok(holds)
}

impl Replica {
    /// Writes the holds that must come before these runs are adopted. Each tick is added to `ticks`, also before an error.
    pub(crate) fn hold_half_installs(&self, adopted: &[Item], now_ms: i64, ticks: &mut Vec<TickOutput>) -> Result<()> {
        let mut orders = holds(&self.store().snapshot(), adopted)?;
        while !orders.is_empty() {
            let mut output = self.tick(TickInput { orders: orders.clone(), now_ms, ..TickInput::default() })?;
            let answers = std::mem::take(&mut output.answers);
            ticks.push(output);
            for (order, answer) in std::mem::take(&mut orders).into_iter().zip(answers) {
                match answer {
                    Answer::Decided(_) => {}
                    Answer::Failed(error) => return Err(error),
                    Answer::Later => orders.push(order),
                    _ => return Err(Error::new(Code::Deferred, "an assembly cannot be put on hold yet")),
                }
            }
        }
        Ok(())
    }
}
