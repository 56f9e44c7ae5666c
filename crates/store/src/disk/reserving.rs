//! A disk whose reserve goes only to the writes that it is kept for.
//!
//! Room that the file system has is anybody's. So the reserve shrinks only when such a write has found no room, and only by what
//! that write needs. It grows again as soon as a file is removed.

use super::waits::Waits;
use super::{Disk, File, PAGE_BYTES, Standstill, Syncing, TEMPORARY_PREFIX};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// What a share of the reserve is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Share {
    /// A plant's holds, or a tablet's seal. [`Disk::reserve`] sets its size.
    Urgent,
    /// What must be written before any room is freed: a plant's next floor, or a tablet's next log.
    Freeing,
}

/// How the names of each share's files begin.
const COMMIT_FILES: [&str; 5] = ["log.", "parity-log.", "end-of-log", "temporary.log", "manifest"];
const FREEING_FILES: [&str; 7] =
    ["successor.", "stump", "assured", "work-list", "leap", "index.checkpoint", "index.writers."];

#[derive(Default, Clone, Copy)]
struct Size {
    wanted_bytes: u64,
    kept_bytes: u64,
    /// While there are any, every file may use it.
    borrowers: u32,
}

/// The share that a file may use. It changes when a draft gets its name.
type Right = Arc<Mutex<Option<Share>>>;

pub struct Reserving {
    below: Arc<dyn Disk>,
    this: Weak<Reserving>,
    /// Whether each commit may use the urgent share. The owner must then refuse those that should not.
    serves_commits: bool,
    sizes: Mutex<[Size; 2]>,
    drafts: Mutex<BTreeMap<String, Right>>,
    /// Every write of a node passes through here, so this is where a disk that hangs shows.
    waits: Arc<Waits>,
}

impl Reserving {
    /// All that an earlier start has kept is in the urgent share at first.
    pub fn new(below: Arc<dyn Disk>, serves_commits: bool) -> Arc<Reserving> {
        let kept_bytes = below.reserved_bytes();
        let sizes = Mutex::new([Size { wanted_bytes: kept_bytes, kept_bytes, borrowers: 0 }, Size::default()]);
        let (drafts, waits) = Default::default();
        Arc::new_cyclic(|this| Reserving { below, this: this.clone(), serves_commits, sizes, drafts, waits })
    }

    pub fn kept_bytes(&self, share: Share) -> u64 {
        self.sizes.lock()[share as usize].kept_bytes
    }

    /// Whether a share is known to have less room than it should. This call does not wait for a resize that is under way.
    pub fn lacks_room(&self) -> bool {
        self.sizes.try_lock().is_some_and(|sizes| sizes.iter().any(|it| it.kept_bytes < it.wanted_bytes))
    }

    /// The free room, without any share that is lent.
    pub fn unreserved_bytes(&self) -> Option<u64> {
        self.below.free_bytes()
    }

    /// Sets the size of one share. If there is too little room, it keeps what there is and fails.
    pub fn keep(&self, share: Share, size_bytes: u64) -> io::Result<()> {
        let sizes = &mut *self.sizes.lock();
        sizes[share as usize].wanted_bytes = size_bytes;
        self.resize(sizes, share, size_bytes)
    }

    /// Sets the sizes of both, and shares out anew what is kept.
    pub fn divide(&self, urgent_bytes: u64, freeing_bytes: u64) {
        let sizes = &mut *self.sizes.lock();
        let all_bytes = urgent_bytes + freeing_bytes;
        let kept_bytes = self.below.reserve(all_bytes).map_or_else(|_| self.below.reserved_bytes(), |()| all_bytes);
        // Without room to free room, a node would be full for good.
        let urgent = urgent_bytes.min(kept_bytes.saturating_sub(freeing_bytes / 2));
        *sizes = [(urgent_bytes, urgent), (freeing_bytes, kept_bytes - urgent)]
            .map(|(wanted_bytes, kept_bytes)| Size { wanted_bytes, kept_bytes, borrowers: 0 });
    }

    /// Takes any free room that the shares lack.
    pub fn refill(&self) {
        let sizes = &mut *self.sizes.lock();
        for (share, fraction) in [(Share::Freeing, 2), (Share::Urgent, 1), (Share::Freeing, 1)] {
            let Size { wanted_bytes, kept_bytes, .. } = sizes[share as usize];
            if kept_bytes < wanted_bytes / fraction && self.below.free_bytes() != Some(0) {
                let _ = self.resize(sizes, share, wanted_bytes / fraction);
            }
        }
    }

    /// Lets every file use a share, which counts as free room until the result is dropped.
    #[must_use]
    pub fn lend(&self, share: Share) -> impl Drop {
        struct Loan<'a>(&'a Reserving, Share);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                self.0.sizes.lock()[self.1 as usize].borrowers -= 1;
            }
        }
        self.sizes.lock()[share as usize].borrowers += 1;
        Loan(self, share)
    }

    fn resize(&self, sizes: &mut [Size; 2], share: Share, size_bytes: u64) -> io::Result<()> {
        let other_bytes = sizes[1 - share as usize].kept_bytes;
        let resized = self.below.reserve(other_bytes + size_bytes);
        let all_bytes = if resized.is_ok() { other_bytes + size_bytes } else { self.below.reserved_bytes() };
        sizes[1 - share as usize].kept_bytes = other_bytes.min(all_bytes);
        sizes[share as usize].kept_bytes = all_bytes.saturating_sub(other_bytes).min(size_bytes);
        resized
    }

    /// Gives the file system up to so much of a share that is lent, or else of this one. False if those have nothing.
    fn give(&self, own: Option<Share>, size_bytes: u64) -> bool {
        let sizes = &mut *self.sizes.lock();
        let lent = [Share::Freeing, Share::Urgent].into_iter().filter(|it| sizes[*it as usize].borrowers > 0);
        let Some(share) = lent.chain(own).find(|it| sizes[*it as usize].kept_bytes > 0) else { return false };
        self.resize(sizes, share, sizes[share as usize].kept_bytes.saturating_sub(size_bytes)).is_ok()
    }

    /// How much a write needs depends on the file system, so each try gets an eighth more.
    fn with_room<T>(&self, own: Option<Share>, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut given_bytes = 0u64;
        loop {
            let step_bytes = (given_bytes / 8 + 1).next_multiple_of(PAGE_BYTES);
            match self.waits.during(&write) {
                Err(error) if is_full(&error) && self.give(own, step_bytes) => given_bytes += step_bytes,
                written => return written,
            }
        }
    }

    fn share_of(&self, name: &str) -> Option<Share> {
        let is_among = |starts: &[&str]| starts.iter().any(|start| name.starts_with(start));
        let urgent = (self.serves_commits && is_among(&COMMIT_FILES)).then_some(Share::Urgent);
        urgent.or(is_among(&FREEING_FILES).then_some(Share::Freeing))
    }

    fn handle(&self, file: Arc<dyn File>, right: Right) -> Arc<dyn File> {
        Arc::new(Handle { file, disk: self.this.clone(), right, waits: self.waits.clone() })
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Disk for Reserving {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(self.below.open(name)?, Arc::new(self.share_of(name).into())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let share = self.share_of(name);
        let (file, right) = (self.with_room(share, || self.below.create(name))?, Right::new(share.into()));
        if name.starts_with(TEMPORARY_PREFIX) {
            self.drafts.lock().insert(name.to_owned(), right.clone());
        }
        Ok(self.handle(file, right))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.with_room(self.share_of(to), || self.below.rename(from, to))?;
        self.drafts.lock().remove(from).inspect(|right| *right.lock() = self.share_of(to));
        self.refill();
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.with_room(self.share_of(to), || self.below.link(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.drafts.lock().remove(name);
        self.below.remove(name).inspect(|()| self.refill())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.below.list()
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.waits.during(|| self.below.sync_folder())
    }

    fn check_names(&self) -> io::Result<()> {
        self.below.check_names()
    }

    fn check_losses(&self) -> io::Result<()> {
        self.below.check_losses()
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        self.keep(Share::Urgent, size_bytes)
    }

    fn reserved_bytes(&self) -> u64 {
        self.below.reserved_bytes()
    }

    fn free_bytes(&self) -> Option<u64> {
        let lent_bytes: u64 = self.sizes.lock().iter().filter(|it| it.borrowers > 0).map(|it| it.kept_bytes).sum();
        self.below.free_bytes().map(|free| free.saturating_add(lent_bytes))
    }

    fn open_files_max(&self) -> usize {
        self.below.open_files_max()
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        self.below.map(name)
    }

    fn is_overlay(&self) -> bool {
        self.below.is_overlay()
    }

    fn is_stand_in(&self) -> bool {
        self.below.is_stand_in()
    }

    fn has_more_room(&self) -> bool {
        self.below.has_more_room()
    }

    fn note_mended(&self, name: &str) {
        self.below.note_mended(name);
    }

    fn standstill(&self) -> Option<Standstill> {
        self.waits.standstill()
    }

    fn give_way(&self) {
        self.waits.during(|| self.below.give_way());
    }

    fn park(&self, limit: Duration) {
        self.below.park(limit);
    }
}

struct Handle {
    file: Arc<dyn File>,
    /// An open file must not keep the folder locked.
    disk: Weak<Reserving>,
    right: Right,
    waits: Arc<Waits>,
}

impl File for Handle {
    fn size_bytes(&self) -> io::Result<u64> {
        self.file.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let write = || self.file.write_at(offset, bytes);
        self.waits.during(write).or_else(|error| {
            let share = *self.right.lock();
            self.disk.upgrade().filter(|_| is_full(&error)).ok_or(error)?.with_room(share, write)
        })
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.file.truncate(size_bytes).inspect(|()| self.disk.upgrade().iter().for_each(|disk| disk.refill()))
    }

    fn sync(&self) -> io::Result<()> {
        let synced = self.waits.during(|| self.file.sync());
        if *self.right.lock() == Some(Share::Urgent) {
            self.waits.on_commit_synced();
        }
        synced
    }

    fn sync_behind(self: Arc<Self>) -> Option<Syncing> {
        self.file.clone().sync_behind()
    }

    fn can_read(&self, offset: u64) -> bool {
        self.file.can_read(offset)
    }

    fn rest(&self, duration: Duration) {
        self.file.rest(duration);
    }

    fn note_lost_sector(&self) {
        self.file.note_lost_sector();
    }
}
