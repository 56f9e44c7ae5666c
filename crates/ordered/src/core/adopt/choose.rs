//! Choosing the runs of the next adoption, among those whose missing packs are gone for good.

use super::stock::{Goods, Lane, Stock, key};
use crate::Plant;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::Orphans;
use twinlaw_history::{EntryId, Item, Outline, Pack, Position, Run, Tip, WriterId, vouch};
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Missing, Outcome, Verified};

/// One adoption takes no more bytes than these, after compression and before it, unless they cannot be adopted apart. All
/// that is left is surveyed again after each, so they must not be small.
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_RAW_BYTES: u64 = 128 << 20;

type Suffixes = [Arc<Verified>];

/// The items of the next adoption, which are none if there is nothing left to adopt. There is no answer while a suffix
/// is about to be admitted.
///
/// Loose runs go first, and what builds on them is then admitted under its own seal. A sealed suffix is adopted only
/// when that cannot be: it follows a gap, or a loose run has no proof but a later run in that suffix.
pub(super) fn choose(replica: &Plant, orphans: &Orphans) -> Result<Option<Goods>> {
    let Orphans { loose, after_gap, supported, in_pieces, with_pieces, .. } = orphans;
    let snapshot = replica.store().snapshot();
    let sealed = after_gap.iter().chain(supported).chain(in_pieces).chain(with_pieces);
    // Otherwise the search would begin again for each block that it found cold.
    replica.touch_lanes(&snapshot, BTreeSet::from_iter(sealed.clone().chain(loose).flat_map(|it| it.parts())))?;
    for suffix in sealed {
        if !matches!(snapshot.check(suffix)?, Outcome::Deferred(_)) {
            return Ok(None);
        }
    }
    let mut search = Search { replica, orphans, too_large: None };
    match search.run()? {
        Some(goods) => Ok(Some(goods)),
        None => search.too_large.map_or(Ok(Some(Goods::default())), Err),
    }
}

struct Search<'a> {
    replica: &'a Plant,
    orphans: &'a Orphans,
    /// A batch that is too large for one tick holds up no other.
    too_large: Option<Error>,
}

impl<'a> Search<'a> {
    fn run(&mut self) -> Result<Option<Goods>> {
        let Search { replica, orphans, .. } = *self;
        let Orphans { loose, sealed, after_gap, supported, in_pieces, with_pieces, .. } = orphans;
        for batch in self.batches(loose)? {
            if let Some(goods) = self.goods(admissible(replica, orphans, &batch, &[]).map(|(stock, _)| stock))? {
                return Ok(Some(goods));
            }
        }
        let whole_ids = BTreeSet::from_iter(after_gap.iter().chain(supported).map(|suffix| suffix.id()));
        let all_whole = Vec::from_iter(sealed.iter().filter(|suffix| whole_ids.contains(&suffix.id())).cloned());
        for suffixes in [after_gap, &all_whole] {
            if let Some(goods) = self.whole(suffixes, &[])? {
                return Ok(Some(goods));
            }
        }
        let batches = self.batches(in_pieces)?;
        for batch in &batches {
            let stock = admissible(replica, orphans, &beside(loose, batch), batch).map(|(stock, _)| stock);
            if let Some(goods) = self.goods(stock)? {
                return Ok(Some(goods));
            }
        }
        for batch in &batches {
            if let Some(goods) = self.whole(with_pieces, batch)? {
                return Ok(Some(goods));
            }
        }
        Ok(None)
    }

    /// None if the stock is empty, or too large.
    fn goods(&mut self, stock: Result<Stock<'_>>) -> Result<Option<Goods>> {
        match stock.and_then(|stock| (!stock.is_empty()).then(|| stock.into_goods()).transpose()) {
            Err(error) if error.kind() == Code::TooLarge => {
                self.too_large = Some(error);
                Ok(None)
            }
            goods => goods,
        }
    }

    /// No batch rests on a later one, and no knot is cut. Each chain stays in order.
    fn batches(&self, suffixes: &Suffixes) -> Result<Vec<Vec<Arc<Verified>>>> {
        let (knot, fleet) =
            (|suffix: &Arc<Verified>| self.orphans.knots[&suffix.id()], self.replica.identity().fleet());
        let (mut sorted, mut batches, mut batch_bytes) = (suffixes.to_vec(), Vec::<Vec<_>>::new(), (0, 0));
        sorted.sort_by_key(knot);
        for knot in sorted.chunk_by(|a, b| knot(a) == knot(b)) {
            let size_bytes = knot.iter().map(|it| it.size_bytes()).sum::<u64>();
            let raw_bytes = knot.iter().map(|it| it.spool().raw_bytes(fleet)).sum::<Result<u64, _>>()?;
            batch_bytes = (batch_bytes.0 + size_bytes, batch_bytes.1 + raw_bytes);
            match batches.last_mut().filter(|_| batch_bytes.0 <= BATCH_BYTES && batch_bytes.1 <= BATCH_RAW_BYTES) {
                Some(batch) => batch.extend_from_slice(knot),
                None => {
                    batches.push(knot.to_vec());
                    batch_bytes = (size_bytes, raw_bytes);
                }
            }
        }
        Ok(batches)
    }

    /// Some of `suffixes` that can be adopted whole, none of which follows one that cannot, with what can be read of `pieces`.
    fn whole(&mut self, suffixes: &Suffixes, pieces: &Suffixes) -> Result<Option<Goods>> {
        let (log, mut left_out) = (self.replica.store().snapshot(), BTreeSet::new());
        for (writer, tip) in self.orphans.sealed.iter().flat_map(seals) {
            left_out.extend((!log.holds_seal(writer, tip).known()?).then_some((writer, tip)));
        }
        for batch in self.batches(suffixes)? {
            let stock = self.whole_of(batch, pieces, &mut left_out);
            if let Some(goods) = self.goods(stock)? {
                return Ok(Some(goods));
            }
        }
        Ok(None)
    }

    /// The same for one batch. Those that it has are taken from `left_out`.
    fn whole_of(
        &self,
        mut batch: Vec<Arc<Verified>>,
        pieces: &Suffixes,
        left_out: &mut BTreeSet<(WriterId, Tip)>,
    ) -> Result<Stock<'a>> {
        // Nothing need be read of those that follow one which is left out.
        keep_unbroken(&mut batch, std::iter::repeat(true), left_out);
        while !batch.is_empty() {
            let sealed = [&batch, pieces].concat();
            let (stock, is_whole) =
                admissible(self.replica, self.orphans, &beside(&self.orphans.loose, &sealed), &sealed)?;
            let (count, kept) = (batch.len(), keep_unbroken(&mut batch, is_whole.into_iter(), left_out));
            if batch.len() == count {
                kept.iter().for_each(|seal| _ = left_out.remove(seal));
                return Ok(stock);
            }
        }
        Ok(Stock::new(self.replica))
    }
}

/// Keeps those that `may_stay`, and follow no seal that is left out. Returns their seals.
fn keep_unbroken(
    batch: &mut Vec<Arc<Verified>>,
    mut may_stay: impl Iterator<Item = bool>,
    left_out: &BTreeSet<(WriterId, Tip)>,
) -> BTreeSet<(WriterId, Tip)> {
    let mut kept = BTreeSet::new();
    batch.retain(|suffix| {
        let before = suffix.seals().first().and_then(|seal| Some((seal.writer, seal.previous?)));
        let stays =
            may_stay.next() == Some(true) && before.is_none_or(|it| kept.contains(&it) || !left_out.contains(&it));
        kept.extend(seals(suffix).filter(|_| stays));
        stays
    });
    kept
}

fn seals(suffix: &Arc<Verified>) -> impl Iterator<Item = (WriterId, Tip)> {
    suffix.seals().iter().map(|seal| (seal.writer, seal.tip))
}

/// The loose lanes that share a part with these suffixes.
fn beside(loose: &Suffixes, suffixes: &Suffixes) -> Vec<Arc<Verified>> {
    let parts: BTreeSet<_> = suffixes.iter().flat_map(|suffix| suffix.parts()).collect();
    loose.iter().filter(|lanes| lanes.parts().any(|part| parts.contains(part))).cloned().collect()
}

/// The runs of `loose` and `sealed` that the store would admit, and for each of `sealed` whether that is all of its
/// runs. A run of any other suffix that is held is left out, since its pack is not lost.
fn admissible<'a>(
    replica: &'a Plant,
    orphans: &Orphans,
    loose: &Suffixes,
    sealed: &Suffixes,
) -> Result<(Stock<'a>, Vec<bool>)> {
    let mut stock = Stock::new(replica);
    loose.iter().try_for_each(|lanes| stock.add_shelved(lanes).map(drop))?;
    for suffix in &orphans.sealed {
        if !suffix.parts().any(|part| stock.lanes.contains_key(part)) {
            continue;
        }
        for bytes in suffix.history_packs() {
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
    let is_whole = stock.find_intact(sealed.iter().map(|suffix| &**suffix).zip(runs))?;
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
                    has_causes &= plans.contains_key(plan) || snapshot.holds(&Missing::Plan(*plan)).known()?;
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
