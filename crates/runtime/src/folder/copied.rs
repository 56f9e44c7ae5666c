//! Noticing that a store was put back from a copy. It may be old, so a plant must not vouch as the original did, and a tablet
//! may be sent calls that the original has saved.
//!
//! A copy has another folder, or at least another lock file: the store marks that file as changed whenever it writes, so a tool
//! that replaces only changed files replaces that one too. Each is known by its time of birth, which copying cannot set. That
//! time serves only as a name, and is never put in order with another, so no clock matters.
//!
//! Earlier releases neither marked nor noted the lock file. So a store that only they have run is judged once by their rule.
//!
//! This misses a snapshot, and a copy that is written over the same files.

use super::files::list_folder;
use crate::{Code, Replica, Result, Roles};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use twinlaw_exchange::Provenance;
use twinlaw_history::Role;
use twinlaw_history::cbor::Codec;
use twinlaw_replica::replica::UNCOPIED_NOTES;

/// The folder's birth, and [`Births::copied_file_ns`]. An earlier release goes by both after a roll back.
const NOTE: &str = "births";
const LOCK_NOTE: &str = "lock-birth";

pub(super) struct Births {
    folder_ns: Option<u64>,
    lock_ns: Option<u64>,
    had_lock: bool,
    /// The latest birth of a file that was given an earlier time of change, as one is that `rsync -a` has replaced.
    copied_file_ns: u64,
}

pub(super) fn since_1970_ns(time: SystemTime) -> Option<u64> {
    time.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

/// The inode's last change, which copying cannot set.
fn ctime_ns(file: &Metadata) -> Option<u64> {
    file.ctime().checked_mul(1_000_000_000)?.checked_add(file.ctime_nsec())?.try_into().ok()
}

impl Births {
    /// Call this before anything is written to the store. `had_lock` says that the lock file was there before this start. One
    /// that an operator has removed is no sign of a copy.
    pub fn of(store: &Path, had_lock: bool) -> Option<Births> {
        let birth_ns = |path: &Path| since_1970_ns(path.metadata().ok()?.created().ok()?);
        let if_copied = |path: &PathBuf| {
            let (born_ns, file) = (birth_ns(path)?, path.metadata().ok()?);
            // A write under a clock that was set back also puts the inode's last change before its birth.
            (since_1970_ns(file.modified().ok()?)? < born_ns && ctime_ns(&file)? >= born_ns).then_some(born_ns)
        };
        let copied_file_ns = list_folder(store).unwrap_or_default().iter().filter_map(if_copied).max().unwrap_or(0);
        let lock_ns = birth_ns(&store.join(twinlaw_store::LOCK_FILE));
        Some(Births { folder_ns: Some(birth_ns(store)?), lock_ns, had_lock, copied_file_ns })
    }

    /// Where files have no time of birth, as on Android. Nothing writes to the lock file there, so its inode's last change names
    /// it. A change of owner passes for a copy, which costs a tablet a generation and puts a plant in doubt.
    pub fn by_lock_file(store: &Path, role: Role) -> Option<Births> {
        let changed_ns = Some(ctime_ns(&store.join(twinlaw_store::LOCK_FILE).metadata().ok()?)?);
        // Earlier releases noted that time for a tablet's folder, and nothing for a plant.
        let (folder_ns, lock_ns) = if role == Role::Tablet { (changed_ns, None) } else { (None, changed_ns) };
        Some(Births { folder_ns, lock_ns, had_lock: true, copied_file_ns: 0 })
    }

    /// The store that a start with a `mark` has made is no copy. A tablet's store that is new at any start but the first in its
    /// own folder has been wiped.
    pub fn distrust_if_new(self, replica: &Replica, mark: Option<Provenance>, has_run: bool) -> Result<()> {
        let (is_tablet, first_start) = (replica.role() == Role::Tablet, mark == Some(Provenance::New));
        let noted = replica.note(NOTE).and_then(|bytes| <(u64, u64)>::from_cbor(&bytes).ok());
        if is_tablet && let Err(error) = replica.as_tablet().note_upgrade(noted.is_some()) {
            tracing::warn!(%error, "cannot note whether an earlier release made this folder");
        }
        let lock = self.lock_ns.map(|birth_ns| birth_ns.to_cbor());
        let has_other_folder = self.folder_ns.is_some() && self.folder_ns != noted.map(|(folder_ns, _)| folder_ns);
        let has_other_files = match replica.note(LOCK_NOTE) {
            Some(noted) => self.had_lock && lock.as_ref().is_some_and(|lock| noted != lock[..]),
            None => noted.is_some_and(|(_, file_ns)| file_ns < self.copied_file_ns),
        };
        let mut settled = Ok(());
        if has_other_folder || has_other_files {
            let is_backup = replica.generation() > 0;
            replica.tablet().inspect(|tablet| tablet.forget_served());
            if !is_tablet && (matches!(mark, None | Some(Provenance::Lost)) || noted.is_some() || has_other_files) {
                replica.forget_notes(&UNCOPIED_NOTES);
            }
            let raised = if is_tablet && (noted.is_some() || (!first_start && replica.generation() == 0)) {
                replica.raise_generation(1).and(replica.as_tablet().forget_what_was_served())
            } else {
                Ok(())
            };
            // A store that has lost only its notes still has its history.
            let has_lost =
                is_tablet && (noted.is_some() || is_backup || (has_run && mark.is_none() && replica.entries() == 0));
            let now_ms = since_1970_ns(SystemTime::now()).map_or(i64::MAX, |ns| (ns / 1_000_000) as i64);
            let raised = if has_lost { replica.as_tablet().forget_past(now_ms).and(raised) } else { raised };
            let births = self.folder_ns.map(|folder_ns| (folder_ns, self.copied_file_ns).to_cbor());
            settled = raised.and_then(|()| replica.set_note(NOTE, births.as_deref()));
        }
        match settled.and_then(|()| replica.set_note(LOCK_NOTE, lock.as_deref())) {
            // A tablet must deliver whatever is wrong with its disk.
            Err(error) if is_tablet => tracing::warn!(%error, "cannot note which copy of the folder this is"),
            // A full disk must not keep the plant from starting. The next start has the same doubt.
            Err(error) if error.kind() == Code::DiskFull => {}
            saved => saved?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_store::{LOCK_FILE, RealDisk};

    #[test]
    fn with_no_times_of_birth_a_copy_is_told_from_a_restart() {
        let [store, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let start = |store: &Path| {
            // The kernel's clock for files is coarse.
            std::thread::sleep(std::time::Duration::from_millis(50));
            let _open = RealDisk::open(store).unwrap();
            Births::by_lock_file(store, Role::Tablet).unwrap().folder_ns
        };
        let first_ns = start(store.path());
        assert_eq!(start(store.path()), first_ns);
        std::fs::copy(store.path().join(LOCK_FILE), copy.path().join(LOCK_FILE)).unwrap();
        assert_ne!(start(copy.path()), first_ns);
    }
}
