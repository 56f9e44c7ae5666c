//! What a tablet does in a pause: it gives back the memory that it took while it was busy, and seals ahead.

use super::Core;
use twinlaw_exchange::Class;

/// What has not been used for between one and two of these times is let go. An idle node wakes once a second.
const REST_MS: u64 = 900;

impl Core {
    pub(super) fn advance_rest(&mut self) {
        if self.now.steady_ms >= self.rested_ms + REST_MS && self.replica.can_rest() {
            self.rested_ms = self.now.steady_ms;
            self.job(Class::Heavy, |replica| replica.rest(), |_, ()| {});
        }
    }
}
