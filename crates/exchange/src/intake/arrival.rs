//! A suffix that has come whole, and that either of two jobs may be the first to verify.

use std::sync::{Arc, OnceLock};
use twinlaw_store::{Error, Source, Spool, Store, Verified};

pub(crate) struct Arrival {
    spool: Arc<Spool>,
    /// A failure is not kept: the suffix may only have lacked an enrolment that an earlier one brings.
    verified: OnceLock<Option<Arc<Verified>>>,
}

impl Arrival {
    pub fn new(spool: Spool) -> Arrival {
        Arrival { spool: Arc::new(spool), verified: OnceLock::new() }
    }

    pub fn spool(&self) -> &Spool {
        &self.spool
    }

    /// Waits if another job is verifying it just now.
    pub fn verify(&self, store: &Store) -> Result<Arc<Verified>, Error> {
        let mut failure = None;
        let first = self.verified.get_or_init(|| self.attempt(store).map_err(|error| failure = Some(error)).ok());
        match (first, failure) {
            (Some(verified), _) => Ok(verified.clone()),
            (None, Some(error)) => Err(error),
            (None, None) => self.attempt(store),
        }
    }

    /// Only saves time: [`Arrival::verify`] finds any failure again.
    pub fn verify_early(&self, store: &Store) {
        self.verified.get_or_init(|| self.attempt(store).ok());
    }

    fn attempt(&self, store: &Store) -> Result<Arc<Verified>, Error> {
        store.verify(self.spool.clone(), Source::Peer).map(Arc::new)
    }
}
