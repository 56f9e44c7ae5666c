//! A store whose log begins above a *floor*. What is below the floor is read from the archive's eras.
//!
//! The eras may have more than was dropped, since each plant's log has an order of its own. Whatever the log has is read
//! from the log. So history is the dropped packs in the archive's order and then the log. In each lane that is a causal
//! order, as long as no two runs that share entries lie on both sides of the floor in the other order than in the archive.
//!
//! | module | job |
//! | --- | --- |
//! | this one | the floor, and its file |
//! | `marker` | finding the floor with no manifest |
//! | `overrun` | a floor that an earlier release raised past a lost file |
//! | `reading` | look-ups below it |
//! | `touch` | finding out what is cold, ahead of work that needs it |
//! | `ends` | what admission needs of the dropped runs, on this plant's own disk |
//! | `stash` | the cache on disk of what has been fetched |
//! | `amendment` | what lets a start index the log with no archive |
//! | `begin` | beginning from an era, with nothing else |
//! | `raise` | dropping what eras have |
//! | `compare` | what the log has that an era lacks |
//! | `era`, `groups` | writing an era |
//! | `leap` | going on from an era that is not held |

mod amendment;
mod begin;
mod compare;
mod ends;
mod era;
mod groups;
mod leap;
mod marker;
mod overrun;
mod raise;
mod reading;
mod stash;
mod touch;
mod vouched;

pub(crate) use amendment::AMENDMENT_MEMO;
pub(crate) use begin::begin_again;
pub use compare::Comparison;
pub use era::NewEra;
pub(crate) use leap::finish_leap;
pub(crate) use marker::marked_extent;
pub(crate) use overrun::take_back_overrun;
pub use raise::Rise;
pub(crate) use reading::{listed_place, place_of};
pub(crate) use stash::Stash;
pub use touch::nonce_after;

use crate::log::{End, Log};
use crate::state::State;
use crate::{Disk, Error, LogPosition, Result, Snapshot, Store, read_file, replace_file};
use bytes::Bytes;
use std::sync::{Arc, OnceLock};
use twinlaw_archive::{Archive, Blocks, Chain, Cold, Eras, Manifest as EraManifest, Pins, Standing};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash, WriterId, cbor_struct};

/// Before a floor's hash, it names that floor's file. The log has the hash, so a floor rises in one atomic step.
const FILE_PREFIX: &str = "floor.";
/// The same for a copy of that file. Nothing else says what the log's first packs follow.
const SPARE_PREFIX: &str = "spare-floor.";
const EARLY_SPARE_ROOM_BYTES: u64 = 64 << 20;

/// What a floor's file has besides the era's manifest.
#[derive(Clone)]
struct Footing {
    /// The chains as far as they were dropped, and the enrolments. The rest is exact only if nothing needs settling.
    base: Standing,
    /// What is derived from the log is exact from here on. See [`amendment`].
    settled_at: u64,
    /// For each forked chain, the branch here of each of the archive's tips. Nodes number branches as they meet them.
    homes: Vec<(WriterId, Vec<u32>)>,
}
cbor_struct!(Footing { base, settled_at, homes });

#[derive(Clone)]
pub(crate) struct Floor {
    /// Never 0, which so always means "from the start of history".
    end: End,
    eras: Eras,
    footing: Footing,
    ends: OnceLock<ends::Ends>,
}

fn file_name(id: Hash) -> String {
    format!("{FILE_PREFIX}{id:.16}")
}

fn spare_name(id: Hash) -> String {
    format!("{SPARE_PREFIX}{id:.16}")
}

/// Whether a file is of a floor other than the one that has this file.
fn is_of_another_floor(name: &str, own: &str) -> bool {
    let id = [FILE_PREFIX, SPARE_PREFIX, marker::PREFIX].into_iter().find_map(|prefix| name.strip_prefix(prefix));
    id.is_some_and(|id| !id.starts_with(&own[FILE_PREFIX.len()..]))
}

/// Reads a floor's file or else its spare, and writes whichever of the two is lacking.
fn read_and_mend(disk: &dyn Disk, id: Hash) -> Result<Vec<u8>> {
    let names = [file_name(id), spare_name(id)];
    let read = |name: &String| -> Result<_> {
        read_file(disk, name)?.filter(|bytes| id_of(bytes) == id).ok_or_else(|| Error::DamagedFile(name.clone()))
    };
    let (bytes, lacking) = match names.each_ref().map(read) {
        [Ok(bytes), Err(_)] => (bytes, &names[1]),
        [Err(_), Ok(bytes)] => (bytes, &names[0]),
        [first, _] => return first,
    };
    disk.note_mended(lacking);
    // A full disk must keep a plant neither from starting nor from dropping. The next start tries again.
    let _ = replace_file(disk, lacking, &bytes);
    Ok(bytes)
}

fn id_of(bytes: &[u8]) -> Hash {
    Hash(Domain::Key.hash(bytes))
}

fn of_writer<T>(sorted: &[(WriterId, T)], writer: WriterId) -> Option<&T> {
    Some(&sorted[sorted.binary_search_by_key(&writer, |(writer, _)| *writer).ok()?].1)
}

impl Footing {
    /// Writes the file and the marker of a floor at `end`, and returns what the log must keep in order to name it.
    fn save(&self, manifest: &EraManifest, end: End, disk: &dyn Disk) -> Result<Bytes> {
        let bytes = [manifest.bytes().to_cbor(), self.to_cbor()].concat();
        replace_file(disk, &file_name(id_of(&bytes)), &bytes)?;
        marker::make(disk, id_of(&bytes), end)?;
        // With less room the spare waits for the drop. A crash before then leaves none, which `verify` reports.
        if disk.free_bytes().is_none_or(|free| free >= EARLY_SPARE_ROOM_BYTES) {
            replace_file(disk, &spare_name(id_of(&bytes)), &bytes)?;
        }
        Ok(Bytes::copy_from_slice(&id_of(&bytes).0))
    }
}

impl Floor {
    /// The floor that the log names, if any. It needs no archive.
    pub fn load(log: &Log, blocks: &Arc<Blocks>) -> Result<Option<Arc<Floor>>> {
        let Ok(id) = log.extent().floor_value[..].try_into().map(Hash) else { return Ok(None) };
        let bytes = read_and_mend(&*log.disk, id)?;
        // A full disk must not keep a plant from starting. The next start tries again.
        let _ = marker::make(&*log.disk, id, log.floor());
        let (mut r, unknown) = (twinlaw_history::cbor::Reader::new(&bytes), |_| Error::Format(file_name(id)));
        let manifest = EraManifest::parse(Bytes::decode(&mut r).map_err(unknown)?)?;
        let footing = Footing::from_cbor(r.rest()).map_err(unknown)?;
        let eras = Eras::new(manifest, blocks.clone());
        Ok(Some(Arc::new(Floor { end: log.floor(), eras, footing, ends: OnceLock::new() })))
    }

    /// Removes the files of floors other than the log's, and gives that one its spare.
    fn tidy_files(log: &Log) -> Result<()> {
        let Ok(id) = log.extent().floor_value[..].try_into().map(Hash) else { return Ok(()) };
        let (disk, own) = (&*log.disk, file_name(id));
        disk.list()?.iter().filter(|name| is_of_another_floor(name, &own)).try_for_each(|name| disk.remove(name))?;
        read_and_mend(disk, id).map(drop)
    }

    /// Copies a snapshot's log, with the floor that the log names. That is not the snapshot's own while a floor is rising.
    pub fn copy_log(held: &Snapshot, target: &dyn Disk) -> Result<()> {
        let (log, end) = (&*held.shared.packs.log, held.state().commit);
        let before = log.floor();
        // Another program may have removed the floor's files.
        let own = held.floor.clone().filter(|floor| floor.end == before);
        if let Some(floor) = own.map_or_else(|| Floor::load(log, &held.shared.blocks), |own| Ok(Some(own)))? {
            floor.footing.save(floor.eras.manifest(), floor.end, target)?;
        }
        log.copy_to(target, end)?;
        let is_whole = log.floor() == before && before.position <= end.position;
        if is_whole { Ok(()) } else { Err(Error::BelowFloor(LogPosition(before.position.min(end.position)))) }
    }

    pub fn position(&self) -> LogPosition {
        LogPosition(self.end.position)
    }

    /// Whether a state that was derived from the log as far as this can be relied on.
    pub fn is_settled_by(&self, position: LogPosition) -> bool {
        position.0 >= self.footing.settled_at
    }

    /// What a replay of the whole log starts from.
    pub fn state(&self) -> State {
        let mut state = State { flushed: (self.end.position, self.footing.base.entries), ..State::default() };
        state.committed(self.end);
        state.index.floor = self.end.position;
        state.set(&self.footing.base);
        state
    }

    /// One writer's chain, as far as it is below the floor. Its branches have the numbers that they have in the store.
    fn dropped(&self, writer: WriterId) -> Option<&Chain> {
        of_writer(&self.footing.base.chains, writer)
    }

    /// The branch in the store that has the tip of this one of the archive's.
    fn home(&self, writer: WriterId, branch: usize) -> usize {
        of_writer(&self.footing.homes, writer).map_or(0, |homes| homes[branch] as usize)
    }
}

impl Snapshot {
    /// Where the log begins, and the era that has all that is below. What was read under another floor must not be mixed
    /// with what is read under this one, since dropped runs have other places.
    pub fn floor(&self) -> Option<(LogPosition, &EraManifest)> {
        self.floor.as_ref().map(|floor| (floor.position(), floor.eras.manifest()))
    }

    /// Cold until the name sets are at hand. From then on, a part that the archive does not have causes no fetch, unless
    /// they take more than half of [`Options::name_cache_bytes`](crate::Options::name_cache_bytes).
    pub fn touch_names(&self) -> Result<()> {
        self.below().map_or(Ok(()), |floor| Ok(floor.eras.touch_names()?))
    }
}

impl Store {
    /// Gets what a read has found cold. It waits for the archive, so never call it while holding a [`Writer`](crate::Writer).
    pub fn fetch(&self, cold: &Cold, archive: &Archive, pins: &mut Pins) -> Result<()> {
        Ok(self.snapshot().shared.blocks.fetch(cold, archive, pins)?)
    }

    /// Tries something until nothing that it needs is cold, and [fetches](Store::fetch) between the tries.
    pub fn warm<T>(&self, archive: &Archive, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let blocks = self.snapshot().shared.blocks.clone();
        blocks.warm(archive, attempt)
    }
}
