//! Finding the lanes in which waiting suffixes have a cause that is neither in the log nor on the shelf.

use crate::Host;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Domain, EntryId, Item, Pack, PlanId, Position, Run};
use twinlaw_store::{Error, Missing, Snapshot, Verified};

/// Positions in one want, counting each lane as 32 more, for its name.
const PAGE_POSITIONS: usize = 100_000;

/// Parts, each with a locator of what the log has there.
pub(crate) type Lanes = Vec<(String, Vec<Position>)>;

pub(crate) struct Survey {
    /// For each suffix, whether all its causes are here.
    pub supported: Vec<bool>,
    /// The lanes to ask for, in pages.
    pub lacking: Vec<Lanes>,
}

/// Causes that have not been found yet, by the lane that would bring them. No set is empty.
#[derive(Default)]
struct Needs {
    parents: BTreeMap<String, BTreeSet<Position>>,
    plans: BTreeMap<PlanId, BTreeSet<String>>,
}

fn for_each_item(host: &dyn Host, suffix: &Verified, mut visit: impl FnMut(Item)) -> Result<(), Error> {
    for bytes in suffix.spool().packs() {
        Pack::parse(bytes?, host.identity().fleet())?.visit(|_, item| {
            visit(item);
            Ok::<_, Error>(())
        })?;
    }
    Ok(())
}

impl Needs {
    /// A basis that a receipt names in another lane is left out: an adopted receipt does without it.
    fn add(&mut self, snapshot: &Snapshot, run: &Run) {
        let (part, lacks) = (|| run.part().to_owned(), |cause| !snapshot.holds(&cause).unwrap_or(false));
        for parent in run.parents().iter().filter(|it| lacks(Missing::Entry { part: part(), position: **it })) {
            self.parents.entry(part()).or_default().insert(*parent);
        }
        for plan in run.summary().plans.iter().filter(|plan| lacks(Missing::Plan(**plan))) {
            self.plans.entry(*plan).or_default().insert(part());
        }
    }

    fn strike(&mut self, item: Item) {
        if let Item::Plan(plan) = &item {
            self.plans.remove(&PlanId(Domain::Plan.hash(plan)));
        }
        let Some((run, parents)) = item.run().and_then(|run| Some((run, self.parents.get_mut(run.part())?))) else {
            return;
        };
        // A restored writer's prefix ends in the middle of its twin.
        let heights = Position { height: run.first_height(), id: EntryId([0; 32]) }..=run.last();
        parents.extract_if(heights, |it| *it == run.last() || run.count_through(*it).is_some()).for_each(drop);
        if parents.is_empty() {
            self.parents.remove(run.part());
        }
    }

    fn lanes(&self) -> impl Iterator<Item = &String> {
        self.parents.keys().chain(self.plans.values().flatten())
    }
}

/// The lanes in which `suffixes` have a cause that is not in the log, in one of them, or in one of `holders`.
fn lacking(host: &dyn Host, suffixes: &[Arc<Verified>], holders: &[Arc<Verified>]) -> Result<BTreeSet<String>, Error> {
    let (snapshot, mut needs) = (host.store().snapshot(), Needs::default());
    for suffix in suffixes {
        for_each_item(host, suffix, |item| item.run().into_iter().for_each(|run| needs.add(&snapshot, run)))?;
    }
    for holder in suffixes.iter().chain(holders.iter().rev()) {
        if needs.lanes().any(|part| holder.touches(part)) {
            for_each_item(host, holder, |item| needs.strike(item))?;
        }
    }
    Ok(needs.lanes().cloned().collect())
}

/// `holders` are suffixes whose own causes are all here, oldest first.
pub(crate) fn survey(
    host: &dyn Host,
    suffixes: &[Arc<Verified>],
    mut holders: Vec<Arc<Verified>>,
) -> Result<Survey, Error> {
    let lanes = lacking(host, suffixes, &holders)?;
    let mut supported: Vec<_> =
        suffixes.iter().map(|suffix| !suffix.parts().any(|part| lanes.contains(part))).collect();
    holders
        .extend(suffixes.iter().zip(&supported).filter(|(_, is_supported)| **is_supported).map(|(it, _)| it.clone()));
    // A suffix may share a lane with one that lacks a cause there, and yet not build on it.
    let mut holders_tried = None;
    while suffixes.len() > 1 && holders_tried.replace(holders.len()) != Some(holders.len()) {
        for (suffix, is_supported) in suffixes.iter().zip(&mut supported).filter(|(_, is_supported)| !**is_supported) {
            *is_supported = lacking(host, std::slice::from_ref(suffix), &holders)?.is_empty();
            holders.extend(is_supported.then(|| suffix.clone()));
        }
    }
    let (mut pages, mut room) = (Vec::<Lanes>::new(), 0_usize);
    for part in lanes {
        let held = host.locator(&part).map_err(std::io::Error::other)?;
        if room == 0 {
            pages.push(Vec::new());
            room = PAGE_POSITIONS;
        }
        room = room.saturating_sub(held.len() + 32);
        pages.last_mut().expect("a page was just added").push((part, held));
    }
    Ok(Survey { supported, lacking: pages })
}
