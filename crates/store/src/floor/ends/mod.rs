//! Where the dropped runs end, on the plant's own disk. That is all that admission needs of them, so it asks no archive.
//!
//! Each drop saves the index's rows for the runs that go, in a file of their own. With each lane goes a height above which
//! no run ends that was dropped earlier. So a look-up stops at the first file whose height is low enough, and the oldest file
//! can go at any time. What the files leave open is looked up in the archive.
//!
//! Invariants:
//! - The files' ranges follow each other without a gap, and the newest ends at the floor.
//! - A file has every run of its range.

mod file;

use super::Floor;
use crate::checksum::checksum;
use crate::index::{Keys, Row, Topic};
use crate::log::End;
use crate::{Disk, LogPosition, Result, Snapshot};
use file::EndsFile;
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_archive::{may_do_without_blocks, noting};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Pack, Position};

/// The files stay open, and a look-up may ask the filter of each.
fn files_max(disk: &dyn Disk) -> usize {
    disk.open_files_max().min(256)
}

/// The newest first.
#[derive(Clone, Default)]
pub(super) struct Ends(Vec<Arc<EndsFile>>);

/// What a row of the index said of a dropped run.
#[derive(Debug, Clone, Copy)]
struct RunEnd {
    height: u64,
    first_height: u64,
    print: u64,
}

/// The dropped runs of one lane that end at some height or above.
pub(crate) struct LaneEnds {
    keys: Keys,
    /// The heights and the prints ascend.
    ends: Vec<RunEnd>,
    /// The height that was asked for.
    lowest: u64,
    /// The highest end in the files that were read.
    top: u64,
    /// No run that those files lack ends above this height.
    unlisted_top: u64,
}

impl LaneEnds {
    fn has_all_from(&self, height: u64) -> bool {
        height >= self.lowest && height > self.unlisted_top
    }

    fn from(&self, height: u64) -> &[RunEnd] {
        &self.ends[self.ends.partition_point(|end| end.height < height)..]
    }

    /// Whether a dropped run ends with this entry. None if only the archive can tell.
    pub fn has_end(&self, entry: Position) -> Option<bool> {
        let sought = (entry.height.0, self.keys.print(&entry.id.0));
        let is_listed = self.ends.binary_search_by_key(&sought, |end| (end.height, Keys::id_print(end.print))).is_ok();
        (is_listed || self.has_all_from(entry.height.0)).then_some(is_listed)
    }

    /// Whether it is known that no dropped run begins at this height with this [print](Keys::header_print) of its header.
    pub fn rules_out_twin(&self, first_height: u64, header_print: u64) -> bool {
        let is_twin = |end: &RunEnd| (end.first_height, Keys::header_print(end.print)) == (first_height, header_print);
        let reach = first_height + twinlaw_history::limits::RUN_ENTRIES as u64;
        self.has_all_from(first_height)
            && !self.from(first_height).iter().take_while(|it| it.height < reach).any(is_twin)
    }

    /// Whether it is known that no dropped run has an entry at one of these heights.
    pub fn rules_out(&self, lowest: u64, highest: u64) -> bool {
        self.has_all_from(lowest) && self.from(lowest).iter().all(|end| end.first_height > highest)
    }
}

impl Ends {
    fn open(disk: &dyn Disk, floor: End, salt: u64) -> Ends {
        let newest = EndsFile::open(disk, floor, salt);
        let files = std::iter::successors(newest, |newer| EndsFile::open(disk, newer.start(), salt));
        Ends(files.take(files_max(disk)).map(Arc::new).collect())
    }

    /// It reads files until `is_enough`.
    fn lane(&self, keys: Keys, key: u64, lowest: u64, is_enough: impl Fn(&LaneEnds) -> bool) -> LaneEnds {
        let mut found = LaneEnds { keys, ends: Vec::new(), lowest, top: 0, unlisted_top: u64::MAX };
        for file in self.0.iter().filter(|file| file.may_have(key)) {
            if file.add_lane(key, lowest, &mut found).is_none() || is_enough(&found) {
                break;
            }
        }
        // Each file's ends descend, and an older file's are nearly always lower.
        found.ends.reverse();
        found.ends.sort_by_key(|end| (end.height, end.print));
        found
    }

    /// A height above which no dropped run of a lane ends, if the files show one.
    fn top(&self, keys: Keys, key: u64) -> Option<u64> {
        let found = self.lane(keys, key, u64::MAX, |found| found.unlisted_top < u64::MAX);
        Some(found.top.max(found.unlisted_top)).filter(|top| *top < u64::MAX)
    }

    /// Whether a file of the folder is one of ends, but none of these.
    pub fn is_litter(&self, name: &str) -> bool {
        name.starts_with(file::PREFIX) && self.0.iter().all(|file| file.name != name)
    }
}

impl Floor {
    /// Its position, with a digest of all that is below. A store that [begins again](super::begin_again) keeps its log's digest, and
    /// yet has more below its floor.
    fn mark(&self) -> End {
        End { digest: checksum(&self.footing.base.chains.to_cbor(), [self.end.digest, 0]), ..self.end }
    }
}

impl Snapshot {
    /// The files are first read when they are needed, so they cost a start nothing.
    pub(super) fn ends_below<'a>(&self, floor: &'a Floor) -> &'a Ends {
        floor.ends.get_or_init(|| Ends::open(&*self.shared.packs.log.disk, floor.mark(), self.keys().salt))
    }

    /// What this plant's own disk shows of the dropped runs under a lane's key, from the height `lowest` up. It is never cold.
    pub(crate) fn dropped_ends(&self, key: u64, lowest: u64) -> LaneEnds {
        let (floor, none) = (self.below().filter(|_| may_do_without_blocks()), Ends::default());
        let ends = floor.map_or(&none, |floor| self.ends_below(floor));
        ends.lane(self.keys(), key, lowest, |found| found.has_all_from(lowest))
    }

    pub(crate) fn dropped_ends_of(&self, part: &str, lowest: u64) -> LaneEnds {
        self.dropped_ends(self.keys().key(Topic::Run, part.as_bytes()), lowest)
    }

    /// Whether a run that builds on a lane's heads can be admitted with no block of the archive.
    pub fn has_dropped_ends(&self, part: &str) -> bool {
        self.dropped_ends_of(part, u64::MAX).unlisted_top < u64::MAX
    }

    /// The ends below the `next` floor, within `room_bytes`. It writes those of the runs that would go, whose `rows` are sorted.
    pub(super) fn ends_after_drop(&self, next: &Floor, rows: &[Row], room_bytes: u64) -> Result<Ends> {
        let (log, keys) = (&*self.shared.packs.log, self.keys());
        let (start, end) = (self.floor.as_ref().map_or(End::default(), |floor| floor.mark()), next.mark());
        let earlier = self.floor.as_ref().map(|floor| self.ends_below(floor).clone()).unwrap_or_default();
        if start.position == end.position {
            return Ok(earlier);
        }
        let earlier_top = |key| if self.floor.is_some() { earlier.top(keys, key) } else { Some(0) };
        let mut lanes =
            Vec::from_iter(rows.chunk_by(|a, b| a.key() == b.key()).map(|it| (it, earlier_top(it[0].key()))));
        self.find_tops_in_archive(&mut lanes)?;
        let newest = Arc::new(EndsFile::write(&*log.disk, [start, end], keys.salt, &lanes)?);
        let mut size_bytes = 0;
        let files = [newest].into_iter().chain(earlier.0).take(files_max(&*log.disk)).take_while(|file| {
            size_bytes += file.size_bytes;
            size_bytes <= room_bytes
        });
        Ok(Ends(files.collect()))
    }

    /// Gives a height to each lane that has none, if that takes no fetch. A row has no name, so the names are read from the log.
    fn find_tops_in_archive(&self, lanes: &mut [(&[Row], Option<u64>)]) -> Result<()> {
        let unknown = || lanes.iter().enumerate().filter(|(_, (_, top))| top.is_none());
        let packs = BTreeSet::<LogPosition>::from_iter(unknown().map(|(_, (rows, _))| rows[0].position()));
        let mut nameless = HashMap::from_iter(unknown().map(|(index, (rows, _))| (rows[0].key(), index)));
        let mut named = Vec::new();
        for position in packs {
            Pack::parse(self.pack_at(position)?, self.fleet())?.skim_parts(|part| {
                let index = nameless.remove(&self.keys().key(Topic::Run, part.as_bytes()));
                named.extend(index.map(|index| (part.to_owned(), index)));
            })?;
        }
        // Neighbours share the archive's blocks.
        named.sort_unstable();
        for (part, index) in named {
            lanes[index].1 = noting(|| self.old_heads(&part)).0.ok().map(|heads| heads.map_or(0, |it| it.top().0));
        }
        Ok(())
    }
}
