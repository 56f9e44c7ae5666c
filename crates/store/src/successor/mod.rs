//! A tablet frees room by going on in a new log, its *successor*, which has only what it still needs.
//!
//! The successor is written beside the log, at higher positions. So one change to the manifest makes it the log and the old
//! files litter, and no position ever has two meanings. Snapshots of the old log stay true, or fail.

mod stump;

pub(crate) use stump::Stump;

use crate::admit::Committer;
use crate::disk::Prefixed;
use crate::log::{Appender, End, Layout, Log, Scan};
use crate::manifest::Extent;
use crate::snapshot::Shared;
use crate::store::LOG_NAME;
use crate::upkeep::{self, Checkpoint, Maintainer, Writers};
use crate::{Disk, Error, LogPosition, Manifest, Options, Result, Snapshot, Store};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// Before the names of a successor's files.
const PREFIX: &str = "successor.";
/// The old log may grow by half of this while its successor is written.
const GAP_BYTES: u64 = 512 << 20;
/// Removing a file is quick while it is open. So many of the old log's are held open until commits can go on.
const HELD_FILES_MAX: usize = 256;

/// A store that is being filled. Its files are removed with it, unless it has [succeeded](Store::succeed).
pub struct Successor {
    store: Store,
    has_succeeded: bool,
}

pub struct MergePause<'a> {
    _no_step: parking_lot::MutexGuard<'a, ()>,
}

/// An empty file that stays for as long as a successor with this floor has files under the prefix.
fn flag_name(floor: u64) -> String {
    format!("at.{floor:012x}")
}

fn is_of_log(name: &str) -> bool {
    name.trim_start_matches("parity-").starts_with("log.v") || ["end-of-log", stump::FILE].contains(&name)
}

/// Gives a successor's log its own names if the manifest has its floor, and removes the rest of its files.
pub(crate) fn finish_succession(disk: &Arc<dyn Disk>, manifest: &Manifest) -> Result<()> {
    let next = Prefixed::new(disk.clone(), PREFIX);
    let mut names = next.list()?;
    if names.is_empty() {
        return Ok(());
    }
    // The manifest may have been read and yet not be durable.
    disk.sync_folder()?;
    if names.contains(&flag_name(manifest.extent(LOG_NAME).unwrap_or_default().floor.position)) {
        let mut of_log = names.extract_if(.., |name| is_of_log(name));
        of_log.try_for_each(|name| disk.rename(&format!("{PREFIX}{name}"), &name))?;
        disk.sync_folder()?;
    }
    Ok(names.iter().try_for_each(|name| next.remove(name))?)
}

impl Successor {
    pub fn store(&self) -> &Store {
        &self.store
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        // What stays is removed by the next start, or before the next successor.
        let names = self.store.disk.list().ok().filter(|_| !self.has_succeeded);
        names.iter().flatten().for_each(|name| _ = self.store.disk.remove(name));
    }
}

impl Store {
    /// Begins an empty successor, which takes the chain of `me` to be held as far as it is before `cut`. Only one may live.
    pub fn begin_successor(&self, me: WriterId, cut: LogPosition) -> Result<Successor> {
        self.require_one_log()?;
        finish_succession(&self.disk, self.manifest())?;
        let (held, disk) = (self.snapshot(), Arc::new(Prefixed::new(self.disk.clone(), PREFIX)));
        let chain = held.chain(me).map(|chain| held.chain_before(me, chain, cut)).transpose()?.unwrap_or_default();
        let floor = End { position: held.position().0 + GAP_BYTES, digest: held.state().commit.digest };
        let floor_value = Stump { writer: me, chain, enrolment: held.enrolment(me).cloned() }.to_cbor().into();
        disk.create(&flag_name(floor.position))?;
        Manifest::write_for_copy(&*disk, LOG_NAME, Extent { floor, floor_value, ..Extent::default() })?;
        // With the same salt, a suffix that was verified before the change can be admitted after it.
        let options = Options { seed: held.keys().salt, frame_cache_bytes: 0, ..self.options().clone() };
        Ok(Successor { store: Store::open(disk, options)?, has_succeeded: false })
    }

    /// Waits for the upkeep that is under way, and lets no long merge go on. Do this before anything else is held up.
    pub fn pause_merging(&self) -> MergePause<'_> {
        let pause = MergePause { _no_step: self.long_step.lock() };
        drop(self.maintainer.lock());
        pause
    }

    /// Makes a successor the log. No commit comes between `complete`, which gets the old log as it ends, and `then`.
    ///
    /// After a crash the store has either log. If the disk fails midway, it commits no more and [is stuck](Store::is_stuck).
    /// The old files' room is freed when the result is dropped, which may take a while.
    pub fn succeed(
        &self,
        (mut next, _): (Successor, &MergePause<'_>),
        complete: impl FnOnce(&Snapshot, &Store) -> Result<()>,
        then: impl FnOnce(&Snapshot),
    ) -> Result<Vec<Arc<dyn crate::File>>> {
        let mut maintainer = self.maintainer.lock();
        let (mut committer, old) = (self.between_commits(), self.snapshot());
        let floor = next.store.snapshot().floor_position().0;
        if self.has_unsaved() || self.has_refused_batch() || old.position().0 + GAP_BYTES / 2 > floor {
            return Err(Error::Floor("the log has a write pending, or has grown too much meanwhile".to_owned()));
        }
        complete(&old, &next.store)?;
        next.store.undo_refused()?;
        // Writes to an open file succeed although it has been removed.
        let (listed, needed) = (next.store.disk.list()?, next.store.snapshot().shared.packs.log.file_names());
        if let Some(name) = needed.into_iter().chain([flag_name(floor)]).find(|name| !listed.contains(name)) {
            return Err(Error::Floor(format!("the file {PREFIX}{name} has been removed")));
        }
        let extent = next.store.manifest().extent(LOG_NAME).expect("it was begun with one");
        let names = self.disk.list()?.into_iter().filter(|name| name.starts_with("log.v")).take(HELD_FILES_MAX);
        let old_files = Vec::from_iter(names.filter_map(|name| self.disk.open(&name).ok()));
        self.manifest().save()?;
        self.disk.sync_folder()?;

        self.is_between_logs.store(true, SeqCst);
        // A manifest that fails may reach the disk all the same.
        next.has_succeeded = true;
        self.manifest().set_extent(LOG_NAME, extent)?;
        old.shared.packs.log.retire(floor);
        let flushed = next.store.maintainer.lock().flushed().clone();
        // A start would take the new segments for those that the old checkpoint names.
        Checkpoint::remove(&*self.disk)?;
        for name in flushed.index.segments.iter().map(|segment| segment.info.name()) {
            self.disk.rename(&format!("{PREFIX}{name}"), &name)?;
        }
        finish_succession(&self.disk, self.manifest())?;
        let options = self.options();
        let layout = Layout { manifest: self.manifest().clone(), file_bytes: options.file_bytes, has_heads: false };
        let (log, _) = Log::open_past_losses(&self.disk, LOG_NAME, Some(layout), false)?;
        let shared = Shared::new(&log, options, old.keys(), old.shared.blocks.clone(), old.shared.photos.clone());
        let held = Snapshot::new(shared, next.store.snapshot().state().clone(), None);
        let mut scan = Scan::new(&log, held.state().commit);
        if scan.next_batch()?.is_ok() {
            return Err(Error::Floor("the new log has a batch that was refused".to_owned()));
        }
        *self.pipeline.appender.lock() = Appender::recover(log.clone(), &scan)?;
        let saved = (flushed, Writers::default());
        *maintainer = Maintainer::new(self.disk.clone(), self.temporaries.clone(), options.checkpoint_bytes, saved)?;
        maintainer.unsaved = true;
        *committer = Committer::new(&log, options);
        self.publish(held.clone());
        self.is_between_logs.store(false, SeqCst);
        then(&held);
        Ok(old_files)
    }

    /// Fails if a succession has broken off, so that only a start can tell which log counts.
    pub(crate) fn require_one_log(&self) -> Result<()> {
        match self.is_between_logs.load(SeqCst) {
            true => {
                Err(std::io::Error::other("the disk failed while room was freed: the store must be opened again")
                    .into())
            }
            false => Ok(()),
        }
    }

    /// Makes a pack admissible that this node has checked before, or has made of items that it has checked.
    pub fn trust(&self, pack: &[u8]) -> Result<crate::Verified> {
        let mut group = upkeep::Group::new(&self.snapshot());
        group.add(pack.to_vec()).map(|()| group.into_suffix())
    }
}
