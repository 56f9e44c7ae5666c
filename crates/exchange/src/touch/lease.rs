//! What a tick needs to know of being in touch, in a form that it can take to another thread.

use super::TOUCH_MS;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use twinlaw_history::{SealNumber, WriterId};
use twinlaw_store::Verified;

#[derive(Clone)]
pub struct Lease {
    pub(super) until_ms: u64,
    /// When the plants that count last changed.
    pub(super) changed_ms: u64,
    /// This may be set at any moment.
    pub(super) is_withdrawn: Arc<AtomicBool>,
    /// How far other plants have lately said that they have admitted the chains which only wait here.
    pub(super) admitted_elsewhere: BTreeMap<WriterId, SealNumber>,
}

impl Lease {
    /// Whether the plant still holds every order that a majority held 5 s before this time.
    pub fn covers(&self, steady_ms: u64) -> bool {
        steady_ms < self.until_ms && !self.is_withdrawn.load(SeqCst)
    }

    /// Whether it rests on questions that were sent after this time. Only then is it sure that the machine has not
    /// stood still, with its clocks, between those questions and that time. An echo from before a handover may lack what
    /// was handed over, so the questions must be newer than that too.
    pub fn is_newer_than(&self, steady_ms: u64) -> bool {
        steady_ms.max(self.changed_ms) + TOUCH_MS < self.until_ms
    }

    /// Whether this is a tick that another plant has admitted, so that its causes are on their way.
    pub fn is_admitted_elsewhere(&self, deferred: &Verified) -> bool {
        let highest = |writer| self.admitted_elsewhere.get(writer).copied();
        deferred.seals().last().is_some_and(|seal| Some(seal.tip.number) <= highest(&seal.writer))
    }
}
