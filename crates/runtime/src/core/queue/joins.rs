//! Lanes that may have too many heads, on their way to a tick that joins them.

use crate::core::Core;
use std::collections::BTreeSet;
use twinlaw_exchange::Class;

/// Lanes that one job considers for a join, and that may wait for that.
const SIFTED_MAX: usize = 50;
const JOINS_MAX: usize = 500_000;
/// Each plant may leave a busy lane with a few heads that the others have yet to see, so it is looked at again.
const REJOIN_MS: u64 = 100;

#[derive(Default)]
pub(in crate::core) struct Joins {
    /// Lanes that may have too many heads, and those that do.
    suspects: BTreeSet<String>,
    due: BTreeSet<String>,
    sifting: bool,
    /// Lanes that were joined lately, and when to look at them again.
    joined: BTreeSet<String>,
    rejoin_ms: u64,
}

impl Joins {
    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn wake_ms(&self) -> Option<u64> {
        (!self.joined.is_empty()).then_some(self.rejoin_ms)
    }

    pub fn consider(&mut self, parts: Vec<String>) {
        self.suspects.extend(parts.into_iter().take(JOINS_MAX.saturating_sub(self.suspects.len() + self.due.len())));
    }

    pub fn take(&mut self, joins_max: usize, now_ms: u64) -> Vec<String> {
        let joins: Vec<_> = std::iter::from_fn(|| self.due.pop_first()).take(joins_max).collect();
        if !joins.is_empty() {
            self.joined.extend(joins.iter().cloned());
            self.rejoin_ms = now_ms + REJOIN_MS;
        }
        joins
    }
}

impl Core {
    pub(in crate::core) fn sift_joins(&mut self) {
        let joins = &mut self.plant.joins;
        if self.now.steady_ms >= joins.rejoin_ms {
            joins.suspects.extend(std::mem::take(&mut joins.joined));
        }
        if !joins.suspects.is_empty() && !std::mem::replace(&mut joins.sifting, true) {
            let suspects = std::iter::from_fn(|| joins.suspects.pop_first()).take(SIFTED_MAX).collect();
            let trial = self.trial(Vec::new(), suspects);
            self.job(
                // It takes the locks of lanes that ticks need.
                Class::Urgent,
                move |replica| replica.warm(&trial).joins,
                |core, joins| {
                    core.plant.joins.sifting = false;
                    core.plant.joins.due.extend(joins);
                },
            );
        }
    }
}
