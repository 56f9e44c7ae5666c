//! An operator's word that a plant no longer counts.

use super::{Core, Reply};
use crate::{Code, Error};
use std::collections::BTreeSet;
use twinlaw_history::{Role, WriterId};

/// How long the answer waits for the list of plants to be saved.
const SAVE_MS_MAX: u64 = 10_000;

/// With when each was asked for.
pub(super) type Retirements = Vec<(u64, Reply<BTreeSet<String>>)>;

const UNSAVED: &str = "the list of plants cannot be saved. The retirement holds for now, but a restart may undo it: repeat it once the disk is mended";

impl Core {
    /// Whether this plant has heard that another is revoked or retired.
    pub fn is_known_gone(&self, plant: WriterId) -> bool {
        self.exchange.is_gone(plant)
    }

    /// Stops counting the plants of these names, until one is linked again. It answers with those that still count.
    pub fn retire(&mut self, names: &[String], reply: Reply<BTreeSet<String>>) {
        if self.replica.role() != Role::Plant {
            return reply(Err(Error::new(Code::WrongRole, "a tablet counts no plants: retire one at another plant")));
        }
        // A plant that is not ready may be waiting for the very plant that is retired.
        match self.exchange.retire(names) {
            Ok(()) => {
                tracing::warn!(?names, "an operator has retired plants");
                self.plant.retirements.push((self.now.steady_ms, reply));
            }
            Err(cause) => reply(Err(Error::new(Code::BadInput, cause))),
        }
    }

    pub(super) fn answer_retirements(&mut self) {
        let (is_saved, now_ms) = (self.exchange.is_roster_durable(), self.now.steady_ms);
        for (_, reply) in
            self.plant.retirements.extract_if(.., |(since_ms, _)| is_saved || now_ms > *since_ms + SAVE_MS_MAX)
        {
            let own = self.replica.identity().enrolment().name().to_owned();
            let counted = self.exchange.counted_plants().values().cloned().chain([own]).collect();
            reply(is_saved.then_some(counted).ok_or_else(|| Error::new(Code::Storage, UNSAVED)));
        }
    }
}
