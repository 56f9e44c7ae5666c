//! Whether a node's disk keeps it from doing its job.

use super::Replica;
use crate::{Code, Error, Result};
use twinlaw_exchange::{Deferral, Delay};

/// A plant with less room than this cannot count on saving even one tick with its parity.
const FREE_BYTES_MIN: u64 = 64 << 10;

/// Why a plant could not save history that a peer has.
pub(super) struct Unsaved {
    cause: Deferral,
    is_at_a_plant: bool,
}

impl Unsaved {
    fn refusal(&self, outcome: &str) -> Error {
        let Deferral { delay, reason } = &self.cause;
        let code = if *delay == Delay::DiskFull { Code::DiskFull } else { Code::Storage };
        Error::new(code, format!("this plant cannot save other nodes' history, so {outcome}: {reason}"))
    }
}

impl Replica {
    /// Says why a plant could not save history that a peer has, for as long as it lacks that.
    pub fn set_unsaved_history(&self, cause: Option<Deferral>, is_at_a_plant: bool) {
        *self.unsaved_history.lock() = cause.map(|cause| Unsaved { cause, is_at_a_plant });
    }

    /// A plant that knows that it lacks some of the other plants' history shows no part as released.
    pub(crate) fn refuse_doubtful_release(&self, part: &str) -> Result<()> {
        let refuse =
            |it: &Unsaved| it.refusal(&format!("part {part:?} may no longer be released. Read it at another plant"));
        let Some(refusal) = self.unsaved_history.lock().as_ref().filter(|it| it.is_at_a_plant).map(refuse) else {
            return Ok(());
        };
        let status = self.reader().state(part, None, |state, _| state.status())?;
        if status == Some(twinlaw_laws::Status::Released) { Err(refusal) } else { Ok(()) }
    }

    /// The same for a list that shows these parts as released.
    pub(crate) fn refuse_doubtful_releases<'a>(&self, mut released: impl Iterator<Item = &'a String>) -> Result<()> {
        released.try_for_each(|part| self.refuse_doubtful_release(part))
    }

    /// The same for an answer that rests on parts which it does not name, or has yet to read.
    pub fn refuse_doubtful_answer(&self) -> Result<()> {
        let refuse = |it: &Unsaved| Err(it.refusal("its parts may no longer be released. Ask another plant"));
        self.unsaved_history.lock().as_ref().filter(|it| it.is_at_a_plant).map_or(Ok(()), refuse)
    }

    pub fn obstacle_to_catching_up(&self) -> Option<Error> {
        self.unsaved_history.lock().as_ref().filter(|it| it.is_at_a_plant).map(|it| it.refusal("it cannot catch up"))
    }

    /// Call it last before a stop, so that the next start reports what another program has cut off a log.
    pub fn look_for_cuts(&self) {
        let of_journal = self.offline().map_or(Ok(()), |tablet| tablet.look_for_cut(true));
        if let Err(error) = self.store.look_for_cuts().map_err(Error::from).and(of_journal) {
            tracing::warn!(%error, "cannot check that the logs are whole");
        }
    }

    /// For the status. Unlike a health check, it waits for a journal that is in use.
    pub fn disk_problem(&self) -> Option<String> {
        let of_journal = || self.offline().map_or(Ok(()), |tablet| tablet.look_for_cut(true));
        let problem = self.require_working_disk().and_then(|()| of_journal()).err();
        problem.map(|error| error.to_string()).or_else(|| self.offline()?.want_of_room(self))
    }

    /// Fails if the store's files have been taken away, or if a plant cannot save history. A tablet with a full disk
    /// still delivers, and says so to each call that it refuses.
    pub fn require_working_disk(&self) -> Result<()> {
        self.disk.check_names().map_err(twinlaw_store::Error::from)?;
        // The node may be killed before it next writes. If this fails, that write says why.
        let _ = self.store.look_for_cuts();
        if self.store.is_cut_short() {
            return Err(Error::new(Code::Storage, "a log has been cut short, so the node is about to restart"));
        }
        if let Some(tablet) = self.offline() {
            return tablet.look_for_cut(false);
        }
        if let Some(unsaved) = &*self.unsaved_history.lock() {
            return Err(unsaved.refusal("its readings may be old"));
        }
        if let Some(detail) = self.want_of_room() {
            return Err(Error::new(Code::DiskFull, detail));
        }
        self.room().require_all()?;
        let is_full = self.disk.free_bytes().is_some_and(|free| free < FREE_BYTES_MIN);
        if is_full { Err(Error::new(Code::DiskFull, "the disk is full")) } else { Ok(()) }
    }
}
