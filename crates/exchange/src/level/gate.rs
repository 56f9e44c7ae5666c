//! What a plant owes a tablet that it has greeted before it was ready.
//!
//! Its log may be old, so it neither answers a work list nor says that it is level. It does save what the tablet brings.

use crate::message::Hello;
use crate::watch::message::Ask;

/// How long a sync or a work list waits for the plant, before it is refused.
const WAIT_MS_MAX: u64 = 10_000;

#[derive(Debug)]
pub(crate) struct Gate {
    pub until_ms: u64,
    pub ask: Option<Ask>,
    /// What the tablet's hello said.
    pub may_be_referred: bool,
    pub wants_neighbours: bool,
}

impl Gate {
    pub fn new(hello: &Hello, now_ms: u64) -> Gate {
        Gate {
            until_ms: now_ms + WAIT_MS_MAX,
            ask: None,
            may_be_referred: hello.willing != crate::referral::Willing::No,
            wants_neighbours: hello.neighbours.is_some(),
        }
    }
}
