//! A plant that has fallen far behind the others' ticks.
//!
//! Plants' chains build on each other, so a long stretch of one cannot be admitted without the others. A pull of
//! one chain is then verified only to be deferred, dropped for lack of room, and pulled again. So such a plant stops
//! those, and follows one peer's log, which is in a causal order, until it is nearly level.

use crate::Exchange;
use twinlaw_history::{Role, WriterId};

/// Some seconds of a large fleet's ticks.
const WAITING_MAX: usize = 4_000;
/// It is nearly level once no stream has taken this long for a while.
const LONG_STREAM_MS: u64 = 1_000;
const LAG_MS: u64 = 2_000;

impl Exchange {
    pub(crate) fn is_lagging(&self) -> bool {
        self.now.steady_ms < self.lagging_until_ms
    }

    /// Whether this writer's chain is to come only in a stream for now.
    pub(crate) fn is_set_aside(&self, writer: WriterId) -> bool {
        self.is_lagging() && self.view.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Plant)
    }

    pub(crate) fn sweep_lag(&mut self) {
        let now_ms = self.now.steady_ms;
        let is_long = |id| {
            let since_ms = self.links.get(id).and_then(|link| link.behind.streaming_since_ms());
            since_ms.is_some_and(|since_ms| now_ms >= since_ms + LONG_STREAM_MS)
        };
        let is_swamped = self.role == Role::Plant && self.waiting.unshelved().len() > WAITING_MAX;
        if is_swamped && !self.is_lagging() {
            tracing::warn!("this plant is far behind the others' ticks, and fetches them as one stream");
        }
        if is_swamped || (self.is_lagging() && self.spread.mesh.iter().any(is_long)) {
            self.lagging_until_ms = now_ms + LAG_MS;
        }
        if is_swamped {
            self.drop_waiting(|waiting| waiting.origin.tablet.is_none());
        }
    }
}
