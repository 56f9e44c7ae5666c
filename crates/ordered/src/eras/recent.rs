//! Keeping the old history of recent parts in the cache on disk, so that work on them never waits for the archive.
//!
//! A part is *recent* while it has a run in the log. After a start and before each rise of the floor, the plant works out
//! anew which blocks those parts need. In between, it adds the parts that come back.
//!
//! A busy fleet has far more such parts than a cache can hold, and most are never read at this plant. The cache is then *crowded*.
//! It keeps no part's pages for a while, and so has room for what this plant does read. Drops that come too fast for the work do the same.
//! Either way, the rest of the room is for the rows that say where each lane is.

use crate::Plant;
use foldhash::{HashMap, HashSet};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use twinlaw_archive::{Archive, ColdBlock, gather, listing};
use twinlaw_history::{Hash, Pack, PlanId};
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot};

/// A start looks for parts that have come back only in this much of the log's end.
const SKIMMED_BYTES_MAX: u64 = 256 << 20;
/// A cache is crowded by more recent parts than one for each so many of its bytes. That bounds the work and the memory of one rise.
const CACHE_BYTES_PER_PART: u64 = 8 << 10;
const PARTS_MAX: RangeInclusive<u64> = 32_768..=200_000;
/// Over time a plant looks up no more parts than one in this long, which takes about a twentieth of a core.
const MS_PER_PART: u64 = 1;
/// It is crowded too if fewer than one in so many fit.
const FITTING_ONE_IN: usize = 8;
const PLANS_MAX: usize = 4_096;
const BATCH_PARTS: usize = 1_024;
/// What the cache spends on listing a block.
const ROW_BYTES: u64 = 36;

/// The recent parts that are known to be in the archive too.
#[derive(Default)]
pub(crate) struct Recent {
    /// Each with the position of its last run.
    parts: HashMap<String, LogPosition>,
    /// A part joins when an era takes its first run, or when it comes back. The log has been searched this far for each.
    archived_through: LogPosition,
    logged_through: LogPosition,
    /// The cache counts as crowded until then.
    crowded_until_ms: Option<u64>,
    /// When the parts that have been looked up are paid for, at [`MS_PER_PART`].
    paid_ms: u64,
    /// The time of the present call, and the most parts that it may find recent.
    now_ms: u64,
    parts_max: usize,
    /// None if it must be worked out anew.
    kept: Option<Kept>,
}

impl Recent {
    /// Begins a call. Work may run ahead of its pay by twice the most that one call may do.
    fn begin(&mut self, now_ms: u64, cache_bytes: u64) {
        let parts_max = (cache_bytes / CACHE_BYTES_PER_PART).clamp(*PARTS_MAX.start(), *PARTS_MAX.end());
        (self.now_ms, self.paid_ms, self.parts_max) = (now_ms, self.paid_ms.max(now_ms), parts_max as usize);
        if self.crowded_until_ms.take_if(|until_ms| now_ms >= *until_ms).is_some() {
            self.kept = None;
        }
    }

    /// Counts the work of looking up all its parts, and gives up if that cannot be paid for.
    fn pay(&mut self) {
        let paid_ms = self.paid_ms + self.parts.len() as u64 * MS_PER_PART;
        match paid_ms > self.now_ms + 2 * self.parts_max as u64 * MS_PER_PART {
            true => self.give_up(),
            false => self.paid_ms = paid_ms,
        }
    }

    fn give_up(&mut self) {
        tracing::debug!("the cache is crowded, and keeps no recent parts for a while");
        self.crowded_until_ms = Some(self.paid_ms + self.parts_max as u64 * MS_PER_PART);
        (self.parts, self.archived_through, self.logged_through) = Default::default();
    }

    fn is_crowded(&self) -> bool {
        self.crowded_until_ms.is_some()
    }
}

/// What the cache keeps for one floor.
struct Kept {
    floor: LogPosition,
    blocks: HashSet<Hash>,
    plans: BTreeSet<PlanId>,
    room_bytes: u64,
    /// Those of the blocks that the cache has yet to be told of.
    new: Vec<ColdBlock>,
}

impl Kept {
    /// Takes all of these blocks, or none if they do not fit.
    fn take(&mut self, mut blocks: Vec<ColdBlock>) -> bool {
        blocks.retain(|block| !self.blocks.contains(&block.hash()));
        blocks.sort_unstable();
        blocks.dedup();
        let size_bytes = blocks.iter().map(|block| block.size_bytes() as u64 + ROW_BYTES).sum();
        let Some(left_bytes) = self.room_bytes.checked_sub(size_bytes) else { return false };
        self.room_bytes = left_bytes;
        self.blocks.extend(blocks.iter().map(ColdBlock::hash));
        self.new.append(&mut blocks);
        true
    }
}

impl Plant {
    /// `next` is the store as it is, or as it will be after a rise. It waits for the archive.
    pub(crate) fn keep_recent(&self, archive: &Archive, next: &Snapshot, now_ms: u64) -> Result<()> {
        let (recent, floor) = (&mut *self.state().recent.lock(), next.floor_position());
        let eighth_bytes = self.options.store.archive_disk_bytes / 8;
        if eighth_bytes == 0 || next.floor().is_none() {
            return Ok(());
        }
        recent.begin(now_ms, self.options.store.archive_disk_bytes);
        let mut kept =
            match recent.kept.take().filter(|kept| kept.floor == floor && kept.room_bytes >= eighth_bytes / 2) {
                Some(mut kept) => {
                    let returned = self.note_old_parts(recent, next, recent.logged_through..next.position())?;
                    recent.logged_through = if recent.is_crowded() { LogPosition(0) } else { next.position() };
                    self.take_parts(next, &mut kept, &returned)?;
                    kept
                }
                None => {
                    let mut kept = self.choose_anew(recent, next, 5 * eighth_bytes)?;
                    let parts_blocks = kept.new.len();
                    // These only save time, so one that is lost must not stop all drops.
                    let listed = self.listing(&[kept.room_bytes], |room_bytes| next.list_old_lane_rows(*room_bytes));
                    let rows = listed.into_iter().flatten().flat_map(|((), used)| used);
                    rows.for_each(|block| _ = kept.take(vec![block]));
                    next.blocks().keep_only(&kept.new);
                    let _ = next.blocks().keep(&kept.new.split_off(parts_blocks), archive);
                    Kept { room_bytes: kept.room_bytes + eighth_bytes, ..kept }
                }
            };
        next.blocks().keep(&std::mem::take(&mut kept.new), archive)?;
        recent.kept = Some(kept);
        Ok(())
    }

    fn choose_anew(&self, recent: &mut Recent, next: &Snapshot, room_bytes: u64) -> Result<Kept> {
        let parts = self.recent_parts(recent, next)?;
        let (mut kept, mut left_out) = self.choose(next, &parts, room_bytes)?;
        if !left_out.is_empty() {
            (kept, left_out) = self.choose(next, &self.by_worth(next, recent, &parts)?, room_bytes)?;
            tracing::debug!(recent = parts.len(), left_out = left_out.len(), "the cache lacks room");
        }
        // They are forgotten until their next run.
        left_out.iter().for_each(|part| _ = recent.parts.remove(part));
        if left_out.len() > BATCH_PARTS && recent.parts.len() * FITTING_ONE_IN < parts.len() {
            recent.give_up();
        }
        Ok(kept)
    }

    /// For each of some things, what `read` gives and the blocks that it uses.
    fn listing<I, T>(
        &self,
        things: &[I],
        read: impl Fn(&I) -> twinlaw_store::Result<T>,
    ) -> Result<Vec<(T, Vec<ColdBlock>)>> {
        let listed = |thing| {
            let (found, used) = listing(|| read(thing));
            Ok((found?, used))
        };
        self.fetching(|| gather(things.iter().map(listed)))
    }

    /// What the work on any part may need.
    fn take_shared(&self, next: &Snapshot, kept: &mut Kept) -> Result<()> {
        let touches: [fn(&Snapshot) -> _; 4] = [
            Snapshot::touch_for_ticks,
            |it| it.touch_lanes([twinlaw_laws::RECALLS]),
            Snapshot::touch_plans,
            Snapshot::touch_adoptions,
        ];
        self.listing(&touches, |touch| touch(next))?.into_iter().for_each(|((), used)| _ = kept.take(used));
        self.take_plans(next, kept, self.cached_plans())
    }

    /// They are read past their own cache, which a restart empties.
    fn take_plans(&self, next: &Snapshot, kept: &mut Kept, plans: BTreeSet<PlanId>) -> Result<()> {
        let new = Vec::from_iter(plans.into_iter().filter(|it| kept.plans.len() < PLANS_MAX && kept.plans.insert(*it)));
        self.listing(&new, |plan| next.plan(*plan).map(drop))?.into_iter().for_each(|((), used)| _ = kept.take(used));
        Ok(())
    }

    /// What to keep for these parts in their order, and those of them that do not fit.
    fn choose(&self, next: &Snapshot, parts: &[String], room_bytes: u64) -> Result<(Kept, Vec<String>)> {
        let (blocks, plans, new) = Default::default();
        let mut kept = Kept { floor: next.floor_position(), blocks, plans, room_bytes, new };
        self.take_shared(next, &mut kept)?;
        self.take_parts(next, &mut kept, parts).map(|left_out| (kept, left_out))
    }

    /// Ascending by a part's age times its share of its pages. A page has other parts too, so by age alone, one list of scattered
    /// parts would take the room of many whole lots.
    fn by_worth(&self, next: &Snapshot, recent: &Recent, parts: &[String]) -> Result<Vec<String>> {
        let mut ranked = Vec::new();
        for parts in parts.chunks(BATCH_PARTS) {
            let lanes = self.fetching(|| Ok(gather(parts.iter().map(|part| next.old_pages(part)))?))?;
            let mut sharers = HashMap::<_, u64>::default();
            lanes.iter().flatten().for_each(|(page, _)| *sharers.entry(page.hash()).or_default() += 1);
            for (part, pages) in parts.iter().zip(&lanes) {
                let share_bytes: u64 = pages.iter().map(|(it, _)| it.size_bytes() as u64 / sharers[&it.hash()]).sum();
                ranked.push((share_bytes.saturating_mul(next.position().0 - recent.parts[part].0), part));
            }
        }
        ranked.sort_unstable();
        Ok(ranked.into_iter().map(|(_, part)| part.clone()).collect())
    }

    /// It gives the parts that do not fit.
    fn take_parts(&self, next: &Snapshot, kept: &mut Kept, parts: &[String]) -> Result<Vec<String>> {
        let (mut batches, mut left_out) = (parts.chunks(BATCH_PARTS), Vec::new());
        for parts in batches.by_ref() {
            let (found, before) = (self.listing(parts, |part| next.old_pages(part))?, left_out.len());
            let plans = found.iter().flat_map(|(pages, _)| pages).flat_map(|(_, cited)| cited);
            self.take_plans(next, kept, plans.copied().collect())?;
            for (part, (pages, mut used)) in parts.iter().zip(found) {
                used.extend(pages.iter().map(|(page, _)| *page));
                left_out.extend((!kept.take(used)).then(|| part.clone()));
            }
            if left_out.len() - before > parts.len() / 2 {
                break;
            }
        }
        left_out.extend(batches.flatten().cloned());
        Ok(left_out)
    }

    /// Notes the parts in this stretch of the log that will be recent, and may have a run in the archive. It gives those that
    /// it did not know, the latest first.
    fn note_old_parts(&self, recent: &mut Recent, next: &Snapshot, range: Range<LogPosition>) -> Result<Vec<String>> {
        // It still has what is about to be dropped.
        let (log, mut noted) = (self.store.snapshot(), Vec::new());
        let mut packs = log.packs_between(range.start.max(log.floor_position())..range.end).peekable();
        while !recent.is_crowded() && packs.peek().is_some() {
            let mut found = HashSet::<String>::default();
            while let Some((_, bytes)) = packs.next_if(|_| found.len() < recent.parts_max / 4).transpose()? {
                Pack::parse(bytes, log.fleet())?
                    .skim(|_, part, _| found.extend((!found.contains(part)).then(|| part.to_owned())))?;
            }
            let are_old = self.fetching(|| Ok(gather(found.iter().map(|part| next.may_be_old(part)))?))?;
            for (part, _) in found.iter().zip(are_old).filter(|(_, is_old)| *is_old) {
                let Some(last) = next.lane(part, next.floor_position())?.pop() else { continue };
                let is_new = recent.parts.insert(part.clone(), last.position).is_none();
                noted.extend(is_new.then(|| (Reverse(last.position), part.clone())));
            }
            if recent.parts.len() > recent.parts_max {
                recent.give_up();
                noted.clear();
            }
        }
        noted.sort_unstable();
        Ok(noted.into_iter().map(|(_, part)| part).collect())
    }

    /// The latest first.
    fn recent_parts(&self, recent: &mut Recent, next: &Snapshot) -> Result<Vec<String>> {
        let (floor, archived_end) = (next.floor_position(), next.end_of_era()?);
        let stretches = self.store.closed().into_iter().map(|stretch| stretch.end);
        let newest = stretches.filter(|end| end.0 + SKIMMED_BYTES_MAX < next.position().0).max().unwrap_or_default();
        let from = if recent.logged_through == LogPosition(0) { newest } else { recent.logged_through };
        recent.parts.retain(|_, last| *last >= floor);
        self.note_old_parts(recent, next, recent.archived_through..archived_end)?;
        self.note_old_parts(recent, next, from.max(archived_end)..next.position())?;
        recent.pay();
        if recent.is_crowded() {
            return Ok(Vec::new());
        }
        let mut parts = Vec::from_iter(recent.parts.iter().map(|(part, last)| (Reverse(*last), part.clone())));
        parts.sort_unstable();
        // The era need not have every pack between the floor and its own end, so the next rise searches those again.
        (recent.archived_through, recent.logged_through) = (floor, next.position());
        Ok(parts.into_iter().map(|(_, part)| part).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many parts are looked up in ten minutes, if there are so many at each drop.
    fn looked_up(parts: usize, drops_apart_ms: usize) -> usize {
        let mut recent = Recent::default();
        let at_each_drop = (0..600_000).step_by(drops_apart_ms).map(|now_ms| {
            recent.begin(now_ms, 0);
            if !recent.is_crowded() {
                recent.parts = (0..parts).map(|part| (part.to_string(), LogPosition(0))).collect();
                recent.pay();
            }
            recent.parts.len()
        });
        at_each_drop.sum()
    }

    #[test]
    fn recent_parts_are_looked_up_at_every_drop_only_while_that_takes_little_time() {
        assert_eq!(looked_up(20_000, 30_000), 20 * 20_000);
        assert!((300_000..700_000).contains(&looked_up(20_000, 1_000)));
    }
}
