//! How much work a plant has of its own, so that eras fall on the plants that have least.

/// Fewer orders than this in a second leave a plant as good as idle.
const IDLE_ORDERS_PER_S: u64 = 16;

#[derive(Default)]
pub(super) struct Load {
    pub orders: u64,
    since_ms: u64,
    class: u32,
}

impl Load {
    /// It rises by one each time that the rate of orders in the last turn doubles.
    pub fn class(&mut self, now_ms: u64, turn_ms: u64) -> u32 {
        let spell_ms = now_ms - self.since_ms;
        if spell_ms >= turn_ms {
            let class = (1 + self.orders * 1_000 / spell_ms / IDLE_ORDERS_PER_S).ilog2();
            *self = Load { orders: 0, since_ms: now_ms, class };
        }
        self.class
    }
}
