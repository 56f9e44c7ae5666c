//! What a node has lost from its disk, and what follows from that.

use super::Replica;
use crate::{Code, Error, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use twinlaw_exchange::{Provenance, STANDING_NOTE};
use twinlaw_history::Role;
use twinlaw_store::{Disk, Loss, Manifest, StandIn, is_unreadable};

/// A folder has a file that starts with one of these only if a start has made all of its logs. So it is with notes in its manifest.
const SIGNS_OF_USE: [&str; 4] = ["notes", "work-list", "index.checkpoint", "parity-"];

/// Opening a log that has no file left makes an empty one, so this must come first.
pub(super) fn record_missing_logs(disk: &Arc<dyn Disk>, role: Role) -> Result<()> {
    let files = disk.list().map_err(twinlaw_store::Error::from)?;
    let has = |prefix: &str| files.iter().any(|file| file.starts_with(prefix));
    let logs = ["log", "shelf"].into_iter().chain((role == Role::Tablet).then_some("journal"));
    for log in logs.filter(|log| !has(&format!("{log}.v"))) {
        let manifest = Manifest::read(disk.clone())?;
        if SIGNS_OF_USE.into_iter().any(has) || !manifest.notes().is_empty() {
            manifest.record(&Loss::at(log, 0))?;
        }
    }
    Ok(())
}

/// The files that are mapped, by the start of their names, each kind with the file that lists them.
const MAPPED: [(&str, &str); 2] = [("index.segment.", "index.checkpoint"), ("catalogue.segment.", "catalogue")];
/// How much of each kind a start reads. It is the whole process's, as the handler of a signal is.
static PROBED_BYTES_MAX: AtomicU64 = AtomicU64::new(u64::MAX);
/// The same where a bad page costs only one death. That is far more than a tablet with a work list has.
const QUICKLY_PROBED_BYTES: u64 = 256 << 20;

/// A mapped page that the disk cannot read ends the process, and a program that embeds a node would meet it at every start.
/// So the files are read first, and made again from the log if that fails.
pub(super) fn forget_unreadable_indexes(disk: &dyn Disk) -> twinlaw_store::Result<()> {
    let (files, mut buffer) = (disk.list()?, vec![0; 64 << 10]);
    for (prefix, list) in MAPPED.into_iter().filter(|(_, list)| files.iter().any(|file| file == list)) {
        let mut left_bytes = PROBED_BYTES_MAX.load(Ordering::Relaxed);
        let mut read = |name: &String| {
            let file = disk.open(name)?;
            let size_bytes = file.size_bytes()?.min(left_bytes);
            left_bytes -= size_bytes;
            (0..size_bytes).step_by(buffer.len()).try_for_each(|offset| {
                let length = (size_bytes - offset).min(buffer.len() as u64) as usize;
                file.read_at(offset, &mut buffer[..length])
            })
        };
        if files
            .iter()
            .filter(|name| name.starts_with(prefix))
            .any(|name| read(name).is_err_and(|it| is_unreadable(&it)))
        {
            disk.note_mended(&format!("{prefix}*"));
            disk.remove(list).and_then(|()| disk.sync_folder())?;
        }
    }
    Ok(())
}

const NO_ROOM: &str =
    "the disk had no room to repair the store, so this node runs on a repair in memory, and saves nothing";

/// A line for an operator.
pub fn describe_loss(loss: &Loss) -> String {
    let what = match loss.place() {
        place if loss.is_in_doubt() => &format!(
            "the last write to the {place} may be lost, since nothing shows that it was not acknowledged. {}",
            if place == "journal" {
                "See if the latest patches are there"
            } else {
                "If so, it comes back only from another node"
            }
        ),
        "journal" => {
            "some saved patches cannot be read, so record them again. Later patches about the same parts have new ids"
        }
        "log" => {
            &format!("the log was damaged at byte {}. What it lost comes back only from another node", loss.position())
        }
        "shelf" => "suffixes on the shelf were lost, and come back only if another node sends them again",
        "worklist" => "the work list was lost, so give it to this tablet again",
        _ => "what this node remembered of the others was lost, and it learns that again",
    };
    format!(
        "{what}. What is left is in store/{}: remove that file to accept the loss, and to clear this report",
        loss.file
    )
}

impl Replica {
    /// Says that this process removes the lists of mapped files if it dies of `SIGBUS`, so a start need not read them all.
    pub fn rely_on_bus_error_handler() {
        PROBED_BYTES_MAX.store(QUICKLY_PROBED_BYTES, Ordering::Relaxed);
    }

    /// Opens the data of a node that is to run. If the disk has no room for its recovery, that is done in memory.
    /// The node then serves and delivers what it has, and refuses to save anything.
    pub fn open_despite_a_full_disk(
        disk: Arc<dyn Disk>,
        open: impl Fn(Arc<dyn Disk>) -> Result<Replica>,
    ) -> Result<Replica> {
        // A try that runs out of room may have finished the cut.
        match open(disk.clone())
            .or_else(|error| if error.kind() == Code::DiskFull { open(disk.clone()) } else { Err(error) })
        {
            Err(error) if error.kind() == Code::DiskFull => {
                tracing::error!(%error, "{NO_ROOM}");
                let stand_in = Arc::new(StandIn::new(disk));
                open(stand_in.clone()).inspect(|_| stand_in.close())
            }
            opened => opened,
        }
    }

    /// A line for an operator, if that is how it was started.
    pub fn want_of_room(&self) -> Option<String> {
        self.disk.is_stand_in().then(|| format!("{NO_ROOM}. Make room, and it tries again by itself"))
    }

    /// What this or an earlier start has lost, and no operator has accepted.
    pub fn losses(&self) -> Result<Vec<Loss>> {
        let may_have = self.had_losses || self.store.losses_found() > 0;
        Ok(if may_have { Loss::all(&*self.disk)? } else { Vec::new() })
    }

    /// Fails if it knows that it may lack some of what it has acknowledged.
    pub fn require_whole(&self) -> Result<()> {
        let lacks = |code, cause| Err(Error::new(code, format!("this node may lack what it acknowledged: {cause}")));
        if let Some(loss) = self.losses()?.iter().find(|loss| loss.place() != "notes") {
            return lacks(Code::Damaged, describe_loss(loss));
        }
        if (self.provenance() == Provenance::Lost && !self.is_ready()) || self.is_empty_since_a_wipe() {
            return lacks(
                Code::CatchingUp,
                "it has an empty store in place of a lost one, and has not caught up".into(),
            );
        }
        Ok(())
    }

    /// Whether this is a plant that has never been ready with a disk that may be an old copy.
    pub fn is_unproven_copy(&self) -> bool {
        self.provenance() == Provenance::Copied && !self.is_ready() && self.note(STANDING_NOTE).is_none()
    }

    /// The same, unless that disk is its first, and so has forgotten nothing.
    pub fn is_restored(&self) -> bool {
        self.is_unproven_copy() && !self.has_first_store()
    }
}
