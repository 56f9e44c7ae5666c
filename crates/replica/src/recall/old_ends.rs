//! Finding the values that a plant held before it ended their gauge's recall under laws 2, and that are dated after that end.

use super::Void;
use crate::{Replica, Result};
use twinlaw_history::entry::Outcome;
use twinlaw_history::{Tip, Witness, WriterId};
use twinlaw_laws::{RECALLS, Recall, State, order_of};
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// How many of a seal's witnesses are considered, in the order that they came.
const WITNESSES_MAX: usize = 16;

/// A plant that ended a recall.
struct Ender {
    plant: WriterId,
    /// The tick in which it did, if that is known.
    tick: Option<Tip>,
    /// Where the end is in the log, if the plant is this one.
    position: Option<LogPosition>,
}

impl Replica {
    /// The voids that `part`, whose state is `lane`, is owed for such values, and for those of a slow tablet, and the holds for
    /// stamps that may be backdated. It calls `before_loading` unless the states are enough to tell that there are none.
    pub fn voids_of_early_values(
        &self,
        snapshot: &Snapshot,
        recalls: &State,
        (part, lane): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Void>> {
        let mut owed = self.voids_for_slow_clocks(snapshot, recalls, (part, lane), &before_loading)?;
        owed.extend(self.holds_for_backdated_stamps(snapshot, recalls, (part, lane), &before_loading)?);
        for recall in recalls.old_ends(lane) {
            before_loading()?;
            let enders = self.enders(snapshot, &recall)?;
            let plants = Vec::from_iter(enders.iter().map(|ender| ender.plant));
            let void = self.with_passing_lane(part, snapshot, |it| {
                let was_witnessed = |run: usize| was_witnessed(snapshot, &it.places[run], &recall, &enders);
                recall.void_of_early_values((it.all.lane(), lane), &plants, was_witnessed)
            })?;
            owed.extend(void.map(|void| (part.to_owned(), void)));
        }
        Ok(owed)
    }

    fn enders(&self, snapshot: &Snapshot, recall: &Recall<'_>) -> Result<Vec<Ender>> {
        self.with_passing_lane(RECALLS, snapshot, |lane| {
            let ends_it = |it: &Outcome| matches!(it, Outcome::RecallEnded { recalls } if recalls.contains(&recall.id));
            let ends = lane.all.lane().runs().iter().zip(&lane.places).filter(|(it, _)| {
                order_of(&it.run).is_some_and(|(_, it)| it.rejection.is_none() && it.outcomes.iter().any(ends_it))
            });
            let ender = |plant: WriterId, place: &RunPlace| {
                let position = (plant == self.identity().id()).then_some(place.position);
                Ok(Ender { plant, tick: snapshot.proof(place)?.map(|proof| proof.seal.tip()), position })
            };
            ends.map(|(it, place)| ender(it.run.writer(), place)).collect()
        })
    }
}

/// Whether one of these plants witnessed the run at `place` in its chain, no later than the tick that ended the recall. Seals
/// are compared by descent, since a restored plant uses their numbers again.
///
/// A run that came through another plant has only that one's witness. Then it must be before the end both in this plant's log, which
/// a restore can reorder, and by the witness's clock, which can be slow.
fn was_witnessed(snapshot: &Snapshot, place: &RunPlace, recall: &Recall<'_>, enders: &[Ender]) -> Result<bool> {
    let is_logged_first = enders.iter().any(|ender| Some(place.position) < ender.position);
    for Witnessed { by, tip, at_ms } in witnesses_of(snapshot, place)? {
        if is_logged_first && recall.end.is_some_and(|end| at_ms <= end.at.unix_ms()) {
            return Ok(true);
        }
        for end in enders.iter().filter(|ender| ender.plant == by).filter_map(|ender| ender.tick) {
            if reaches(snapshot, by, end, tip)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn reaches(snapshot: &Snapshot, writer: WriterId, tip: Tip, earlier: Tip) -> Result<bool> {
    Ok(tip == earlier || snapshot.descends(writer, tip, earlier).known()?)
}

/// A node had a run when it made the seal `tip`.
pub(super) struct Witnessed {
    pub by: WriterId,
    tip: Tip,
    pub at_ms: i64,
}

pub(super) fn witnesses_of(snapshot: &Snapshot, place: &RunPlace) -> Result<Vec<Witnessed>> {
    let mut all = Vec::new();
    let Some(seal) = snapshot.proof(place)?.map(|proof| proof.seal) else { return Ok(all) };
    for found in snapshot.witnesses(seal.writer, seal.tip().number, WITNESSES_MAX)? {
        let Witness::Suffix { writer, tip, at_ms } = found.witness else { continue };
        if writer == seal.writer && reaches(snapshot, writer, tip, seal.tip())? {
            all.push(Witnessed { by: found.seal.writer, tip: found.seal.tip(), at_ms });
        }
    }
    Ok(all)
}
