//! Look-ups below the floor. With no floor, each finds nothing at once. None waits: each may give [`Error::Cold`].

use super::Floor;
use crate::{Error, LogPosition, Result, RunPlace, Snapshot, Store, Witnessed};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use twinlaw_archive::{
    Blocks, BookRun, ColdBlock, Heads, ItemAt, ListedRun, MaybeCold, OpenRow, PackAt, StoredFrame, Term, gather,
};
use twinlaw_history::{
    EntryId, Height, Item, KeyId, Pack, PhotoId, PlanId, Position, Proof, Refusal, Run, Seal, SealNumber, Tip, WriterId,
};

/// Heights that are further apart than this are looked up apart, so that the pages between them are not fetched.
const NEAR_HEIGHTS: u64 = 1024;

pub(crate) fn place_of(old: &BookRun) -> RunPlace {
    let (position, item) = (old.at.pack.into(), old.at.item);
    RunPlace { position, item, last_height: old.run.last().height, entries: old.run.count() }
}

pub(crate) fn listed_place(old: &ListedRun) -> RunPlace {
    RunPlace { position: old.at.pack.into(), item: old.at.item, last_height: old.last_height, entries: old.entries }
}

/// An item of a dropped pack.
pub(crate) struct OldItem {
    pub item: Item,
    pub proof: Option<Proof>,
    seal: Option<Seal>,
}

impl Store {
    /// What is at hand of the archive.
    pub fn blocks(&self) -> Arc<Blocks> {
        self.snapshot().shared.blocks.clone()
    }
}

impl Snapshot {
    pub fn blocks(&self) -> &Arc<Blocks> {
        &self.shared.blocks
    }

    /// None also during a replay.
    pub(super) fn below(&self) -> Option<&Floor> {
        self.floor.as_deref().filter(|_| !self.is_replaying)
    }

    fn floor_over(&self, at: PackAt) -> Result<&Floor> {
        self.below().ok_or(Error::BelowFloor(at.into()))
    }

    /// The last seal below the floor on a branch.
    pub(crate) fn dropped_tip(&self, writer: WriterId, branch: usize) -> Option<Tip> {
        let Some(floor) = &self.floor else { return self.stump_tip(writer, branch) };
        Some(floor.dropped(writer)?.branches.get(branch)?.tip)
    }

    /// Whether a seal that the archive has is below the floor, and so not in the log.
    fn is_dropped(&self, (writer, number): (WriterId, SealNumber), tip: impl FnOnce() -> Tip) -> Result<bool> {
        Ok(match self.chain(writer).map_or(0, |chain| chain.branches.len()) {
            1 => self.dropped_tip(writer, 0).is_some_and(|last| number <= last.number),
            _ => self.seal_row(writer, tip())?.is_none(),
        })
    }

    /// The branch here of the seal with this number on one of the archive's.
    fn own_branch(&self, floor: &Floor, writer: WriterId, archived: usize, number: SealNumber) -> usize {
        self.chain(writer).map_or(0, |chain| chain.ancestor_branch(floor.home(writer, archived), number))
    }

    /// The other way round. None if the archive lacks that seal.
    pub(super) fn archived_branch(
        &self,
        floor: &Floor,
        writer: WriterId,
        own: usize,
        number: SealNumber,
    ) -> Option<usize> {
        floor.eras.chain(writer)?.branches.iter().enumerate().position(|(index, branch)| {
            (branch.first..=branch.tip.number).contains(&number) && self.own_branch(floor, writer, index, number) == own
        })
    }

    /// The branch and the place of a seal that the log does not have, if it was dropped.
    pub(crate) fn old_seal(&self, writer: WriterId, tip: Tip) -> Result<Option<(usize, LogPosition)>> {
        let reaches = |floor: &&Floor| {
            floor.dropped(writer).is_some_and(|chain| chain.branches.iter().any(|it| it.tip.number >= tip.number))
        };
        let Some(floor) = self.below().filter(reaches) else { return Ok(None) };
        let found = floor.eras.find_seal(writer, tip)?;
        Ok(found.map(|(branch, at)| (self.own_branch(floor, writer, branch, tip.number), at.into())))
    }

    /// As [`Snapshot::old_seal`], but never cold for the last seal below the floor, which many peers and packs name.
    pub(crate) fn old_branch(&self, writer: WriterId, tip: Tip) -> Result<Option<usize>> {
        match self.dropped_tips(writer).iter().position(|dropped| *dropped == tip) {
            None => Ok(self.old_seal(writer, tip)?.map(|(branch, _)| branch)),
            branch => Ok(branch),
        }
    }

    /// The seal with this number on a branch, unless it is above the floor.
    pub(crate) fn old_seal_on(
        &self,
        writer: WriterId,
        branch: usize,
        number: SealNumber,
    ) -> Result<Option<(Tip, LogPosition)>> {
        let is_dropped = self.dropped_tip(writer, branch).is_some_and(|last| number <= last.number);
        let Some(floor) = self.below().filter(|_| is_dropped) else { return Ok(None) };
        let archived = self.archived_branch(floor, writer, branch, number).expect("the era has all that was dropped");
        let (tip, at) = floor.eras.seal(writer, archived, number)?;
        Ok(Some((tip, at.into())))
    }

    /// Where the archive has the seal with this number on a branch, even if the log has it too.
    pub(crate) fn archived_position(
        &self,
        writer: WriterId,
        branch: usize,
        number: u64,
    ) -> Result<Option<LogPosition>> {
        let (Some(floor), number) = (self.below(), SealNumber(number)) else { return Ok(None) };
        let seal = self.archived_branch(floor, writer, branch, number).map(|it| floor.eras.seal(writer, it, number));
        Ok(seal.transpose()?.map(|(_, at)| at.into()))
    }

    pub(crate) fn old_pack(&self, at: PackAt) -> Result<bytes::Bytes> {
        Ok(self.floor_over(at)?.eras.pack(at)?)
    }

    pub(crate) fn old_item(&self, at: ItemAt) -> Result<OldItem> {
        let pack = Pack::parse(self.old_pack(at.pack)?, self.fleet())?;
        let frame = pack.frame(pack.head().frame_of(at.item).ok_or(Error::BelowFloor(at.pack.into()))?)?;
        let (item, proof) = (frame.item(at.item).map_err(Refusal::from)?, pack.head().proof(&frame, at.item));
        Ok(OldItem { item, proof, seal: pack.seal().cloned() })
    }

    /// Those of these items whose sealed packs are not in the log.
    fn dropped_items(&self, places: Vec<ItemAt>) -> Result<Vec<(ItemAt, OldItem)>> {
        let read = |at| -> Result<_> {
            let old = self.old_item(at)?;
            let is_dropped = old
                .seal
                .as_ref()
                .map_or(Ok(false), |seal| self.is_dropped((seal.writer, seal.number), || seal.tip()))?;
            Ok(is_dropped.then_some((at, old)))
        };
        Ok(gather(places.into_iter().map(read))?.into_iter().flatten().collect())
    }

    pub(crate) fn old_plan(&self, id: PlanId) -> Result<Option<ItemAt>> {
        self.below().map_or(Ok(None), |floor| Ok(floor.eras.plan(id)?))
    }

    pub(crate) fn old_photo(&self, id: PhotoId) -> Result<Option<ItemAt>> {
        self.below().map_or(Ok(None), |floor| Ok(floor.eras.photo(id)?))
    }

    pub(crate) fn old_adoptions(&self, writer: WriterId) -> Result<Vec<Item>> {
        let Some(floor) = self.below() else { return Ok(Vec::new()) };
        Ok(self.dropped_items(floor.eras.adoptions(writer)?)?.into_iter().map(|(_, old)| old.item).collect())
    }

    /// The first `limit`, or all there are.
    pub(crate) fn old_witnesses(&self, writer: WriterId, from: SealNumber, limit: usize) -> Result<Vec<Witnessed>> {
        let (Some(floor), mut found) = (self.below(), Vec::new()) else { return Ok(Vec::new()) };
        for era in floor.eras.witnessing_eras(writer, from)? {
            let mut places = floor.eras.witnesses(era, writer, from)?;
            while found.len() < limit && !places.is_empty() {
                for (at, old) in self.dropped_items(places.drain(..places.len().min(limit - found.len())).collect())? {
                    if let (Item::Witness(witness), Some(seal)) = (old.item, old.seal) {
                        found.push(Witnessed { witness, seal, position: at.pack.into(), item: at.item });
                    }
                }
            }
            if found.len() == limit {
                break;
            }
        }
        Ok(found)
    }

    /// The eras in which one of these lanes has a dropped order under this key.
    pub(crate) fn eras_of_order<'a>(&self, key: KeyId, parts: impl Iterator<Item = &'a str>) -> Result<BTreeSet<u32>> {
        let mut eras = BTreeSet::new();
        let mut note = |old: &BookRun| eras.extend((old.run.summary().key == Some(key)).then_some(old.at.pack.era));
        if let Some(floor) = self.below() {
            // A new key is ruled out for the latest eras, and most lanes are in no others.
            let last = self.shared.blocks.order_keys.last_era_that_may_have(key, floor.eras.manifest().era());
            gather(parts.map(|part| match floor.eras.may_have_by(part, last)? {
                true => self.visit_old_lane(part, &mut note),
                false => Ok(()),
            }))?;
        }
        Ok(eras)
    }

    /// Those of the [latest eras](twinlaw_archive::OrderKeys) that may have an order under this key. It is never cold.
    pub(crate) fn eras_with_key(&self, key: KeyId) -> Vec<u32> {
        let Some(floor) = self.below() else { return Vec::new() };
        let mut eras = self.shared.blocks.order_keys.eras_with(key);
        eras.retain(|era| *era <= floor.eras.manifest().era());
        eras
    }

    /// The dropped runs under this key, if one of them is in one of these lanes or of the latest eras.
    pub fn dropped_orders(&self, key: KeyId, parts: impl Iterator<Item = String>) -> Result<Vec<Run>> {
        Ok(self.old_orders(key, parts, &self.eras_with_key(key))?.into_iter().map(|(run, _)| run).collect())
    }

    /// The dropped runs under this key in all lanes, if one of them is in one of these lanes or eras.
    pub(crate) fn old_orders(
        &self,
        key: KeyId,
        parts: impl Iterator<Item = String>,
        likely_eras: &[u32],
    ) -> Result<Vec<(Run, Option<Proof>)>> {
        let Some(floor) = self.below() else { return Ok(Vec::new()) };
        let mut parts = BTreeSet::from_iter(parts);
        loop {
            let mut eras = self.eras_of_order(key, parts.iter().map(String::as_str))?;
            eras.extend(likely_eras);
            let items =
                self.dropped_items(gather(eras.into_iter().map(|era| floor.eras.orders(era, key)))?.concat())?;
            let runs = items.into_iter().filter_map(|(_, old)| Some((old.item.into_run()?, old.proof)));
            let runs = Vec::from_iter(runs.filter(|(run, _)| run.summary().key == Some(key)));
            // Another era may have an adoption of just one of the order's other lanes.
            if runs.iter().filter(|(run, _)| parts.insert(run.part().to_owned())).count() == 0 {
                return Ok(runs);
            }
        }
    }

    /// As [`Eras::parts`](twinlaw_archive::Eras::parts). Some of them may have no run that is not in the log too.
    pub fn old_parts(&self, terms: &[Term], from: &str, after: u32, limit: usize) -> Result<BTreeSet<String>> {
        self.below().map_or(Ok(BTreeSet::new()), |floor| Ok(floor.eras.parts(terms, from, after, limit)?))
    }

    /// False if the archive has no run of this part.
    pub fn may_be_old(&self, part: &str) -> Result<bool> {
        self.below().map_or(Ok(false), |floor| Ok(floor.eras.may_have(part)?))
    }

    /// As [`Eras::may_have_strikes`](twinlaw_archive::Eras::may_have_strikes).
    pub fn may_have_old_strikes(&self, parts: &[String]) -> Result<Vec<bool>> {
        self.below().map_or(Ok(vec![false; parts.len()]), |floor| Ok(floor.eras.may_have_strikes(parts)?))
    }

    /// The pages that a read of this lane needs, each with the plans that it cites there.
    pub fn old_pages(&self, part: &str) -> Result<Vec<(ColdBlock, Vec<PlanId>)>> {
        self.below().map_or(Ok(Vec::new()), |floor| Ok(floor.eras.pages(part)?))
    }

    /// A position in the log after all sealed packs that the floor's era has too.
    pub fn end_of_era(&self) -> Result<LogPosition> {
        let mut last = self.floor_position();
        for (writer, chain) in self.floor.iter().flat_map(|floor| &floor.eras.manifest().standing().chains) {
            for tip in chain.tips() {
                last = self.seal_row(*writer, tip)?.map_or(last, |row| last.max(row.position()));
            }
        }
        Ok(self.packs_between(last..self.position()).nth(1).transpose()?.map_or(self.position(), |(next, _)| next))
    }

    pub fn visit_dropped(&self, part: &str, mut visit: impl FnMut(&Run)) -> Result<()> {
        self.visit_old_lane(part, |old| visit(&old.run))
    }

    /// Some ends of a lane in the archive, with the highest. None if it has no run there.
    pub(crate) fn old_heads(&self, part: &str) -> Result<Option<Heads>> {
        self.below().map_or(Ok(None), |floor| Ok(floor.eras.heads(part)?))
    }

    /// Gives `visit` a lane's dropped runs in order, as far as they have an entry at one of these heights. It loads none.
    pub(crate) fn list_old(
        &self,
        part: &str,
        heights: RangeInclusive<Height>,
        mut visit: impl FnMut(&ListedRun) -> Result<()>,
    ) -> Result<()> {
        let Some(floor) = self.below() else { return Ok(()) };
        let (lowest, highest) = (heights.start().0, heights.end().0);
        if lowest > 0 && self.dropped_ends_of(part, lowest).rules_out(lowest, highest) {
            return Ok(());
        }
        let listing = floor.eras.list(part, heights)?;
        let visits = listing.runs().map(|old| {
            let (writer, tip) = old.holder;
            if self.is_dropped((writer, tip.number), || tip)? { visit(old) } else { Ok(()) }
        });
        gather(visits).map(drop)
    }

    pub(crate) fn old_last_id(&self, part: &str, listed: &ListedRun) -> Result<EntryId> {
        Ok(self.floor_over(listed.at.pack)?.eras.last_id(part, listed)?)
    }

    /// As [`Snapshot::list_old`], with each run loaded. After an error it has visited none.
    fn visit_old(&self, part: &str, heights: RangeInclusive<Height>, visit: impl FnMut(&BookRun)) -> Result<()> {
        let (Some(floor), mut places) = (self.below(), Vec::new()) else { return Ok(()) };
        self.list_old(part, heights, |old| {
            places.push(old.at);
            Ok(())
        })?;
        floor.eras.load(part, places)?.iter().for_each(visit);
        Ok(())
    }

    pub(crate) fn visit_old_lane(&self, part: &str, visit: impl FnMut(&BookRun)) -> Result<()> {
        self.visit_old(part, Height(0)..=Height(u64::MAX), visit)
    }

    /// The same for some ascending heights. It may visit a run twice.
    pub(crate) fn visit_old_at(
        &self,
        part: &str,
        heights: impl Iterator<Item = Height>,
        mut visit: impl FnMut(&BookRun),
    ) -> Result<()> {
        if self.below().is_some() {
            let heights = Vec::from_iter(heights);
            let clusters = heights.chunk_by(|a, b| b.0 - a.0 <= NEAR_HEIGHTS);
            gather(clusters.map(|near| self.visit_old(part, near[0]..=near[near.len() - 1], &mut visit)))?;
        }
        Ok(())
    }

    /// Those of these entries that end a dropped run. It may add some that end a run in the log.
    pub(crate) fn old_ends(
        &self,
        part: &str,
        heads: &Heads,
        sought: impl Iterator<Item = Position>,
    ) -> Result<BTreeSet<Position>> {
        let in_reach = sought.filter(|entry| entry.height <= heads.top());
        let (mut found, doubtful): (BTreeSet<_>, BTreeSet<_>) = in_reach.partition(|it| heads.ends().contains(it));
        let note = |old: &BookRun| found.extend(doubtful.get(&old.run.last()));
        self.visit_old_at(part, doubtful.iter().map(|entry| entry.height), note)?;
        Ok(found)
    }

    /// The row of this part's lane that can have a dropped run. `last` is the row that was read last, and becomes that one.
    pub(crate) fn old_row<'a>(
        &self,
        part: &str,
        at: ItemAt,
        last: &'a mut Option<OpenRow>,
    ) -> Result<Option<&'a OpenRow>> {
        if last.as_ref().is_none_or(|row| row.listed(at).is_none()) {
            *last = match self.floor_over(at.pack)?.eras.open_row(part, at).map_err(Error::from) {
                // A listing can outlast its blocks, which would otherwise be fetched one by one.
                Err(Error::Cold(cold)) => {
                    return Err(Error::Cold(
                        cold.and(self.touch_lanes([part]).err().and_then(|it| it.into_cold().ok())),
                    ));
                }
                opened => opened?,
            };
        }
        Ok(last.as_ref())
    }

    pub(crate) fn old_frame(&self, part: &str, at: ItemAt) -> Result<Option<StoredFrame>> {
        Ok(self.floor_over(at.pack)?.eras.stored_frame(part, at)?)
    }
}
