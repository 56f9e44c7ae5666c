//! A suffix that has come whole, and that either of two jobs may be the first to verify.

use std::sync::{Arc, Mutex, Weak};
use twinlaw_store::{Error, Source, Spool, Store, Verified};

/// Suffixes of about this many bytes in all are verified together, which makes their signatures cheaper.
const TOGETHER_BYTES: u64 = 32 << 10;

pub(crate) struct Arrival {
    spool: Arc<Spool>,
    pub is_file: bool,
    /// None until it has been tried. A failure is not kept: the suffix may only have lacked an enrolment that an earlier
    /// one brings.
    verified: Mutex<Option<Option<Arc<Verified>>>>,
}

impl Arrival {
    pub fn new(spool: Spool, is_file: bool) -> Arrival {
        Arrival { spool: Arc::new(spool), is_file, verified: Mutex::default() }
    }

    pub fn spool(&self) -> &Spool {
        &self.spool
    }

    pub fn weak_spool(&self) -> Weak<Spool> {
        Arc::downgrade(&self.spool)
    }

    /// Waits if another job is verifying it just now.
    pub fn verify(&self, store: &Store) -> Result<Arc<Verified>, Error> {
        let mut slot = self.verified.lock().expect("a panic ends the process");
        let verified = match slot.get_or_insert(None) {
            Some(verified) => verified,
            none => none.insert(store.verify(self.spool.clone(), Source::Peer)?.into()),
        };
        verified.require_decree(&store.snapshot()).map(|()| verified.clone())
    }

    /// Verifies those that no job has tried or is trying. It only saves time: [`Arrival::verify`] finds any failure again.
    pub fn verify_early<'a>(mut arrivals: impl Iterator<Item = &'a Arc<Arrival>>, store: &Store) {
        loop {
            let (mut slots, mut spools, mut size_bytes) = (Vec::new(), Vec::new(), 0);
            while size_bytes < TOGETHER_BYTES
                && let Some(arrival) = arrivals.next()
            {
                if let Some(slot) = arrival.verified.try_lock().ok().filter(|slot| slot.is_none()) {
                    slots.push(slot);
                    spools.push(arrival.spool.clone());
                    size_bytes += arrival.spool.len();
                }
            }
            if slots.is_empty() {
                return;
            }
            for (mut slot, verified) in slots.into_iter().zip(store.verify_all(spools)) {
                *slot = Some(verified.ok().map(Arc::new));
            }
        }
    }
}
