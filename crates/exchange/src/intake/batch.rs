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

    /// The fate of each suffix, in order. Only a `whole`-history node admits them.
    pub fn run(&mut self, host: &dyn Host, whole: bool) -> Vec<Fate> {
        let arrivals = self.batches.iter_mut().flat_map(|batch| std::mem::take(&mut batch.arrivals)).collect();
        import::import(host, arrivals, whole, self.batches[0].shelve)
    }
}

/// Suffixes to verify ahead of their import.
pub(crate) struct Early(pub(super) Vec<Arc<Arrival>>);

impl Early {
    pub fn run(self, host: &dyn Host) {
        Arrival::verify_early(self.0.iter(), host.store());
    }
}
