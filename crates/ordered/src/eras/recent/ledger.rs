//! Which blocks are kept for recent parts, and which parts wait to be looked up. It reads nothing itself.
//!
//! A part is looked up once, and stamps its blocks with the position of its last run. When the floor passes a stamp, the block goes,
//! and the part is looked up again if it has had a later run. So the work follows what changes, and not what is kept.
//!
//! Invariants:
//! - Unless the cache is crowded, each part in `parts` has all of its blocks in `blocks`, with its stamp or a later one.
//! - The cutoff is above the floor only while the cache is crowded.
//! - After [`Ledger::fit`], those blocks are within the room.

use foldhash::HashMap;
use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use twinlaw_archive::ColdBlock;
use twinlaw_history::{Hash, PlanId};
use twinlaw_store::LogPosition;

/// These bound the ledger's memory. Past them, the cache counts as crowded.
const PARTS_MAX: usize = 200_000;
const CROWDED_WAITING_MAX: usize = 16 << 10;
pub(super) const PLANS_MAX: usize = 4_096;
/// What the cache spends on listing a block.
const ROW_BYTES: u64 = 36;
/// In a crowded cache each new block pushes out another, so following every run would have each plant fetch every lane of the
/// fleet. Such a cache takes in this much a millisecond, and saves up for this much.
const CROWDED_BYTES_A_MS: u64 = 512;
const CREDIT_BYTES_MAX: i64 = 32 << 20;
/// Looking up a part counts as so many bytes, and as [`ROW_BYTES`] more for each of its blocks.
const LOOKUP_BYTES: u64 = 256;

pub(super) fn stored_bytes(block: &ColdBlock) -> u64 {
    block.size_bytes() as u64 + ROW_BYTES
}

struct Part {
    stamp: LogPosition,
    /// Of its last run. It is later than the stamp only while the cache is not crowded.
    last: LogPosition,
}

struct Kept {
    block: ColdBlock,
    stamp: LogPosition,
    /// How many look-ups have needed it.
    sharers: u64,
}

#[derive(Default)]
pub(super) struct Ledger {
    parts: HashMap<Box<str>, Part>,
    blocks: HashMap<Hash, Kept>,
    size_bytes: u64,
    /// Those that the parts cite, with their stamps.
    plans: HashMap<PlanId, LogPosition>,
    /// Each with the position of its last run.
    waiting: HashMap<Box<str>, LogPosition>,
    /// The cache is *crowded* until the floor passes the log's end as it was when something was last left out.
    crowded_through: Option<LogPosition>,
    /// The latest position of a part that has been left out of `waiting`. No earlier run is worth a look, since its part would have gone first.
    cutoff: LogPosition,
    /// How much of [`CREDIT_BYTES_MAX`] is used up, and when that was.
    spent: (i64, u64),
}

/// Takes the `count` entries with the lowest ranks out of a map.
fn take_first<V, R: Ord>(map: &mut HashMap<Box<str>, V>, count: usize, rank: impl Fn(&V) -> R) -> Vec<(Box<str>, V)> {
    let mut ranked = Vec::from_iter(map.iter().map(|(part, value)| (rank(value), part)));
    if count < ranked.len() {
        ranked.select_nth_unstable(count);
        ranked.truncate(count);
    }
    ranked.sort_unstable();
    let parts = Vec::from_iter(ranked.into_iter().map(|(_, part)| part.clone()));
    parts.iter().filter_map(|part| map.remove_entry(part)).collect()
}

impl Ledger {
    pub fn blocks(&self) -> impl Iterator<Item = ColdBlock> {
        self.blocks.values().map(|kept| kept.block)
    }

    pub fn plans(&self) -> impl Iterator<Item = PlanId> {
        self.plans.keys().copied()
    }

    pub fn parts(&self) -> impl Iterator<Item = &str> {
        self.parts.keys().map(|part| &**part)
    }

    pub fn stamp_of(&self, part: &str) -> Option<LogPosition> {
        self.parts.get(part).map(|it| it.stamp)
    }

    pub fn cutoff(&self) -> LogPosition {
        self.cutoff
    }

    /// A part that may be in the archive has a run at this position.
    pub fn on_run(&mut self, part: Box<str>, position: LogPosition) {
        match self.parts.get_mut(&part).filter(|_| self.crowded_through.is_none()) {
            Some(known) => known.last = known.last.max(position),
            None => _ = self.waiting.entry(part).and_modify(|last| *last = position.max(*last)).or_insert(position),
        }
    }

    pub fn on_rise(&mut self, floor: LogPosition) {
        self.crowded_through.take_if(|through| *through < floor);
        self.waiting.retain(|_, last| *last >= floor);
        self.plans.retain(|_, stamp| *stamp >= floor);
        let expired = self.blocks.extract_if(|_, kept| kept.stamp < floor);
        self.size_bytes -= expired.map(|(_, kept)| stored_bytes(&kept.block)).sum::<u64>();
        for (part, Part { last, .. }) in Vec::from_iter(self.parts.extract_if(|_, part| part.stamp < floor)) {
            if last >= floor {
                self.on_run(part, last);
            }
        }
    }

    /// The latest of the parts that wait, as far as they may be looked up now. Each must be [added](Ledger::add), or come back
    /// by [`Ledger::on_run`].
    pub fn take_waiting(&mut self, count: usize, now_ms: u64) -> Vec<(Box<str>, LogPosition)> {
        let earned_bytes = now_ms.saturating_sub(self.spent.1).saturating_mul(CROWDED_BYTES_A_MS);
        self.spent = (self.spent.0.saturating_sub_unsigned(earned_bytes).max(0), now_ms.max(self.spent.1));
        let may_go_on = self.crowded_through.is_none() || self.spent.0 < CREDIT_BYTES_MAX;
        if may_go_on { take_first(&mut self.waiting, count, |last| Reverse(*last)) } else { Vec::new() }
    }

    /// A look-up has found these blocks and plans for a part whose last run is at `stamp`.
    pub fn add(&mut self, part: Box<str>, stamp: LogPosition, blocks: Vec<ColdBlock>, plans: Vec<PlanId>) {
        let (before_bytes, lookup_bytes) = (self.size_bytes, LOOKUP_BYTES + blocks.len() as u64 * ROW_BYTES);
        self.add_blocks(stamp, blocks, plans);
        if self.crowded_through.is_some() {
            self.spent.0 += (lookup_bytes + self.size_bytes - before_bytes) as i64;
        }
        self.parts.insert(part, Part { stamp, last: stamp });
    }

    /// A part with this stamp needs these too.
    pub fn add_blocks(&mut self, stamp: LogPosition, mut blocks: Vec<ColdBlock>, plans: Vec<PlanId>) {
        blocks.sort_unstable();
        blocks.dedup();
        for block in blocks {
            let kept = self.blocks.entry(block.hash()).or_insert_with(|| {
                self.size_bytes += stored_bytes(&block);
                Kept { block, stamp, sharers: 0 }
            });
            (kept.stamp, kept.sharers) = (kept.stamp.max(stamp), kept.sharers + 1);
        }
        for plan in plans {
            let has_room = self.plans.len() < PLANS_MAX;
            match self.plans.entry(plan) {
                Entry::Occupied(mut known) => _ = known.insert(stamp.max(*known.get())),
                Entry::Vacant(new) => _ = has_room.then(|| new.insert(stamp)),
            }
        }
    }

    /// Leaves out what does not fit. `end` is the log's.
    ///
    /// Blocks go by their age times a part's share of their size. A page has other parts too, so by age alone, one list of
    /// scattered parts would take the room of many whole lots.
    pub fn fit(&mut self, room_bytes: u64, end: LogPosition) {
        let waiting_max = if self.crowded_through.is_some() { CROWDED_WAITING_MAX } else { PARTS_MAX };
        if self.size_bytes <= room_bytes && self.parts.len() <= PARTS_MAX && self.waiting.len() <= waiting_max {
            return;
        }
        if self.crowded_through.replace(end).is_none() {
            tracing::debug!(recent = self.parts.len() + self.waiting.len(), "the cache lacks room");
            let later = self.parts.iter().filter(|(_, part)| part.last > part.stamp);
            self.waiting.extend(later.map(|(name, part)| (name.clone(), part.last)));
        }
        let excess = (self.parts.len().saturating_sub(PARTS_MAX), self.waiting.len().saturating_sub(waiting_max));
        if excess.0 > 0 {
            take_first(&mut self.parts, excess.0, |part| part.stamp);
        }
        if excess.1 > 0 {
            let mut lasts = Vec::from_iter(self.waiting.values().copied());
            let cutoff = *lasts.select_nth_unstable(excess.1 - 1).1;
            self.waiting.retain(|_, last| *last >= cutoff);
            // One commit may have any number of parts.
            let tied = self.waiting.len() - waiting_max;
            take_first(&mut self.waiting, tied, |last| *last);
            self.cutoff = self.cutoff.max(cutoff);
        }
        if self.size_bytes > room_bytes {
            let cost =
                |it: &Kept| (end.0.saturating_sub(it.stamp.0) + 1).saturating_mul(stored_bytes(&it.block)) / it.sharers;
            let mut ranked =
                std::collections::BinaryHeap::from_iter(self.blocks.iter().map(|(hash, it)| (cost(it), *hash)));
            while let Some((_, hash)) = ranked.pop().filter(|_| self.size_bytes > room_bytes) {
                self.size_bytes -= self.blocks.remove(&hash).map_or(0, |kept| stored_bytes(&kept.block));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u32 = 4 << 10;
    /// The log holds this many seconds.
    const LOGGED_S: u64 = 30;

    fn block_of(part: &str) -> ColdBlock {
        ColdBlock::imagined(part.as_bytes(), BLOCK_BYTES)
    }

    /// Plays ten minutes, in which a position is a second. It gives the look-ups, and whether each recent part always had its block.
    fn play(parts: u64, runs_a_second: u64, room_bytes: u64) -> (u64, bool) {
        let (mut ledger, mut rng) = (Ledger::default(), fastrand::Rng::with_seed(parts));
        let (mut lookups, mut is_whole, mut last_runs) = (0, true, HashMap::default());
        for second in 0..600_u64 {
            let (end, floor) = (LogPosition(second), LogPosition(second.saturating_sub(LOGGED_S)));
            for part in (0..runs_a_second).map(|_| rng.u64(..parts).to_string()) {
                ledger.on_run(part.as_str().into(), end);
                last_runs.insert(part, end);
            }
            ledger.on_rise(floor);
            while let some @ [_, ..] = &ledger.take_waiting(512, second * 1_000)[..] {
                some.iter().for_each(|(part, last)| ledger.add(part.clone(), *last, vec![block_of(part)], Vec::new()));
                ledger.fit(room_bytes, end);
                lookups += some.len() as u64;
            }
            ledger.fit(room_bytes, end);
            assert_eq!(ledger.size_bytes, ledger.blocks().map(|it| stored_bytes(&it)).sum::<u64>());
            assert!(ledger.size_bytes <= room_bytes);
            last_runs.retain(|_, last| *last >= floor);
            is_whole = is_whole && last_runs.keys().all(|part| ledger.blocks.contains_key(&block_of(part).hash()));
        }
        (lookups, is_whole)
    }

    #[test]
    fn parts_that_fit_are_all_kept_at_any_load_and_looked_up_once_for_each_length_of_the_log() {
        let (lookups, is_whole) = play(500, 2_000, 4 << 20);
        assert!(is_whole && lookups <= 500 * (600 / LOGGED_S + 2), "{lookups}");
        assert!(play(1_000_000, 20, 4 << 20).1);
    }

    #[test]
    fn runs_before_the_cutoff_would_not_have_waited() {
        let (mut rng, mut ledgers) = (fastrand::Rng::with_seed(1), [Ledger::default(), Ledger::default()]);
        let (end, mut spared) = (LogPosition(1 << 20), 0);
        for batch in 0..12 {
            for number in 0..32 << 10 {
                let (part, position) = (format!("{batch}-{number}"), LogPosition(rng.u64(..end.0)));
                ledgers[0].on_run(part.as_str().into(), position);
                match position >= ledgers[1].cutoff() {
                    true => ledgers[1].on_run(part.into(), position),
                    false => spared += 1,
                }
            }
            ledgers.iter_mut().for_each(|ledger| ledger.fit(u64::MAX, end));
        }
        assert!(spared > 100_000 && ledgers[0].waiting.len() == CROWDED_WAITING_MAX, "{spared}");
        assert!(ledgers[0].waiting == ledgers[1].waiting);
    }

    #[test]
    fn a_crowded_cache_goes_on_taking_parts_at_a_bounded_rate() {
        let (lookups, is_whole) = play(1_000_000, 1_000, 4 << 20);
        let taken_bytes = lookups * u64::from(BLOCK_BYTES);
        let earned_bytes = 600_000 * CROWDED_BYTES_A_MS;
        assert!(!is_whole && (earned_bytes * 3 / 4..earned_bytes + 2 * CREDIT_BYTES_MAX as u64).contains(&taken_bytes));
    }
}
