//! The recalls of gauges that one lane's orders began and ended. Plants keep them all in the lane [`RECALLS`].

use super::{SortedMap, State};
use twinlaw_history::EffectId;
use twinlaw_history::entry::Time;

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
            self.begun.insert_mut(id, new);
        }
    }

    pub fn end(&mut self, id: EffectId, at: Time) {
        if self.ended.get(&id) < Some(&at) {
            self.ended.insert_mut(id, at);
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
