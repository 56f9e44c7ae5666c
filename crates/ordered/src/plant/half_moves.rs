//! Holds on the assemblies of an install or a removal of which an adoption brings only some lanes.
//!
//! Such a move is written to the part's lane and to the assembly's. If they disagree, the assembly can be released without a
//! component that it has, or be missed by a search that starts at one which it lists.

use super::order::assemblies_left;
use super::pieces::AUTHORITY;
use crate::{Answer, Plant, TickInput, TickOutput, WaitingOrder};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Action, Step, key_id};
use twinlaw_history::{Domain, Hash, Item, OrderId, Run};
use twinlaw_laws::{Order, order_of};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::Snapshot;

/// The order, the part that it moves, and the assembly.
type Move = (OrderId, String, String);

fn half_moves(log: &Snapshot, adopted: &[Item]) -> Result<BTreeSet<Move>> {
    let accepted = |run: &Run| order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()).map(|(order, _)| order);
    let mut orders = BTreeMap::<_, Vec<_>>::new();
    for (run, order) in adopted.iter().filter_map(Item::run).filter_map(|run| Some((run, accepted(run)?))) {
        if order.steps.iter().any(|step| step.action.assembly().is_some()) {
            orders.entry(order.order_id(run.part())).or_default().push((run, order));
        }
    }
    let mut halves = BTreeSet::new();
    for (id, copies) in orders {
        let logged = log.orders(key_id(&copies[0].1.key), copies.iter().map(|(run, _)| run.part()))?;
        let is_copy = |run: &&Run| accepted(run).is_some_and(|copy| copy.order_id(run.part()) == id);
        let runs = logged.iter().map(|(run, _)| run).filter(is_copy).chain(copies.iter().map(|(run, _)| *run));
        let lanes = BTreeSet::from_iter(runs.map(Run::part));
        for (run, order) in &copies {
            let named = order.steps.iter().filter_map(|step| Some((step.part_in(run.part()), step.action.assembly()?)));
            let left = assemblies_left(log, run)?;
            let moves = named.chain(left.iter().map(|assembly| (run.part(), assembly.as_str())));
            let halved = moves.filter(|(part, assembly)| lanes.contains(part) != lanes.contains(assembly));
            halves.extend(halved.map(|(part, assembly)| (id, part.to_owned(), assembly.to_owned())));
        }
    }
    Ok(halves)
}

/// It is the same at every plant, and so takes effect once.
fn hold((order, part, assembly): Move) -> WaitingOrder {
    let name = Hash(Domain::Key.hash(&[order.to_cbor(), part.to_cbor(), assembly.to_cbor()].concat()));
    let text = format!(
        "only one half survives of an order that installed or removed {part} here: remove it, install it again if it \
         belongs here, and lift this hold"
    );
    let size_bytes = assembly.len() + text.len();
    let action = Action::Hold { reference: format!("half-move-{name:.12}"), text };
    let steps = vec![(assembly, Step::new(action))];
    WaitingOrder::new(
        Order::new(format!("{AUTHORITY}/move/{name}"), AUTHORITY.into(), steps, []),
        AUTHORITY,
        size_bytes,
    )
}

impl Plant {
    /// Writes the holds that must come before these runs are adopted. Each tick is added to `ticks`, also before an error.
    pub(crate) fn hold_half_moves(&self, adopted: &[Item], now_ms: i64, ticks: &mut Vec<TickOutput>) -> Result<()> {
        let mut orders = Vec::from_iter(half_moves(&self.store().snapshot(), adopted)?.into_iter().map(hold));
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
