//! Keeping the old history of recent parts in the cache on disk, so that work on them never waits for the archive.
//!
//! A part is *recent* while it has a run in the log. Before each rise of the floor, and in each round between two, the plant looks up
//! what has changed: the parts that have come back, and the recent parts in each directory that is new to it.
//! The rest of the room is for the rows that say where each lane is.
//!
//! | module | job |
//! | --- | --- |
//! | this one | the look-ups, and telling the cache |
//! | `ledger` | which blocks are kept, and what goes if they do not all fit |
//! | `touched` | the parts of the latest commits |

mod ledger;
mod touched;

pub(crate) use touched::Touched;

use crate::Plant;
use foldhash::HashSet;
use ledger::{Ledger, PLANS_MAX, stored_bytes};
use std::collections::BTreeSet;
use std::ops::Range;
use touched::Latest;
use twinlaw_archive::{Archive, ColdBlock, Directory, EraId, Eras, gather, listing};
use twinlaw_history::{Hash, Pack, PlanId};
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot};

/// A start looks for parts that have come back only in this much of the log's end.
const SKIMMED_BYTES_MAX: u64 = 256 << 20;
/// So many parts are looked up in one round trip, and so many names are in memory at once.
const BATCH_PARTS: usize = 1_024;
const BATCH_NAMES: usize = 32 << 10;

/// So much of new directories is fetched before it is read.
const AHEAD_BYTES_MAX: u64 = 16 << 20;

type Pages = Vec<(ColdBlock, Vec<PlanId>)>;
/// Each part comes with a position in the commit that has its run.
type Runs = Vec<(LogPosition, Box<str>)>;

#[derive(Default)]
pub(crate) struct Recent {
    ledger: Ledger,
    /// The floor that the ledger is for, with its era and that era's directories.
    floor: Option<(LogPosition, EraId, Vec<Directory>)>,
    /// The ledger has heard of each run before this position.
    heard_through: Option<LogPosition>,
    /// The last runs that were taken did not reach the ledger.
    has_missed_runs: bool,
    /// Under this floor, the blocks that the work on any part may need, and those of the lanes' rows.
    shared: Option<[Vec<ColdBlock>; 2]>,
    /// The plans whose blocks are among the first.
    plans: BTreeSet<PlanId>,
    /// What the cache has been told to keep, and its size. None while it may keep what an earlier life told it.
    told: Option<(HashSet<Hash>, u64)>,
    /// The floor under which it was last told of everything. A full or damaged disk can make it lose what it keeps.
    told_floor: LogPosition,
    /// There is something that the cache has yet to be told of.
    has_news: bool,
}

fn blocks_and_plans((pages, mut used): (Pages, Vec<ColdBlock>)) -> (Vec<ColdBlock>, Vec<PlanId>) {
    used.extend(pages.iter().map(|(page, _)| *page));
    (used, pages.into_iter().flat_map(|(_, plans)| plans).collect())
}

/// No earlier run gets its part looked up.
fn worth_from(ledger: &Ledger, next: &Snapshot) -> LogPosition {
    ledger.cutoff().max(next.floor_position())
}

impl Plant {
    /// `next` is the store as it is, or as it will be after a rise. It waits for the archive.
    pub fn keep_recent(&self, archive: &Archive, next: &Snapshot, now_ms: u64) -> Result<()> {
        let (recent, eighth_bytes) = (&mut *self.state().recent.lock(), self.options.store.archive_disk_bytes / 8);
        let Some((floor, manifest)) = next.floor().filter(|_| eighth_bytes > 0) else { return Ok(()) };
        let eras = next.eras(manifest);
        if let Some((earlier, era, _)) = &recent.floor
            && (floor < *earlier || self.fetching(|| Ok(eras.manifest_of(era.number)?))? != Some(era.manifest))
        {
            // A rise that was prepared has not come about.
            *recent = Recent::default();
        }
        self.hear_of_runs(recent, next)?;
        self.follow_floor(recent, next, &eras)?;
        self.list_shared(recent, next, 5 * eighth_bytes)?;
        let shared_bytes = recent.shared.iter().flat_map(|[needed, _]| needed).map(stored_bytes).sum();
        let room_bytes = (5 * eighth_bytes).saturating_sub(shared_bytes);
        recent.ledger.fit(room_bytes, next.position());
        loop {
            let parts = recent.ledger.take_waiting(BATCH_PARTS, now_ms);
            if parts.is_empty() {
                break;
            }
            self.look_up(recent, next, parts)?;
            recent.ledger.fit(room_bytes, next.position());
        }
        self.list_shared(recent, next, 5 * eighth_bytes)?;
        if recent.has_news {
            tell_cache(recent, (archive, next), eighth_bytes)?;
        }
        Ok(())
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

    /// Tells the ledger of the runs that have been logged since the last call.
    fn hear_of_runs(&self, recent: &mut Recent, next: &Snapshot) -> Result<()> {
        self.tell_overlay_of_commits();
        let (touched, has_missed) = (self.state().touched.take(), std::mem::replace(&mut recent.has_missed_runs, true));
        let end = self.store.snapshot().position();
        // What commits have not told is read from the log, the latest first, so that the ledger's cutoff may spare the rest.
        let untold = match touched.filter(|_| recent.heard_through.is_some() && !has_missed) {
            Some(Latest { runs, lost_before }) => {
                self.note_runs(&mut recent.ledger, next, runs.into())?;
                lost_before
            }
            None => Some(end),
        };
        if let Some(untold_end) = untold {
            let newest = self.store.closed().into_iter().map(|it| it.end).filter(|it| it.0 + SKIMMED_BYTES_MAX < end.0);
            let archived_end = if recent.heard_through.is_none() { next.end_of_era()? } else { LogPosition(0) };
            let from = recent.heard_through.max(newest.max()).unwrap_or_default().max(archived_end);
            self.skim(&mut recent.ledger, next, from..untold_end)?;
            self.skim(&mut recent.ledger, next, LogPosition(0)..archived_end)?;
        }
        (recent.heard_through, recent.has_missed_runs) = (Some(next.position()), false);
        Ok(())
    }

    fn skim(&self, ledger: &mut Ledger, next: &Snapshot, mut range: Range<LogPosition>) -> Result<()> {
        let (log, stretches) = (self.store.snapshot(), self.store.closed());
        for start in stretches.iter().rev().map(|it| it.end).chain([LogPosition(0)]) {
            let start = start.max(range.start).max(next.floor_position());
            if start >= range.end || range.end <= ledger.cutoff() {
                continue;
            }
            let mut packs = log.packs_between(start..std::mem::replace(&mut range.end, start)).peekable();
            while packs.peek().is_some() {
                let mut runs = Runs::new();
                while let Some((position, bytes)) = packs.next_if(|_| runs.len() < BATCH_NAMES).transpose()? {
                    Pack::parse(bytes, log.fleet())?.skim_parts(|part| runs.push((position, part.into())))?;
                }
                self.note_runs(ledger, next, runs)?;
            }
        }
        Ok(())
    }

    /// The runs are in the log's order.
    fn note_runs(&self, ledger: &mut Ledger, next: &Snapshot, mut runs: Runs) -> Result<()> {
        while !runs.is_empty() {
            let (mut latest, from) = (runs.split_off(runs.len().saturating_sub(BATCH_NAMES)), worth_from(ledger, next));
            latest.retain(|(position, _)| *position >= from);
            let are_old = self.fetching(|| Ok(gather(latest.iter().map(|(_, part)| next.may_be_old(part)))?))?;
            let old = latest.into_iter().zip(are_old).filter(|(_, is_old)| *is_old);
            old.for_each(|((position, part), _)| ledger.on_run(part, position));
            ledger.fit(u64::MAX, next.position());
        }
        Ok(())
    }

    /// After an error it can be called again.
    fn follow_floor(&self, recent: &mut Recent, next: &Snapshot, eras: &Eras) -> Result<()> {
        let (floor, era, directories) = (next.floor_position(), EraId::from(eras.manifest()), eras.list_directories());
        if let Some((earlier, earlier_era, known)) = &recent.floor {
            if (*earlier, *earlier_era) == (floor, era) {
                return Ok(());
            }
            recent.ledger.on_rise(floor);
            let new = Vec::from_iter(directories.iter().filter(|it| !known.contains(it)));
            // A lost row that no recent part needs must not stop all drops.
            let _ = self.fetch_directories(eras, &new, earlier_era.number);
            for directory in new {
                self.follow_directory(&mut recent.ledger, (next, eras), directory, earlier_era.number)?;
            }
        }
        (recent.floor, recent.shared) = (Some((floor, era, directories)), None);
        Ok(())
    }

    /// Nearly all rows of the new eras will be read, and they take fewer round trips together.
    fn fetch_directories(&self, eras: &Eras, directories: &[&Directory], known_era: u32) -> Result<()> {
        let list = |(): &()| {
            let (new, mut room_bytes) = (directories.iter().filter(|it| it.last_era() > known_era), AHEAD_BYTES_MAX);
            Ok(gather(new.map(|directory| eras.list_lanes_in(directory, &mut room_bytes))).map(drop)?)
        };
        let (blocks, listed) = (self.store.blocks(), self.listing(&[()], list)?);
        self.fetching(|| Ok(gather(listed.iter().flat_map(|((), used)| used).map(|it| blocks.touch(*it))).map(drop)?))
    }

    /// Adds what the recent parts need of a new directory. The ledger knows the eras through `known_era`.
    fn follow_directory(
        &self,
        ledger: &mut Ledger,
        (next, eras): (&Snapshot, &Eras),
        directory: &Directory,
        known_era: u32,
    ) -> Result<()> {
        let add = |ledger: &mut Ledger, parts: &[String]| {
            let found = self.listing(parts, |part| Ok(eras.pages_in(directory, part)?))?;
            for (part, found) in parts.iter().zip(found) {
                let (blocks, plans) = blocks_and_plans(found);
                ledger.add_blocks(ledger.stamp_of(part).expect("only the ledger's parts are given"), blocks, plans);
            }
            Result::<()>::Ok(())
        };
        // A merge of known eras brings no new part, and may have billions of old ones.
        if directory.last_era() <= known_era {
            let mut parts = Vec::from_iter(ledger.parts().map(str::to_owned));
            parts.sort_unstable();
            return parts.chunks(BATCH_NAMES).try_for_each(|parts| add(ledger, parts));
        }
        let mut from = Some(String::new());
        while let Some(first) = from {
            let mut parts = self.fetching(|| Ok(eras.parts_in(directory, &first, BATCH_NAMES + 1)?))?;
            from = parts.split_off(parts.len().min(BATCH_NAMES)).pop();
            let (kept, others): (Vec<_>, Vec<_>) = parts.into_iter().partition(|it| ledger.stamp_of(it).is_some());
            add(ledger, &kept)?;
            for part in others {
                let last = next.lane(&part, worth_from(ledger, next))?.pop();
                last.into_iter().for_each(|last| ledger.on_run(part.as_str().into(), last.position));
            }
            ledger.fit(u64::MAX, next.position());
        }
        Ok(())
    }

    fn look_up(&self, recent: &mut Recent, next: &Snapshot, mut parts: Vec<(Box<str>, LogPosition)>) -> Result<()> {
        // Neighbours share the directories' blocks.
        parts.sort_unstable();
        let found = self.listing(&parts, |(part, _)| next.old_pages(part));
        let found = found.inspect_err(|_| parts.drain(..).for_each(|(part, last)| recent.ledger.on_run(part, last)))?;
        for ((part, last), found) in parts.into_iter().zip(found) {
            let (blocks, plans) = blocks_and_plans(found);
            recent.ledger.add(part, last, blocks, plans);
        }
        recent.has_news = true;
        Ok(())
    }

    /// Lists what the work on any part may need, and the plans. Those are read past their own cache, which a restart empties.
    fn list_shared(&self, recent: &mut Recent, next: &Snapshot, room_bytes: u64) -> Result<()> {
        let used = |listed: Vec<((), Vec<ColdBlock>)>| Vec::from_iter(listed.into_iter().flat_map(|((), used)| used));
        let [needed, _] = match &mut recent.shared {
            Some(shared) => shared,
            none => {
                let touches: [fn(&Snapshot) -> _; 4] = [
                    Snapshot::touch_for_ticks,
                    |it| it.touch_lanes([twinlaw_laws::RECALLS]),
                    Snapshot::touch_plans,
                    Snapshot::touch_adoptions,
                ];
                let needed = used(self.listing(&touches, |touch| touch(next))?);
                // These only save time, so one that is lost must not stop all drops.
                let rows = self.listing(&[room_bytes], |room_bytes| next.list_old_lane_rows(*room_bytes));
                (recent.plans, recent.has_news) = (BTreeSet::new(), true);
                none.insert([distinct(needed), rows.map(used).unwrap_or_default()])
            }
        };
        let new =
            &(self.cached_plans().into_iter().chain(recent.ledger.plans()).collect::<BTreeSet<_>>()) - &recent.plans;
        let new = Vec::from_iter(new.into_iter().take(PLANS_MAX - recent.plans.len()));
        if !new.is_empty() {
            let blocks = used(self.listing(&new, |plan| next.touch_plan(*plan))?);
            *needed = distinct([&needed[..], &blocks].concat());
            recent.plans.extend(new);
            recent.has_news = true;
        }
        Ok(())
    }
}

/// Each block once, in their order.
fn distinct(mut blocks: Vec<ColdBlock>) -> Vec<ColdBlock> {
    let mut seen = HashSet::default();
    blocks.retain(|block| seen.insert(block.hash()));
    blocks
}

/// Has the cache keep five eighths of its size at most. It is told what it may let go only once that is another eighth, since it
/// then moves the rest together.
fn tell_cache(recent: &mut Recent, (archive, next): (&Archive, &Snapshot), eighth_bytes: u64) -> Result<()> {
    let [needed, rows] = recent.shared.as_ref().expect("they have been listed");
    let mut of_parts = Vec::from_iter(recent.ledger.blocks());
    of_parts.sort_unstable();
    let (mut room_bytes, mut seen) = (5 * eighth_bytes, HashSet::default());
    let mut fitting = |blocks: &[ColdBlock]| {
        let fits = |block: &&ColdBlock| {
            let left_bytes = room_bytes.checked_sub(stored_bytes(block)).filter(|_| seen.insert(block.hash()));
            left_bytes.inspect(|left_bytes| room_bytes = *left_bytes).is_some()
        };
        Vec::from_iter(blocks.iter().filter(fits).copied())
    };
    let (needed, rows) = ([fitting(needed), fitting(&of_parts)].concat(), fitting(rows));
    let new_bytes = |told: &HashSet<Hash>| -> u64 {
        needed.iter().chain(&rows).filter(|block| !told.contains(&block.hash())).map(stored_bytes).sum()
    };
    let told = recent.told.take().filter(|(told, told_bytes)| told_bytes + new_bytes(told) <= 6 * eighth_bytes);
    let (mut told, mut told_bytes) = told.unwrap_or_else(|| {
        next.blocks().keep_only(&[&needed[..], &rows].concat());
        Default::default()
    });
    told_bytes += new_bytes(&told);
    let is_new_floor = recent.told_floor != next.floor_position();
    let untold =
        |blocks: Vec<ColdBlock>| Vec::from_iter(blocks.into_iter().filter(|it| told.insert(it.hash()) || is_new_floor));
    let [needed, rows] = [needed, rows].map(untold);
    let _ = next.blocks().keep(&rows, archive);
    next.blocks().keep(&needed, archive)?;
    (recent.told, recent.told_floor, recent.has_news) = (Some((told, told_bytes)), next.floor_position(), false);
    Ok(())
}
