//! The recalls of gauges that one lane's orders began and ended. Plants keep them all in the lane [`RECALLS`].

use super::{SortedMap, State};
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Action, Time, Voided};

/// The name of the lane that holds the fleet's recalls.
pub const RECALLS: &str = "twinlaw/recalls";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Recall<'a> {
    pub id: EffectId,
    pub gauge: &'a str,
    pub text: &'a str,
    /// The latest time at which an order ended it. `None` while it is open.
    pub ended: Option<Time>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Recalls {
    /// With the gauge and the text. Where copies differ, the least wins.
    begun: SortedMap<EffectId, (String, String)>,
    ended: SortedMap<EffectId, Time>,
}

impl Recalls {
    pub fn begin(&mut self, id: EffectId, gauge: &str, text: &str) {
        let new = (gauge.to_owned(), text.to_owned());
        if self.begun.get(&id).is_none_or(|known| new < *known) {
            self.begun.insert(id, new);
        }
    }

    pub fn end(&mut self, id: EffectId, at: Time) {
        if self.ended.get(&id) < Some(&at) {
            self.ended.insert(id, at);
        }
    }
}

impl State {
    /// The recalls that this lane began, open or ended, by id.
    pub fn recalls(&self) -> impl Iterator<Item = Recall<'_>> {
        let Recalls { begun, ended } = &self.decisions.recalls;
        begun.iter().map(|(id, (gauge, text))| Recall { id: *id, gauge, text, ended: ended.get(id).copied() })
    }
}

impl Recall<'_> {
    /// Whether it voids a value of its gauge that has this date.
    pub fn covers(&self, at: Time) -> bool {
        self.ended.is_none_or(|ended| at < ended)
    }

    /// The step that a lane in `state` still needs for this recall, if any.
    ///
    /// A lane with no value that it covers needs none yet, so ask again when it gets more patches.
    pub fn void_owed(&self, state: &State) -> Option<Action> {
        let known = state.decisions.voided_gauges.get(self.gauge).and_then(|voids| voids.of_recall(&self.id));
        let gauge = state.evidence.gauges.get_index_of(self.gauge)? as u32;
        let has_value = || state.evidence.rows.iter().any(|row| row.gauge == gauge && self.covers(row.at));
        let is_owed = known < Some(self.ended) && (known.is_some() || has_value());
        is_owed.then(|| Action::Void {
            what: Voided::Recalled { gauge: self.gauge.to_owned(), recall: self.id, before: self.ended },
            text: self.text.to_owned(),
        })
    }
}
