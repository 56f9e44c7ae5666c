//! The jobs that the intake hands out.

use super::arrival::Arrival;
use super::{Fate, Origin, Source, import};
use crate::Host;
use std::sync::Arc;

pub(crate) enum Work {
    Import(Import),
    /// Its batch, if it has one, then has only to be committed.
    Verify(Early, Option<Batch>),
}

/// What one job takes from a queue.
pub(crate) struct Batch {
    pub source: Source,
    pub origins: Vec<Origin>,
    pub(super) arrivals: Vec<Arc<Arrival>>,
    pub(super) bytes: u64,
    pub(super) shelve: bool,
    /// Its source can wait while old history is fetched for it.
    pub(super) may_wait: bool,
    /// When it left its queue.
    pub(super) taken_ms: u64,
}

impl Batch {
    /// Whether its import has left some suffixes for later.
    pub fn is_cold(&self) -> bool {
        !self.arrivals.is_empty()
    }
}

/// Batches that share one fsync. They agree on whether to shelve.
pub(crate) struct Import {
    pub batches: Vec<Batch>,
    pub sharing: Sharing,
}

/// Which line an import is from. Each line but the first has one job at a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sharing {
    Alone,
    Small,
    Large,
}

impl Import {
    pub(super) fn single(batch: Batch) -> Import {
        Import { batches: vec![batch], sharing: Sharing::Alone }
    }

    /// The fate of each suffix, in order. Only a `whole`-history node admits them. The batches keep those that are cold.
    pub fn run(&mut self, host: &dyn Host, whole: bool) -> Vec<Fate> {
        // Sources that share a commit do not wait for each other's fetches. But nothing would answer a file later.
        let may_wait = |it: &Batch| it.may_wait && (self.batches.len() == 1 || matches!(it.source, Source::File(_)));
        let may_wait = self.batches.iter().any(may_wait);
        let arrivals = self.batches.iter().flat_map(|batch| &batch.arrivals).cloned().collect();
        let handed = self.batches.iter().flat_map(|batch| &batch.origins).map(|origin| origin.handed);
        let fates = import::import(host, arrivals, handed, whole, self.batches[0].shelve, may_wait);
        let mut each = fates.iter();
        self.batches.iter_mut().for_each(|batch| batch.arrivals.retain(|_| matches!(each.next(), Some(Fate::Cold))));
        fates
    }
}

/// Suffixes to verify ahead of their import.
pub(crate) struct Early(pub(super) Vec<Arc<Arrival>>);

impl Early {
    pub fn run(self, host: &dyn Host) {
        Arrival::verify_early(self.0.iter(), host.store());
    }
}
