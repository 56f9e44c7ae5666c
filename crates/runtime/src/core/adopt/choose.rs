//! Choosing the runs of the next adoption, among those whose missing packs are gone for good.

use super::stock::{Goods, Lane, Stock, key};
use crate::{Replica, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_exchange::Orphans;
use twinlaw_history::{EntryId, Item, Outline, Pack, Position, Run, Tip, WriterId, vouch};
use twinlaw_store::{Missing, Outcome, Verified};

/// One adoption takes no further suffixes once they have this many bytes.
const BATCH_BYTES: u64 = 8 << 20;

type Suffixes = [Arc<Verified>];

/// The items of the next adoption, which are none if there is nothing left to adopt. There is no answer while a suffix
/// is about to be admitted.
///
/// Loose runs go first, and what builds on them is then admitted under its own seal. A sealed suffix is adopted only
/// when that cannot be: it follows a gap, or a loose run has no proof but a later run in that suffix.
pub(super) fn choose(replica: &Replica, orphans: &Orphans) -> Result<Option<Goods>> {
    let Orphans { loose, after_gap, supported, in_pieces, with_pieces, .. } = orphans;
    let snapshot = replica.store().snapshot();
    for suffix in after_gap.iter().chain(supported).chain(in_pieces).chain(with_pieces) {
        if !matches!(snapshot.check(suffix)?, Outcome::Deferred(_)) {
            return Ok(None);
        }
    }
    for batch in batches(loose) {
        let (stock, _) = admissible(replica, orphans, batch, &[])?;
        if !stock.is_empty() {
            return stock.into_goods().map(Some);
        }
    }
    let is_whole = |suffix: &&Arc<Verified>| after_gap.iter().chain(supported).any(|it| Arc::ptr_eq(it, suffix));
    let all_whole: Vec<_> = orphans.sealed.iter().filter(is_whole).cloned().collect();
    for suffixes in [after_gap, &all_whole] {
        if let Some(stock) = whole(replica, orphans, suffixes, &[])? {
            return stock.into_goods().map(Some);
        }
    }
    for batch in batches(in_pieces) {
        let (stock, _) = admissible(replica, orphans, &beside(loose, batch), batch)?;
        if !stock.is_empty() {
            return stock.into_goods().map(Some);
        }
    }
    for batch in batches(in_pieces) {
        if let Some(stock) = whole(replica, orphans, with_pieces, batch)? {
            return stock.into_goods().map(Some);
        }
    }
    Ok(Some(Goods::default()))
}

fn batches(mut suffixes: &Suffixes) -> impl Iterator<Item = &Suffixes> {
    std::iter::from_fn(move || {
        let mut size_bytes = 0;
        let has_room = |suffix: &&Arc<Verified>| {
            size_bytes += suffix.size_bytes();
            size_bytes - suffix.size_bytes() < BATCH_BYTES
        };
        suffixes.split_off(..suffixes.iter().take_while(has_room).count()).filter(|batch| !batch.is_empty())
    })
}

/// The loose lanes that share a part with these suffixes.
fn beside(loose: &Suffixes, suffixes: &Suffixes) -> Vec<Arc<Verified>> {
    let parts: BTreeSet<_> = suffixes.iter().flat_map(|suffix| suffix.parts()).collect();
    loose.iter().filter(|lanes| lanes.parts().any(|part| parts.contains(part))).cloned().collect()
}

/// Some of `suffixes` that can be adopted whole, none of which follows one that cannot, with what can be read of `pieces`.
fn whole<'a>(
    replica: &'a Replica,
    orphans: &Orphans,
    suffixes: &Suffixes,
    pieces: &Suffixes,
) -> Result<Option<Stock<'a>>> {
    let ends = |suffix: &Arc<Verified>| Vec::from_iter(suffix.seals().iter().map(|seal| (seal.writer, seal.tip)));
    let mut left_out: BTreeSet<(WriterId, Tip)> = orphans.sealed.iter().flat_map(ends).collect();
    for batch in batches(suffixes) {
        let mut batch = batch.to_vec();
        batch.iter().flat_map(ends).for_each(|end| _ = left_out.remove(&end));
        while !batch.is_empty() {
            let sealed = [&batch, pieces].concat();
            let (stock, is_whole) = admissible(replica, orphans, &beside(&orphans.loose, &sealed), &sealed)?;
            let (count, mut is_whole) = (batch.len(), is_whole.into_iter());
            batch.retain(|suffix| {
                let mut before = suffix.seals().iter().filter_map(|seal| Some((seal.writer, seal.previous?)));
                let stays = is_whole.next() == Some(true) && !before.any(|end| left_out.contains(&end));
                left_out.extend(ends(suffix).into_iter().filter(|_| !stays));
                stays
            });
            if batch.len() == count {
                return Ok(Some(stock).filter(|stock| !stock.is_empty()));
            }
        }
    }
    Ok(None)
}

/// The runs of `loose` and `sealed` that the store would admit, and for each of `sealed` whether that is all of its
/// runs. A run of any other suffix that is held is left out, since its pack is not lost.
fn admissible<'a>(
    replica: &'a Replica,
    orphans: &Orphans,
    loose: &Suffixes,
    sealed: &Suffixes,
) -> Result<(Stock<'a>, Vec<bool>)> {
    let mut stock = Stock::new(replica);
    loose.iter().try_for_each(|lanes| stock.add_shelved(lanes).map(drop))?;
    for suffix in &orphans.sealed {
        let shares_lanes = suffix.parts().any(|part| stock.lanes.contains_key(part));
        for bytes in suffix.spool().packs().filter(|_| shares_lanes) {
            for run in Pack::parse(bytes?, stock.snapshot.fleet())?.items()?.iter().filter_map(Item::run) {
                // A loose run may be only the start of it, which its writer sealed in another life.
                let is_in_run = |(_, last): &(_, Position), _: &mut _| run.count_through(*last).is_some();
                let twins =
                    (run.first_height(), Position { height: run.first_height(), id: EntryId([0; 32]) })..=key(run);
                stock
                    .lanes
                    .get_mut(run.part())
                    .into_iter()
                    .for_each(|lane| lane.extract_if(twins.clone(), is_in_run).for_each(drop));
            }
        }
    }
    let runs = sealed.iter().map(|suffix| stock.add_shelved(suffix)).collect::<Result<Vec<_>>>()?;
    keep_admissible(&mut stock)?;
    let cited: BTreeSet<_> =
        stock.lanes.values().flat_map(Lane::values).flat_map(|(run, _)| &run.summary().plans).collect();
    stock.plans.retain(|id, _| cited.contains(id));
    let is_stocked = |run: &Run| stock.lanes.get(run.part()).is_some_and(|lane| lane.contains_key(&key(run)));
    let is_whole: Vec<_> = runs.iter().map(|runs| runs.iter().all(is_stocked)).collect();
    let mut intact_ends = BTreeSet::new();
    for ((suffix, runs), _) in sealed.iter().zip(runs).zip(&is_whole).filter(|(_, is_whole)| **is_whole) {
        // A file can have several chains, of which only some follow a gap.
        let mut has_gap = BTreeMap::<_, bool>::new();
        for seal in suffix.seals() {
            let follows_gap = match seal.previous.filter(|tip| !intact_ends.contains(&(seal.writer, *tip))) {
                Some(tip) => !stock.snapshot.holds_seal(seal.writer, tip)?,
                None => false,
            };
            intact_ends.extend((!follows_gap).then_some((seal.writer, seal.tip)));
            *has_gap.entry(seal.writer).or_default() |= follows_gap;
        }
        let intact = runs.iter().filter(|run| has_gap.get(&run.writer()) == Some(&false));
        stock.intact.extend(intact.map(|run| run.last().id));
    }
    Ok((stock, is_whole))
}

/// The entries of a run that another may build on: any patch, but of an order only the receipt.
fn ends(run: &Run) -> Vec<Position> {
    match run.summary().key {
        Some(_) => vec![run.last()],
        None => run.entries().map(|(position, _)| position).collect(),
    }
}

/// Leaves out each run that the store would defer or refuse, so that one bad run cannot hold up all adoptions.
fn keep_admissible(stock: &mut Stock<'_>) -> Result<()> {
    let Stock { snapshot, lanes, plans, .. } = stock;
    for (part, lane) in lanes {
        let is_logged = |parent: Position| -> Result<bool> {
            let Some(place) = snapshot.find(part, parent)? else { return Ok(false) };
            let is_end = |runs: Vec<Run>| runs.iter().any(|run| ends(run).contains(&parent));
            Ok(place.last_height == parent.height || is_end(snapshot.load(part, &[place])?))
        };
        // A run that is left out may have vouched for an earlier one.
        loop {
            let (mut brought, mut left_out) = (BTreeSet::new(), unvouched(lane));
            for (key, (run, _)) in lane.iter() {
                let mut has_causes = true;
                for parent in run.parents() {
                    has_causes &= brought.contains(parent) || is_logged(*parent)?;
                }
                for plan in &run.summary().plans {
                    has_causes &= plans.contains_key(plan) || snapshot.holds(&Missing::Plan(*plan))?;
                }
                match has_causes && !left_out.contains(&key.1) {
                    true => brought.extend(ends(run)),
                    false => _ = left_out.insert(key.1),
                }
            }
            if left_out.is_empty() {
                break;
            }
            lane.retain(|(_, last), _| !left_out.contains(last));
        }
    }
    Ok(())
}

/// The last entries of the runs that have no proof, and no later run in the lane to vouch for them.
fn unvouched(lane: &Lane) -> BTreeSet<Position> {
    let runs: Vec<_> = lane.values().collect();
    let outlines: Vec<_> = runs.iter().map(|(run, _)| Outline::from(run)).collect();
    let mut found = BTreeSet::new();
    let Ok(()) = vouch(&outlines, |index, vouched| {
        let (run, proof) = runs[index];
        found.extend((!vouched && proof.is_none()).then(|| run.last()));
        Ok::<_, std::convert::Infallible>(proof.is_some())
    });
    found
}
