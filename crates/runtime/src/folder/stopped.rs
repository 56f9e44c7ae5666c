//! Looking at a node that does not run. Nothing in its folder changes: only a start repairs it.

use super::{DataFolder, FolderLock, Manifest, Report, mark};
use crate::{Code, Error, Replica, Result, Verification};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_store::{Disk, MemoryDisk, Overlay, RealDisk};

struct Stopped {
    replica: Replica,
    overlay: Arc<Overlay>,
    _lock: FolderLock,
}

impl DataFolder {
    /// Fails if a start would have to give anything up.
    fn open_stopped(&self) -> Result<Stopped> {
        let (_lock, store, mark) = (self.lock()?, self.store_path(), mark::read(&self.path)?);
        let has_files = |disk: &RealDisk| !disk.list().is_ok_and(|files| files.is_empty());
        let disk: Arc<dyn Disk> = match RealDisk::open_to_read(&store)?.filter(has_files) {
            Some(disk) => Arc::new(disk),
            None if mark.is_none() => {
                let detail = format!(
                    "{} is missing or empty: this {} has lost its history, or has none yet",
                    store.display(),
                    self.identity()?.role()
                );
                return Err(Error::new(Code::Damaged, detail));
            }
            None => Arc::new(MemoryDisk::new(0)),
        };
        let overlay = Arc::new(Overlay::new(disk));
        let (identity, seed, options) = self.new_life()?;
        let replica = crate::open_replica(overlay.clone(), identity, seed, options)?;
        replica.settle_provenance(mark)?;
        Ok(Stopped { replica, overlay, _lock })
    }

    /// As [`Replica::verify`]. Damage that a running node would undo is a fault too, since it stays.
    pub fn verify_stopped(&self, report: Report<'_>) -> Result<Verification> {
        let mut found = Verification::default();
        match self.open_stopped() {
            Err(error) if error.kind() == Code::Damaged => found.fault(error),
            Err(error) => return Err(error),
            Ok(stopped) => {
                found = stopped.replica.verify(&mut |step| report(step.stage, step.done, step.total))?;
                let remedy = "Nothing is lost: start the node and verify it again, which mends that";
                stopped
                    .overlay
                    .mended()
                    .iter()
                    .for_each(|file| found.fault(format!("store/{file} is damaged. {remedy}")));
            }
        }
        Ok(found)
    }

    /// As [`DataFolder::back_up`]. It also names the store's files that have damage, which the copy does not.
    pub fn back_up_stopped(&self, backup: &Path, report: Report<'_>) -> Result<(Manifest, BTreeSet<String>)> {
        let stopped = self.open_stopped()?;
        if stopped.replica.role() == Role::Plant && stopped.replica.is_restored() {
            let detail = "this plant was restored, and has not caught up: start it, and back it up once it is ready";
            return Err(Error::new(Code::CatchingUp, detail));
        }
        Ok((self.write_backup(&stopped.replica, backup, report)?, stopped.overlay.mended()))
    }
}
