//! Whether a disk is getting on with what it has been asked, without a clock and without asking the disk.

use parking_lot::Mutex;

/// The oldest write or sync that has not returned, and how many syncs of commits have. While this stays the same, one call
/// hangs and no commit ends. A disk that is only busy keeps changing it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Standstill {
    pub call: u64,
    pub commit_syncs: u64,
}

#[derive(Default)]
pub(super) struct Waits(Mutex<Calls>);

#[derive(Default)]
struct Calls {
    begun: u64,
    /// The oldest first.
    open: Vec<u64>,
    commit_syncs: u64,
}

impl Waits {
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let calls = &mut *self.0.lock();
            calls.begun += 1;
            calls.open.push(calls.begun);
            calls.begun
        };
        let result = call();
        self.0.lock().open.retain(|open| *open != number);
        result
    }

    pub fn on_commit_synced(&self) {
        self.0.lock().commit_syncs += 1;
    }

    pub fn standstill(&self) -> Option<Standstill> {
        let calls = self.0.lock();
        Some(Standstill { call: *calls.open.first()?, commit_syncs: calls.commit_syncs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_commit_or_its_own_end_changes_what_a_hung_call_shows() {
        let waits = Waits::default();
        waits.during(|| {
            let first = waits.standstill();
            waits.during(|| {});
            assert!(first.is_some() && waits.standstill() == first);
            waits.on_commit_synced();
            assert_ne!(waits.standstill(), first);
        });
        assert_eq!(waits.standstill(), None);
    }
}
