//! The time that a plant leaves between the shifts that it pulls from other plants, while its orders are short of it.

/// A smaller shift costs as much as this for its messages and its commit. A larger one holds up others no longer than that.
const COUNTED_BYTES: (u64, u64) = (32 << 10, 1 << 20);
/// Pulls are looked at only now and then, so this much time that has gone unused can be made up for.
const CREDIT_MS: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Spacing {
    pub ms_per_mib: u64,
    next_ms: u64,
}

impl Spacing {
    pub fn allows(&self, now_ms: u64) -> bool {
        self.next_ms <= now_ms
    }

    pub fn on_pull(&mut self, now_ms: u64, size_bytes: u64) {
        let space_ms = (size_bytes.clamp(COUNTED_BYTES.0, COUNTED_BYTES.1) * self.ms_per_mib) >> 20;
        self.next_ms = self.next_ms.max(now_ms.saturating_sub(CREDIT_MS)) + space_ms;
    }
}
