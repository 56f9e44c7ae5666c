//! Holding the recalls that ended under laws 2 against a lane's history, since their plant's clock may have been slow.

use crate::plant::voids::Void;
use crate::{Replica, Result};
use twinlaw_history::Role;
use twinlaw_history::entry::Outcome;
use twinlaw_laws::{RECALLS, Recall, State, order_of};
use twinlaw_store::{LogPosition, Snapshot};

/// The end of the log when a build with laws 3 first opened it.
const UPGRADE_NOTE: &str = "upgraded-at";

impl Replica {
    /// Call this at each start of a plant, before it takes any history. An end of laws 2 that comes later was written elsewhere,
    /// or before a restore.
    pub(crate) fn note_upgrade(&self) {
        if self.role() == Role::Plant && self.note(UPGRADE_NOTE).is_none() {
            let position = self.store().snapshot().position().0;
            if let Err(error) = self.set_note(UPGRADE_NOTE, Some(&position.to_be_bytes())) {
                tracing::warn!(%error, "cannot note where the log ended at the upgrade");
            }
        }
    }

    /// The voids that the lane of the recalls is owed for what `part`, whose state is `lane`, shows against their ends. It
    /// calls `before_loading` unless the states are enough to tell.
    pub(crate) fn better_ends(
        &self,
        snapshot: &Snapshot,
        recalls: &State,
        (part, lane): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Void>> {
        let mut owed = Vec::new();
        for (recall, is_named) in recalls.old_ends(lane) {
            let ended = self.place_of_end(snapshot, &recall)?.unwrap_or_default();
            let began = || Result::<_>::Ok(snapshot.lane(part, LogPosition::default())?.first().map(|it| it.position));
            if is_named || (ended > LogPosition::default() && began()?.is_some_and(|began| began < ended)) {
                before_loading()?;
                let better = self.with_passing_lane(part, snapshot, |it| {
                    Ok(recall.better_end(it.all.lane(), it.runs_before(ended)))
                })?;
                owed.extend(better.map(|void| (RECALLS.to_owned(), void)));
            }
        }
        Ok(owed)
    }

    /// Where it ended the recall, if its log has history in the order in which that came. A plant that has others may have
    /// got it all back from them, in any order.
    fn place_of_end(&self, snapshot: &Snapshot, recall: &Recall<'_>) -> Result<Option<LogPosition>> {
        if snapshot.enrolments().any(|node| node.role() == Role::Plant && node.id() != self.identity.id()) {
            return Ok(None);
        }
        self.with_passing_lane(RECALLS, snapshot, |lane| {
            let ends_it = |it: &Outcome| matches!(it, Outcome::RecallEnded { recalls } if recalls.contains(&recall.id));
            let mut runs = lane.all.lane().runs().iter().zip(&lane.places);
            let end = runs.find(|(it, _)| {
                order_of(&it.run).is_some_and(|(_, it)| it.rejection.is_none() && it.outcomes.iter().any(ends_it))
            });
            let upgraded =
                self.note(UPGRADE_NOTE).and_then(|note| note.first_chunk().copied()).map_or(0, u64::from_be_bytes);
            Ok(end.map(|(_, place)| place.position).filter(|position| position.0 < upgraded))
        })
    }
}
