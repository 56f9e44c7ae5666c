//! The merge runtime: a tablet saves patches in its journal, and seals them into packs for an exchange.

mod group;
mod journal;
mod keys;
mod record;
mod recover;
mod seal;
mod stage;
mod unsealed;
mod unsent;
pub(crate) mod work_list;

pub use record::{RECORD_BYTES_MAX, Recorded};
pub use work_list::WORK_LIST_PARTS_MAX;

pub(crate) use journal::Journal;
pub(crate) use unsealed::UnsealedLane;

use crate::{Code, Error, Replica, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_history::{Nonce, WriterId};
use twinlaw_store::{Disk, Snapshot};

/// What a tablet has and a plant does not.
pub(crate) struct Tablet {
    pub journal: Mutex<Journal>,
    /// What this start could not read of the journal, or had to change in it.
    pub losses: Vec<String>,
    calls: group::Group<record::Call, Result<Recorded>>,
    connected: AtomicBool,
    /// Held while the work list is written, so that its readers need not wait for the disk.
    following: Mutex<()>,
}

impl Tablet {
    pub fn open(disk: Arc<dyn Disk>, life: (WriterId, Nonce), snapshot: &Snapshot) -> Result<Tablet> {
        let (journal, losses) = Journal::open(disk, life, snapshot)?;
        Ok(Tablet {
            journal: Mutex::new(journal),
            losses,
            calls: group::Group::new(),
            connected: AtomicBool::new(false),
            following: Mutex::default(),
        })
    }
}

impl Replica {
    fn tablet(&self, refusal: &str) -> Result<&Tablet> {
        self.tablet.as_ref().ok_or_else(|| Error::new(Code::WrongRole, refusal))
    }

    /// Says that the caller seals and sends what is recorded, so that `record` need not seal at its size limit.
    pub fn set_connected(&self, connected: bool) {
        if let Some(tablet) = &self.tablet {
            tablet.connected.store(connected, Ordering::Relaxed);
        }
    }

    pub fn unsealed_entries(&self) -> u64 {
        self.reader().unsealed_entries()
    }
}
