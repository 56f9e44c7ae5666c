//! The values that a recall spares only because their tablet's clock was slow.

use crate::State;
use crate::state::ascending;
use twinlaw_history::entry::limits::MAX_IDS;
use twinlaw_history::entry::{Action, Time, Voided};
use twinlaw_history::{EntryId, WriterId};

impl State {
    /// For the state of [`RECALLS`](crate::RECALLS): the voids that `lane` is owed for such values. `latest` gives the latest
    /// true time at which a value with this writer, id and date may have been taken.
    pub fn voids_for_slow_clocks(&self, lane: &State, latest: impl Fn(WriterId, EntryId, Time) -> Time) -> Vec<Action> {
        if self.recalls().all(|recall| recall.since.is_none()) {
            return Vec::new();
        }
        let (evidence, mut voids) = (&*lane.evidence, Vec::new());
        for (gauge, used) in evidence.gauges.iter().zip(&evidence.gauge_uses) {
            for recall in self.recalls_of(gauge).filter(|recall| recall.since.is_some()) {
                let missed = used.rows.iter().filter_map(|&index| {
                    let row = evidence.row(index);
                    let covers = |at| recall.covers(at, &evidence.views[row.view as usize]);
                    let is_spared = Some(row.at) < recall.since && !covers(row.at);
                    let may_be_covered = || {
                        covers(
                            latest(evidence.companions.writer_of(index), row.position.id, row.at)
                                .min(recall.since.unwrap_or(row.at)),
                        )
                    };
                    (is_spared && may_be_covered() && !lane.decisions.voided.contains(&row.position.id))
                        .then_some(row.position.id)
                });
                let missed = Vec::from_iter(ascending(missed).take(MAX_IDS));
                let text =
                    format!("its tablet's clock was slow, so recall {} of its gauge may cover this value", recall.id);
                voids.extend((!missed.is_empty()).then_some(Action::Void { what: Voided::Measurements(missed), text }));
            }
        }
        voids
    }
}
