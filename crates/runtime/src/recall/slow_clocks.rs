//! Holding the values that a recall spares against the lags that this plant has seen.

use crate::Replica;
use crate::plant::voids::Void;
use std::cell::LazyCell;
use twinlaw_exchange::Lag;
use twinlaw_history::entry::Time;
use twinlaw_laws::State;

impl Replica {
    /// The voids that `part`, whose state is `lane`, is owed for values that a slow tablet dated before its clock was checked.
    pub(super) fn voids_for_slow_clocks(&self, recalls: &State, part: &str, lane: &State) -> Vec<Void> {
        let Some(note) = self.note(Lag::NOTE) else { return Vec::new() };
        let lags = LazyCell::new(|| {
            let mut by_tablet = foldhash::HashMap::<_, Vec<_>>::default();
            Lag::all_in(Some(note)).into_iter().for_each(|lag| by_tablet.entry(lag.tablet).or_default().push(lag));
            by_tablet
        });
        let latest = |tablet, at: Time| {
            let later_checks = lags.get(&tablet).into_iter().flatten().filter(|lag| at.unix_ms() <= lag.shown_ms);
            let behind_ms = later_checks.map(|lag| lag.behind_ms).max().unwrap_or(0);
            Time::saturating_from_unix_ms(at.unix_ms().saturating_add(behind_ms))
        };
        recalls.voids_for_slow_clocks(lane, latest).into_iter().map(|void| (part.to_owned(), void)).collect()
    }
}
