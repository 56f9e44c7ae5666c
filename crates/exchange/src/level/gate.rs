//! What a plant owes a tablet that it has greeted before it was ready.
//!
//! Its log may be old, so it neither answers a work list nor says that it is level. It does save what the tablet brings.

use crate::watch::message::Ask;

/// How long a sync or a work list waits for the plant, before it is refused.
const WAIT_MS_MAX: u64 = 10_000;

#[derive(Debug)]
pub(crate) struct Gate {
    pub until_ms: u64,
    pub ask: Option<Ask>,
}

impl Gate {
    pub fn new(now_ms: u64) -> Gate {
        Gate { until_ms: now_ms + WAIT_MS_MAX, ask: None }
    }
}
