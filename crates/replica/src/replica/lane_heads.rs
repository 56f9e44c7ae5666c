//! The history hash of a work-list node, which covers the heads of every lane that it has ever held.
//!
//! Those lanes grow in number with each shift, so only the ones that moved lately are in memory, with the trie's hashes.

use super::heads_file::{BUCKETS, Bucket, HeadsFile, Label, bucket_of};
use crate::Result;
use crate::read::Reader;
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use twinlaw_history::{Basis, Hash, LaneFrontier};
use twinlaw_store::{Cursor, LogPosition};

/// The file is written again once an eighth of its lanes have been loaded since, within these bounds.
const UNSAVED_LANES: RangeInclusive<u64> = 1_000..=16_000;
/// How many buckets are in memory at once while they are hashed.
const HASHED_BUCKETS: usize = 256;

pub(super) fn key(part: &str) -> [u8; 32] {
    Sha256::digest(part).into()
}

/// Brought up to date when its hash is asked for.
#[derive(Default)]
pub(super) struct LaneHeads {
    saved: Option<HeadsFile>,
    /// In place of what the file has. A lane with no heads is not held.
    moved: BTreeMap<Hash, Basis>,
    /// The buckets whose hashes in `trie` are out of date.
    stale: BTreeSet<usize>,
    /// It has hashes, and no leaves.
    trie: LaneFrontier,
    through: LogPosition,
    /// The journal's writes up to this one are in it.
    write: u64,
    unsaved_lanes: u64,
}

impl LaneHeads {
    /// Each reader must be later than the last.
    pub fn history_hash(&mut self, reader: &Reader<'_>) -> Result<Hash> {
        if self.through == LogPosition::default()
            && let Some(saved) = LaneHeads::load(reader)
        {
            *self = saved;
        }
        self.follow(reader)?;
        if self.rehash().is_none() {
            tracing::warn!("the file with the heads of the lanes is damaged, and is made again");
            *self = LaneHeads::default();
            self.follow(reader)?;
            self.rehash().expect("no file is read");
        }
        let saved_lanes = self.saved.as_ref().map_or(0, |file| file.lanes);
        if self.unsaved_lanes >= (saved_lanes / 8).clamp(*UNSAVED_LANES.start(), *UNSAVED_LANES.end()) {
            self.save(reader);
        }
        Ok(self.trie.history_hash())
    }

    /// None unless a file can be read that is from this very log.
    fn load(reader: &Reader<'_>) -> Option<LaneHeads> {
        let (file, Label { cursor, unsealed }) = HeadsFile::open(&*reader.replica.disk)?;
        let cursor = cursor.parse::<Cursor>().ok().filter(|it| reader.snapshot.continues(it).unwrap_or(false))?;
        let (saved, stale) = (Some(file), (0..BUCKETS).collect());
        let mut heads = LaneHeads { saved, stale, through: cursor.position(), ..LaneHeads::default() };
        unsealed.iter().try_for_each(|part| heads.look_at(part, reader)).ok()?;
        Some(heads)
    }

    fn follow(&mut self, reader: &Reader<'_>) -> Result<()> {
        let stored = reader.snapshot.parts_between(self.through..reader.snapshot.position())?;
        for part in stored.iter().map(String::as_str).chain(reader.unsealed_parts(self.write)) {
            self.look_at(part, reader)?;
        }
        (self.through, self.write) = (reader.snapshot.position(), reader.writes());
        self.unsaved_lanes += stored.len() as u64;
        Ok(())
    }

    fn look_at(&mut self, part: &str, reader: &Reader<'_>) -> Result<()> {
        let key = Hash(key(part));
        self.moved.insert(key, reader.heads(part)?);
        self.stale.insert(bucket_of(&key));
        Ok(())
    }

    /// None if the file is damaged.
    fn bucket(&self, index: usize) -> Option<Bucket> {
        let mut lanes = BTreeMap::from_iter(self.saved.as_ref().map_or(Some(Vec::new()), |file| file.bucket(index))?);
        let mut first = Hash::default();
        first.0[..2].copy_from_slice(&((index as u16) << 4).to_be_bytes());
        let moved = self.moved.range(first..).take_while(|(key, _)| bucket_of(key) == index);
        lanes.extend(moved.map(|(key, heads)| (*key, heads.clone())));
        Some(lanes.into_iter().filter(|(_, heads)| !heads.positions().is_empty()).collect())
    }

    /// None if the file is damaged. A lane is dropped only by [`LaneHeads::load`], before any bucket has a hash.
    fn rehash(&mut self) -> Option<()> {
        for buckets in Vec::from_iter(std::mem::take(&mut self.stale)).chunks(HASHED_BUCKETS) {
            for index in buckets {
                self.bucket(*index)?.into_iter().for_each(|(key, heads)| self.trie.set(key.0, heads));
            }
            self.trie.keep_only_hashes();
        }
        Some(())
    }

    fn save(&mut self, reader: &Reader<'_>) {
        let unsealed = reader.unsealed_parts(0).map(str::to_owned).collect();
        let label = Label { cursor: reader.snapshot.cursor().to_string(), unsealed };
        match HeadsFile::write(&*reader.replica.disk, label, (0..BUCKETS).map(|index| self.bucket(index))) {
            Ok(file) => (self.saved, self.moved) = (Some(file), BTreeMap::new()),
            Err(error) => {
                tracing::warn!(%error, "could not save the heads of the lanes");
                // If the old file is why, reading all of it finds that out.
                self.stale.extend(0..BUCKETS);
            }
        }
        self.unsaved_lanes = 0;
    }
}
