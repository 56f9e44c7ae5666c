//! Finding the released parts that have come to rest on values in question, and the holds for those that can be lifted.
//!
//! The catalogue folds each lane that changes, and marks the folds that may be owed a step. So a part with no strike costs no more than
//! its status. The marks are saved with the catalogue, and a plant that starts looks at each marked part again.

use super::Moment;
use super::archived::UNFOLDED;
use super::layers::Clue;
use super::row::{MAY_BE_OWED, Row};
use crate::plant::voids::{ORDER_VOIDS_MAX, Void};
use crate::{Code, Replica, Result};
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::Run;
use twinlaw_history::entry::{Action, Body, Entry};
use twinlaw_laws::{State, Status};
use twinlaw_store::{Cursor, LogPosition, Snapshot};

/// Where the log ended when the plant first ran a build with this sweep.
const NOTE: &str = "struck-since";
/// One step looks at this many lanes, some tens of milliseconds.
const STEP_LANES: usize = 256;

/// The parts that the catalogue has marked and that no sweep has taken yet, each with the position of its last run.
#[derive(Default)]
pub(crate) struct Marked {
    parts: BTreeMap<String, u64>,
    /// The marks in the catalogue's files are among them.
    has_saved: bool,
}

impl Marked {
    pub(super) fn add(&mut self, folds: &[(String, Row)]) {
        self.parts
            .extend(folds.iter().filter(|(_, row)| row.may_be_owed()).map(|(part, row)| (part.clone(), row.last)));
    }
}

/// A plant's way through the marked parts. A part stays until it is seen to be owed nothing, whichever plant wrote its steps.
#[derive(Default)]
pub(super) struct StruckSweep {
    waiting: VecDeque<String>,
}

impl StruckSweep {
    pub fn is_done(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Some steps that are owed, and whether another call has work to do at once. A part that stays goes to the back.
    pub fn step(&mut self, moment: &Moment<'_>) -> (Vec<Void>, bool) {
        let mut marked = std::mem::take(&mut moment.replica.marked.lock().parts);
        if !marked.is_empty() {
            let since = moment.struck_since();
            marked.retain(|_, last| *last >= since.0);
            self.waiting.retain(|part| !marked.contains_key(part));
            marked.into_keys().rev().for_each(|part| self.waiting.push_front(part));
        }
        let (mut owed, mut kept, mut has_passed_any) = (Vec::new(), Vec::new(), false);
        for _ in 0..STEP_LANES {
            let Some(part) = self.waiting.pop_front_if(|_| owed.len() < ORDER_VOIDS_MAX) else { break };
            match moment.owed_for_struck_values(&part, true) {
                Ok(steps) if steps.is_empty() => {
                    has_passed_any = true;
                    continue;
                }
                Ok(steps) => owed.extend(steps),
                Err(error) if error.kind() == Code::ArchiveStalled || error.unfetched().is_some() => {}
                Err(error) => {
                    tracing::warn!(%error, part, "cannot look at this part's struck values, and will try again")
                }
            }
            kept.push(part);
        }
        self.waiting.extend(kept);
        (owed, has_passed_any && !self.is_done())
    }
}

/// Whether a run can make a part released, or change what the part rests on.
fn may_bear(run: &Run) -> bool {
    run.entries().any(|(_, entry)| match entry {
        Entry::Patch(patch) => matches!(patch.body, Body::Measure(_) | Body::Correct(_)),
        Entry::Submission(order) => {
            !order.steps.iter().all(|step| matches!(step.action, Action::Hold { .. } | Action::HoldLot { .. }))
        }
        _ => false,
    })
}

/// Whether a plant that is not asked for this state's release may owe it a step.
pub(super) fn is_watched(state: &State, status: Status) -> bool {
    (status == Status::Released || state.has_a_struck_hold()) && state.may_be_owed_for_struck_values()
}

impl Moment<'_> {
    /// What a part is owed when nobody asks for its release. That is nothing if the part is as it was at the upgrade.
    pub(super) fn owed_for_struck_values(&self, part: &str, is_marked: bool) -> Result<Vec<Void>> {
        let (replica, snapshot) = (self.replica, &self.snapshot);
        let places = snapshot.lane(part, self.struck_since().max(snapshot.floor_position()))?;
        // The runs for which it was marked have then been dropped.
        let mut has_changed = places.is_empty() && is_marked;
        let mut latest_first = places.rchunks(1);
        while let Some(place) = latest_first.next().filter(|_| !has_changed) {
            has_changed = snapshot.load(part, place)?.iter().any(may_bear);
        }
        let look = |state: &State| is_watched(state, state.status()).then(|| state.clone());
        let Some(state) = (if has_changed { self.state_or_later(part, look)?.flatten() } else { None }) else {
            return Ok(Vec::new());
        };
        // The state may be later than this moment.
        let steps = replica.steps_for_struck_values(&replica.store().snapshot(), (part, &state), || Ok(()))?;
        Ok(steps.into_iter().map(|step| (part.to_owned(), step)).collect())
    }

    /// A note that is not of this log counts for nothing.
    fn struck_since(&self) -> LogPosition {
        let noted = self.replica.note(NOTE).and_then(|note| str::from_utf8(&note).ok()?.parse::<Cursor>().ok());
        let holds =
            |it: &Cursor| self.snapshot.has_dropped(it.position()) || self.snapshot.continues(it).unwrap_or(false);
        noted.filter(holds).unwrap_or_default().position()
    }
}

impl Replica {
    /// The hold and the lifts that `part`, whose state is `state`, is owed for struck values. It calls `before_loading` unless the state
    /// is enough to tell that there are none.
    pub(crate) fn steps_for_struck_values(
        &self,
        snapshot: &Snapshot,
        (part, state): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Action>> {
        if !state.may_be_owed_for_struck_values() {
            return Ok(Vec::new());
        }
        before_loading()?;
        self.with_passing_lane(part, snapshot, |it| Ok(state.steps_for_struck_values(it.all.lane())))
    }

    /// Comes before a plant admits anything. The parts that were released until its first call are listed, and are not held.
    pub fn begin_watching_struck_values(&self) {
        let here = self.store().snapshot().cursor().to_string();
        if self.note(NOTE).is_none()
            && let Err(error) = self.set_note_at_least_in_memory(NOTE, here.as_bytes())
        {
            tracing::warn!(%error, "cannot note where the holds for struck values begin");
        }
    }

    /// Whether the catalogue has marked a part that no sweep has taken. The first call adds the marks of earlier starts, and must
    /// follow a step of the catalogue.
    pub fn has_marked_parts(&self) -> Result<bool> {
        if !self.marked.lock().has_saved {
            let clue = Clue { keys: vec![MAY_BE_OWED, UNFOLDED], since: u64::MAX };
            let rows = self.mending_catalogue(|| {
                let layers = self.catalogue.lock().layers.clone();
                layers.search("", &clue).collect::<Result<Vec<_>>>()
            })?;
            let mut marked = self.marked.lock();
            marked.add(&rows);
            marked.has_saved = true;
        }
        Ok(!self.marked.lock().parts.is_empty())
    }
}
