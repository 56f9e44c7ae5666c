//! Finding the released parts that have come to rest on values in question, and the holds for those that can be lifted.
//!
//! The catalogue folds each lane that changes, and marks the folds that may be owed a step. So a part with no strike costs no more than
//! its status. The marks are saved with the catalogue, and a plant that starts looks at each marked part again.
//! The catalogue has no rows for dropped lanes, so the marks that a [drop](super::leaving) makes are saved in a note. A drop also
//! takes over each mark of the catalogue whose part has yet to be seen to be owed nothing.

use super::Moment;
use super::Void;
use super::archived::UNFOLDED;
use super::layers::Clue;
use super::row::{MAY_BE_OWED, Row};
use crate::{At, Replica, Result};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Run;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Action, Body, Entry};
use twinlaw_laws::{State, Status};
use twinlaw_store::{Cursor, LogPosition, Snapshot};

/// Where the log ended when the plant first ran a build with this sweep.
const NOTE: &str = "struck-since";
/// The parts that drops have marked, as of the last drop. It is a long note.
pub(crate) const DROPPED_NOTE: &str = "struck-dropped";

/// The parts that the catalogue has marked and that no sweep has taken yet, each with the position of its last run.
#[derive(Default)]
pub(crate) struct Marked {
    parts: BTreeMap<String, u64>,
    /// The marks in the catalogue's files are among them.
    has_saved: bool,
    /// Those that the sweep has taken, until each is seen to be owed nothing.
    taken: BTreeMap<String, u64>,
    /// The parts that drops have marked, until each is seen to be owed nothing. None until their note has been read.
    dropped: Option<BTreeSet<String>>,
    /// They have changed since their note was written.
    is_note_due: bool,
}

impl Marked {
    fn dropped(&mut self, replica: &Replica) -> &mut BTreeSet<String> {
        self.dropped.get_or_insert_with(|| {
            let noted = replica.long_note(DROPPED_NOTE).and_then(|note| Vec::<String>::from_cbor(&note).ok());
            self.parts.extend(noted.iter().flatten().map(|part| (part.clone(), u64::MAX)));
            noted.into_iter().flatten().collect()
        })
    }

    /// No part whose last run is from `from` up to this position has a mark that is still to be looked at.
    pub(super) fn first_open(&mut self, from: u64) -> u64 {
        self.taken.retain(|_, last| *last >= from);
        let open = self.parts.values().chain(self.taken.values()).copied().filter(|last| *last >= from);
        if self.has_saved { open.min().unwrap_or(u64::MAX) } else { from }
    }

    pub(super) fn add(&mut self, folds: &[(String, Row)]) {
        self.parts
            .extend(folds.iter().filter(|(_, row)| row.may_be_owed()).map(|(part, row)| (part.clone(), row.last)));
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
    (status == Status::Released || state.has_a_struck_hold()) && state.may_be_owed_alone()
}

impl Moment<'_> {
    /// What a marked part is owed when nobody asks for its release.
    pub fn owed_for_struck_values(&self, part: &str) -> Result<Vec<Void>> {
        let (owed, mut marked) = (self.owed_as_marked(part)?, self.replica.marked.lock());
        // A drop may have marked it again since this moment.
        if owed.is_empty() && !marked.parts.contains_key(part) {
            marked.taken.remove(part);
            marked.is_note_due |= marked.dropped(self.replica).remove(part);
        }
        Ok(owed)
    }

    fn owed_as_marked(&self, part: &str) -> Result<Vec<Void>> {
        if !self.has_changed_since_the_upgrade(part, true)? || self.is_old_with_no_strike(part)? {
            return Ok(Vec::new());
        }
        let look = |state: &State| is_watched(state, state.status()).then(|| state.clone());
        let Some(state) = self.state_or_later(part, look)?.flatten() else { return Ok(Vec::new()) };
        // The state may be later than this moment.
        let steps =
            self.replica.steps_for_struck_values(&self.replica.store().snapshot(), (part, &state), || Ok(()))?;
        Ok(steps.into_iter().map(|step| (part.to_owned(), step)).collect())
    }

    /// Whether a part may have a run since then that [may bear](may_bear) on it. A part that `is_marked` had some run.
    /// Every part may at a plant that has dropped history since then, and at a tablet or an archive, which know of no upgrade.
    pub(super) fn has_changed_since_the_upgrade(&self, part: &str, is_marked: bool) -> Result<bool> {
        let since = self.replica.watching_since(&self.snapshot);
        let Some(since) = since.filter(|since| *since >= self.snapshot.floor_position()) else { return Ok(true) };
        let places = self.snapshot.lane(part, since)?;
        for place in places.rchunks(1) {
            if self.snapshot.load(part, place)?.iter().any(may_bear) {
                return Ok(true);
            }
        }
        Ok(is_marked && places.is_empty())
    }

    /// The catalogue marks each lane that was cold, and this spares fetching nearly all of those.
    fn is_old_with_no_strike(&self, part: &str) -> Result<bool> {
        let held = &self.snapshot;
        if !held.may_be_old(part)? || held.may_have_old_strikes(&[part.to_owned()])?[0] {
            return Ok(false);
        }
        let logged = held.load(part, &held.lane(part, held.floor_position())?)?;
        Ok(!logged.iter().any(|run| twinlaw_archive::may_strike(run.entry_bytes())))
    }

    pub(super) fn rests_on_values_in_question(&self, part: &str) -> Result<bool> {
        let state = self.state(part, |state| state.may_be_owed_for_struck_values().then(|| state.clone()))?.flatten();
        state.map_or(Ok(false), |state| Ok(state.rests_on_values_in_question(&self.lane(part, &At::Latest)?)))
    }

    pub fn struck_since(&self) -> LogPosition {
        self.replica.watching_since(&self.snapshot).unwrap_or_default()
    }
}

impl Replica {
    /// The hold and the lifts that `part`, whose state is `state`, is owed for struck values or missing stamps. It calls `before_loading` unless the state
    /// is enough to tell that there are none.
    pub fn steps_for_struck_values(
        &self,
        snapshot: &Snapshot,
        (part, state): (&str, &State),
        before_loading: impl Fn() -> Result<()>,
    ) -> Result<Vec<Action>> {
        if !state.may_be_owed_alone() {
            return Ok(Vec::new());
        }
        before_loading()?;
        self.with_passing_lane(part, snapshot, |it| Ok(state.steps_owed_alone(it.all.lane())))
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

    /// None until it has begun. A note that is not of this log counts as the log's start.
    pub(super) fn watching_since(&self, snapshot: &Snapshot) -> Option<LogPosition> {
        let note = self.note(NOTE)?;
        let noted = str::from_utf8(&note).ok().and_then(|text| text.parse::<Cursor>().ok());
        let is_of_this_log =
            |it: &Cursor| snapshot.has_dropped(it.position()) || snapshot.continues(it).unwrap_or(false);
        Some(noted.filter(is_of_this_log).unwrap_or_default().position())
    }

    /// Whether the catalogue has marked a part that no sweep has taken. The first call adds the marks of earlier starts, and must
    /// follow a step of the catalogue.
    pub fn has_marked_parts(&self) -> Result<bool> {
        if !self.marked.lock().has_saved {
            let clue = Clue::of_keys(vec![MAY_BE_OWED, UNFOLDED]);
            let rows = self.mending_catalogue(|| {
                let layers = self.catalogue.lock().layers.clone();
                layers.search("", &clue).collect::<Result<Vec<_>>>()
            })?;
            let mut marked = self.marked.lock();
            marked.add(&rows);
            marked.dropped(self);
            marked.has_saved = true;
        }
        Ok(!self.marked.lock().parts.is_empty())
    }

    /// Marks parts that are about to leave the log, and that have had a run since the plant began watching.
    pub(super) fn mark_dropped_parts(&self, parts: Vec<String>) {
        let mut marked = self.marked.lock();
        for part in parts {
            marked.is_note_due |= marked.dropped(self).insert(part.clone());
            marked.parts.insert(part, u64::MAX);
        }
        drop(marked);
        self.note_dropped_parts();
    }

    /// Only a drop calls it, so calls do not overlap.
    pub(crate) fn note_dropped_parts(&self) {
        let mut marked = self.marked.lock();
        if !std::mem::take(&mut marked.is_note_due) {
            return;
        }
        let parts = Vec::from_iter(marked.dropped(self).iter().cloned());
        drop(marked);
        let noted = match parts.is_empty() {
            true => self.set_note(DROPPED_NOTE, None),
            false => self.set_long_note(DROPPED_NOTE, &parts.to_cbor()),
        };
        // A full disk must not keep a plant from dropping.
        if let Err(error) = noted {
            self.marked.lock().is_note_due = true;
            tracing::warn!(%error, "cannot note which dropped parts may rest on struck values");
        }
    }

    /// Each part comes with the position of its last run, or a later one.
    pub fn take_marked_parts(&self) -> BTreeMap<String, u64> {
        let mut marked = self.marked.lock();
        marked.dropped(self);
        let parts = std::mem::take(&mut marked.parts);
        marked.taken.extend(parts.clone());
        parts
    }
}
