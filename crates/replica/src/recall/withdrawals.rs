//! The stamps that a withdrawal spares by their dates, held against when a plant first had them.

use super::Void;
use super::old_ends::witnesses_of;
use crate::{Replica, Result};
use foldhash::HashMap;
use twinlaw_history::entry::Time;
use twinlaw_history::{PLAIN_SCHEMA, Role};
use twinlaw_laws::State;
use twinlaw_store::Snapshot;

/// Whether `lane` is owed a withdrawal's hold, unless plants had its stamps early enough.
pub fn may_have_backdated_stamps(recalls: &State, lane: &State) -> bool {
    !recalls.holds_for_withdrawals(lane, |_, _| false).is_empty()
}

impl Replica {
    /// The holds that `part`, whose state is `lane`, is owed for stamps that no plant witnessed before their withdrawal's `since`.
    /// A tablet has few witnesses, so it goes by the stamps' dates until a plant has written the hold.
    pub(super) fn holds_for_backdated_stamps(
        &self,
        snapshot: &Snapshot,
        recalls: &State,
        (part, lane): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Void>> {
        if self.is_tablet() || !may_have_backdated_stamps(recalls, lane) {
            return Ok(Vec::new());
        }
        before_loading()?;
        let is_trusted_plant = |writer| {
            snapshot.enrolment(writer).is_some_and(|it| it.role() == Role::Plant)
                && snapshot.revoked().all(|revoked| revoked != writer)
        };
        let mut witnessed = HashMap::default();
        self.with_passing_lane(part, snapshot, |it| {
            let runs = it.all.lane().runs().iter().map(|it| &it.run).zip(&it.places);
            for (run, place) in runs.filter(|(run, _)| run.schema() > PLAIN_SCHEMA && !run.is_order()) {
                let of_plants = witnesses_of(snapshot, place)?.into_iter().filter(|it| is_trusted_plant(it.by));
                if let Some(at_ms) = of_plants.map(|it| it.at_ms).min() {
                    witnessed.extend(run.entries().map(|(it, _)| (it.id, Time::saturating_from_unix_ms(at_ms))));
                }
            }
            Ok(())
        })?;
        let holds =
            recalls.holds_for_withdrawals(lane, |patch, since| witnessed.get(&patch).is_some_and(|at| *at < since));
        // The others are found without the store.
        let known = recalls.holds_for_withdrawals(lane, |_, _| true);
        Ok(holds.into_iter().filter(|hold| !known.contains(hold)).map(|hold| (part.to_owned(), hold)).collect())
    }
}
