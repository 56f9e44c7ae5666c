//! Keeping the old history of recent parts in the cache on disk, so that work on them never waits for the archive.
//!
//! A part is *recent* while it has a run in the log. Before each rise of the floor, the plant fetches what those parts
//! will need under the new one. The most recent go first, as far as three eighths of the cache hold them.

use super::Replica;
use crate::Result;
use foldhash::{HashMap, HashSet};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use twinlaw_archive::{Archive, gather};
use twinlaw_history::{Pack, PlanId};
use twinlaw_store::{LogPosition, Snapshot};

/// These bound the work and the memory of one rise.
const PARTS_MAX: usize = 200_000;
const SKIMMED_BYTES_MAX: u64 = 256 << 20;
const PLANS_MAX: usize = 4_096;
const BATCH_PARTS: usize = 1_024;

/// The recent parts that are known to be in the archive too.
#[derive(Default)]
pub(super) struct Recent {
    /// Each with the position of one of its runs, the latest that has been seen.
    parts: HashMap<String, LogPosition>,
    /// A part joins when an era takes its first run, or when it comes back. The log has been searched this far for each.
    archived_through: LogPosition,
    logged_through: LogPosition,
}

impl Replica {
    /// `next` is the store as it will be after a rise. It waits for the archive.
    pub(crate) fn keep_recent(&self, archive: &Archive, next: &Snapshot) -> Result<()> {
        let mut room_bytes = self.options.store.archive_disk_bytes / 8 * 3;
        if room_bytes == 0 {
            return Ok(());
        }
        // The set may change with each rise, and fetching it must keep up with the log.
        let (mut fetch_bytes, mut met) = (room_bytes.min(8 * self.options.store.file_bytes), HashSet::default());
        let mut plans = self.cached_plans();
        for parts in self.recent_parts(next)?.chunks(BATCH_PARTS) {
            let found = self
                .fetching(|| Ok(next.blocks().keeping(|| gather(parts.iter().map(|part| next.old_pages(part))))?))?;
            let mut wanted = Vec::new();
            for (mut pages, cited) in found.into_iter().map(|lane| lane.into_iter().unzip::<_, _, Vec<_>, Vec<_>>()) {
                pages.retain(|page| !met.contains(&page.hash()));
                if let Some(left) = room_bytes.checked_sub(pages.iter().map(|page| page.size_bytes() as u64).sum()) {
                    met.extend(pages.iter().map(|page| page.hash()));
                    wanted.extend(pages);
                    plans.extend(cited.into_iter().flatten().take(PLANS_MAX.saturating_sub(plans.len())));
                    room_bytes = left;
                }
            }
            next.blocks().stash(&wanted, archive, &mut fetch_bytes)?;
            if fetch_bytes == 0 || room_bytes < self.options.store.archive_disk_bytes / 64 {
                break;
            }
        }
        self.fetching(|| next.blocks().keeping(|| Self::touch_shared(next, &plans)))?;
        next.blocks().sync_stash();
        Ok(())
    }

    /// Reads what the work on any part may need. Plans are read past their own cache, which a restart empties.
    fn touch_shared(next: &Snapshot, plans: &BTreeSet<PlanId>) -> Result<()> {
        let plans = plans.iter().map(|plan| next.plan(*plan).map(drop));
        gather(plans.chain([next.touch_for_holds(), next.touch_lanes([twinlaw_laws::RECALLS]), next.touch_plans()]))?;
        Ok(())
    }

    /// The latest first.
    fn recent_parts(&self, next: &Snapshot) -> Result<Vec<String>> {
        let (recent, floor) = (&mut *self.recent.lock(), next.floor_position());
        let archived_end = next.end_of_era()?;
        let stretches = self.store.closed().into_iter().map(|stretch| stretch.end);
        let newest = stretches.filter(|end| end.0 + SKIMMED_BYTES_MAX < next.position().0).max().unwrap_or_default();
        let mut found = HashMap::default();
        let ranges = [
            recent.archived_through.max(floor)..archived_end,
            recent.logged_through.max(archived_end).max(newest)..next.position(),
        ];
        for pack in ranges.into_iter().flat_map(|range| next.packs_between(range)) {
            let (position, bytes) = pack?;
            Pack::parse(bytes, next.fleet())?.skim(|_, part, _| match found.get_mut(part) {
                Some(last) => *last = position,
                None => _ = found.insert(part.to_owned(), position),
            })?;
            if found.len() >= PARTS_MAX {
                break;
            }
        }
        let are_old = self.fetching(|| Ok(gather(found.keys().map(|part| next.may_be_old(part)))?))?;
        for ((part, position), _) in found.iter().zip(are_old).filter(|(_, is_old)| *is_old) {
            recent.parts.entry(part.clone()).and_modify(|last| *last = *position.max(last)).or_insert(*position);
        }
        let mut parts = Vec::new();
        for (part, last) in &recent.parts {
            let last = if *last >= floor { Some(*last) } else { next.lane(part, floor)?.pop().map(|it| it.position) };
            parts.extend(last.map(|last| (Reverse(last), part.clone())));
        }
        parts.sort_unstable();
        parts.truncate(PARTS_MAX);
        let kept = parts.iter().map(|(Reverse(last), part)| (part.clone(), *last)).collect();
        *recent = Recent { parts: kept, archived_through: archived_end, logged_through: next.position() };
        Ok(parts.into_iter().map(|(_, part)| part).collect())
    }
}
