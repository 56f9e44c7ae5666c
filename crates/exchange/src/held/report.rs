//! What the status says of history that is held and not admitted.

use super::room::Waiting;
use crate::Exchange;
use crate::message::ChainTip;
use serde::Serialize;
use twinlaw_history::Tip;

const SUFFIXES_MAX: usize = 100;

/// See [`crate::Status`].
pub(crate) struct HeldStatus {
    pub deferred: Vec<DeferredStatus>,
    pub stranded: Vec<DeferredStatus>,
    pub adopted: u64,
    pub adopted_parts: Vec<String>,
    pub shelved: usize,
}

#[derive(Debug, Clone, Serialize)]
pub struct DeferredStatus {
    pub writer: String,
    pub seal: Tip,
    pub entries: u64,
    pub missing: String,
    pub durable: bool,
    /// Its causes are on the shelf too, so a plant can adopt them without any other node.
    pub causes_held: bool,
    pub waited_ms: u64,
}

impl Exchange {
    fn describe(&self, (writer, seal): ChainTip, waiting: &Waiting) -> DeferredStatus {
        let writer = waiting.suffix().seals().last().map_or(writer, |seal| seal.writer);
        let enrolment = waiting.suffix().enrolment(writer).or_else(|| self.view.enrolment(writer));
        DeferredStatus {
            writer: enrolment.map_or_else(|| writer.to_string(), |it| it.name().to_owned()),
            seal,
            entries: waiting.suffix().entries(),
            missing: waiting.missing().to_string(),
            durable: waiting.is_shelved(),
            causes_held: waiting.support.is_held,
            waited_ms: self.now.steady_ms - waiting.since_ms,
        }
    }

    pub(crate) fn held_status(&self) -> HeldStatus {
        let is_awaited = |waiting: &Waiting| !waiting.is_adopted() && !waiting.support.is_stranded();
        let is_behind = |it: &Waiting| it.awaited().and_then(|key| self.held.room.get(&key)).is_some_and(is_awaited);
        let list = |wanted: &dyn Fn(&Waiting) -> bool| {
            let listed = self.held.room.all().filter(|(_, waiting)| wanted(waiting)).take(SUFFIXES_MAX);
            listed.map(|(key, waiting)| self.describe(*key, waiting)).collect()
        };
        HeldStatus {
            deferred: list(&|waiting| is_awaited(waiting) && !is_behind(waiting)),
            stranded: list(&|waiting| !waiting.is_adopted() && waiting.support.is_stranded()),
            adopted: self.held.vigil.adopted_entries,
            adopted_parts: self.held.vigil.adopted_parts.iter().cloned().collect(),
            shelved: self.held.shelf.len(),
        }
    }
}
