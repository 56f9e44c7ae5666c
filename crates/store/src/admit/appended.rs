//! History that has been appended, and that a failed sync may yet undo.

use crate::{Error, LogPosition, Result, Snapshot};
use parking_lot::RecursiveRwLockReadGuard;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

/// A store's time until its next failed round. After that, other batches take the positions that were not durable.
pub(crate) struct Epoch {
    durable_end: AtomicU64,
    failure: OnceLock<(io::ErrorKind, String)>,
}

impl Epoch {
    pub fn new(durable_end: u64) -> Arc<Epoch> {
        Arc::new(Epoch { durable_end: durable_end.into(), failure: OnceLock::new() })
    }

    pub(super) fn reach(&self, durable_end: u64) {
        self.durable_end.store(durable_end, SeqCst);
    }

    pub(super) fn fail(&self, error: &Error) {
        self.failure.get_or_init(|| match error {
            Error::Full(cause) | Error::Io(cause) => (cause.kind(), cause.to_string()),
            other => (io::ErrorKind::Other, other.to_string()),
        });
    }
}

/// Stands for all that one snapshot has. It is *durable* once it may be shown and acknowledged, and else ends *undone*.
#[derive(Clone)]
pub struct Appended {
    pub(super) epoch: Arc<Epoch>,
    pub(super) end: u64,
}

impl Appended {
    pub fn is_durable(&self) -> bool {
        self.end <= self.epoch.durable_end.load(SeqCst)
    }

    pub fn is_undone(&self) -> bool {
        self.epoch.failure.get().is_some() && !self.is_durable()
    }

    /// The part of it up to the end of the batch that has this position.
    pub fn through(&self, position: LogPosition) -> Appended {
        let end = if position.archived().is_some() { 0 } else { position.0 + 1 };
        Appended { epoch: self.epoch.clone(), end: self.end.min(end) }
    }

    pub(super) fn outcome(&self) -> Option<Result<()>> {
        let failure = self.epoch.failure.get();
        let refusal = |(kind, text): &(_, String)| Err(io::Error::new(*kind, text.clone()).into());
        if self.is_durable() { Some(Ok(())) } else { failure.map(refusal) }
    }
}

impl Snapshot {
    pub fn appended(&self) -> Appended {
        Appended { epoch: self.epoch.clone(), end: self.position().0 }
    }

    /// As [`Snapshot::position`], for what is durable by now.
    pub fn durable_position(&self) -> LogPosition {
        LogPosition(self.position().0.min(self.epoch.durable_end.load(SeqCst)))
    }
}

/// All that has been appended, durable or not, for work that a commit will follow. Nothing of it may be shown.
///
/// No batch is taken off the log while this lives, so a clone of its snapshot must not outlive it, and its holder must
/// neither take the commit lock nor wait for a commit.
pub struct Ahead<'a> {
    pub(super) snapshot: Snapshot,
    pub(super) _no_undoing: RecursiveRwLockReadGuard<'a, ()>,
}

impl std::ops::Deref for Ahead<'_> {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.snapshot
    }
}
