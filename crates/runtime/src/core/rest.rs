//! What a node does in a pause. A tablet gives back the memory that it took while it was busy, and seals ahead. A plant grows its reserve.

use super::Core;
use twinlaw_exchange::Class;

/// What has not been used for between one and two of these times is let go.
const REST_MS: u64 = 1_000;

impl Core {
    pub(super) fn advance_rest(&mut self) {
        if self.now.steady_ms >= self.rested_ms + REST_MS && self.replica.can_rest() {
            self.rested_ms = self.now.steady_ms;
            self.job(Class::Heavy, |replica| replica.rest(), |_, ()| {});
        }
    }

    /// An idle tablet sleeps for seconds, and a rest or an upkeep that has failed may need another soon.
    pub(super) fn chores_wake_ms(&self) -> Option<u64> {
        let due = self.upkeep_due_ms.into_iter().flatten().chain([self.rested_ms + REST_MS]);
        due.filter(|due_ms| *due_ms > self.now.steady_ms).min()
    }
}
