//! The orders with which a plant marks the runs that it adopts, in the same tick, so that none is ever shown unmarked.

use crate::Plant;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::limits::MAX_IDS;
use twinlaw_history::entry::{Action, Step, Time};
use twinlaw_history::{Basis, Domain, EntryId, Hash, Item, Run, limits};
use twinlaw_laws::{Lanes, Order, Since, Sitting, State, judge_by};
use twinlaw_replica::{Error, Result};

/// Stands for the person and the token in these orders.
pub(super) const AUTHORITY: &str = "adoption";
const TEXT: &str =
    "adopted without their pack, so other entries of that shift or order, or of earlier ones, may be lost";

/// A mark builds on just the runs that are adopted with it. Its receipt is the same whatever the lane's state.
struct Above(Basis);

impl Lanes for Above {
    type Error = Infallible;

    fn lane(&mut self, _: &str) -> Result<(State, Basis), Infallible> {
        Ok((State::default(), self.0.clone()))
    }

    fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Infallible> {
        unreachable!("a mark expects no basis")
    }
}

/// Its key is new, since one start of one plant adopts a run only once.
fn mark(adopter: &Plant, part: &str, runs: &[&Run]) -> Order {
    let mut by_writer = BTreeMap::<_, BTreeSet<_>>::new();
    runs.iter().for_each(|run| _ = by_writer.entry(run.writer()).or_default().insert(run.last().id));
    let ids: Vec<u8> = by_writer.values().flatten().flat_map(|id| id.0).collect();
    let key = format!("{AUTHORITY}/{}", Hash(Domain::Key.hash(&[adopter.nonce.to_cbor(), ids].concat())));
    let steps = by_writer.into_iter().map(|(writer, runs)| {
        let action = Action::Piece { writer, runs: Vec::from_iter(runs), text: TEXT.to_owned() };
        (part.to_owned(), Step::new(action))
    });
    Order::new(key, AUTHORITY.to_owned(), steps.collect(), [])
}

impl Plant {
    /// The runs that mark those in `adopted` as pieces, but for the `intact`, to be sealed after them. Each lane's must
    /// be in a causal order.
    pub(crate) fn mark_pieces(&self, adopted: &[Item], intact: &BTreeSet<EntryId>, now_ms: i64) -> Result<Vec<Item>> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        adopted.iter().filter_map(Item::run).for_each(|run| lanes.entry(run.part()).or_default().push(run));
        let sitting = Sitting {
            fleet: self.identity.fleet(),
            at: Time::saturating_from_unix_ms(now_ms),
            token: AUTHORITY,
            root: self.root_seal(),
        };
        let mut marks = Vec::new();
        for runs in lanes.values().flat_map(|runs| runs.chunks(MAX_IDS.min(limits::RUN_PARENTS))) {
            let pieces = Vec::from_iter(runs.iter().copied().filter(|run| !intact.contains(&run.last().id)));
            let Some(first) = pieces.first() else { continue };
            let parents: BTreeSet<_> = runs.iter().flat_map(|run| run.parents()).collect();
            let mut heads = Above(runs.iter().map(|run| run.last()).filter(|last| !parents.contains(last)).collect());
            let judgement = judge_by(self.laws(), &mark(self, first.part(), &pieces), &sitting, &mut heads);
            for write in judgement.map_err(|error| Error::unreadable("an adoption's mark", error))?.writes {
                marks.push(Item::Run(write.into_run(self.identity.id(), self.nonce)?));
            }
        }
        Ok(marks)
    }
}
