//! Lanes that may have too many heads, on their way to a tick that joins them.

use crate::Plant;
use crate::core::PlantCore;
use std::collections::BTreeSet;
use twinlaw_exchange::Class;

/// Lanes that one job considers for a join, and that may wait for that.
const SIFTED_MAX: usize = 50;
/// Lanes that one job looks up in the index. Few of a shift's lanes get past that.
const SCREENED_MAX: usize = 500;
const JOINS_MAX: usize = 500_000;
/// Each plant may leave a busy lane with a few heads that the others have yet to see, so it is looked at again.
const REJOIN_MS: u64 = 100;

#[derive(Default)]
pub(in crate::core) struct Joins {
    /// Lanes that have new runs, those that may have too many heads, and those that do.
    touched: Vec<String>,
    suspects: BTreeSet<String>,
    due: BTreeSet<String>,
    screening: bool,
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
        let room = JOINS_MAX.saturating_sub(self.touched.len() + self.suspects.len() + self.due.len());
        self.touched.extend(parts.into_iter().take(room));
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

impl PlantCore {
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
        self.screen_joins();
    }

    fn screen_joins(&mut self) {
        let joins = &mut self.plant.joins;
        if !joins.touched.is_empty() && !std::mem::replace(&mut joins.screening, true) {
            let parts = joins.touched.split_off(joins.touched.len().saturating_sub(SCREENED_MAX));
            let screen = move |replica: &Plant| replica.screen_for_joins(parts);
            self.job(Class::Urgent, screen, |core, parts| {
                core.plant.joins.screening = false;
                core.plant.joins.suspects.extend(parts);
            });
        }
    }
}
