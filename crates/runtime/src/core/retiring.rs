//! An operator's word that a plant no longer counts.

use super::start::listed;
use super::{Core, Reply};
use crate::{Code, Error};
use std::collections::BTreeSet;
use twinlaw_exchange::NotRetired;
use twinlaw_history::{Role, WriterId};

/// How long the answer waits for the list of plants to be saved.
const SAVE_MS_MAX: u64 = 10_000;

/// With when each was asked for.
pub(super) type Retirements = Vec<(u64, Reply<BTreeSet<String>>)>;

const UNSAVED: &str = "the list of plants cannot be saved. The retirement holds for now, but a restart may undo it: repeat it once the disk is mended";

fn refusal(cause: NotRetired) -> Error {
    match cause {
        NotRetired::Unknown(name) => Error::new(Code::BadInput, format!("this plant knows of no plant named {name:?}")),
        NotRetired::Linked(name) => {
            Error::new(Code::BadInput, format!("{name:?} is linked to this plant now: stop it first"))
        }
        NotRetired::NoMajority(absent) => {
            let lacked = match absent.is_empty() {
                true => "has yet to hear which plants count".to_owned(),
                false => format!("has no link to {}", listed(&absent)),
            };
            let detail = format!(
                "nothing was retired, since that takes over half of the plants that count, and this plant {lacked}. Retire \
                 at a plant that is linked to more. If the others are gone for good, or this site is to go on alone, give \
                 --force (\"force\": true). Releases may then miss the holds of any that are still running"
            );
            Error::new(Code::NoMajority, detail)
        }
    }
}

impl Core {
    /// Whether this plant has heard that another is revoked or retired.
    pub fn is_known_gone(&self, plant: WriterId) -> bool {
        self.exchange.is_gone(plant)
    }

    /// Stops counting the plants of these names, until one joins again. It answers with those that still count.
    pub fn retire(&mut self, names: &[String], is_forced: bool, reply: Reply<BTreeSet<String>>) {
        if self.replica.role() != Role::Plant {
            return reply(Err(Error::new(Code::WrongRole, "a tablet counts no plants: retire one at another plant")));
        }
        // A plant that is not ready may be waiting for the very plant that is retired.
        match self.exchange.retire(names, is_forced) {
            Ok(()) => {
                tracing::warn!(?names, is_forced, "an operator has retired plants");
                self.plant.retirements.push((self.now.steady_ms, reply));
            }
            Err(cause) => reply(Err(refusal(cause))),
        }
    }

    pub(super) fn answer_retirements(&mut self) {
        let (is_saved, now_ms) = (self.exchange.is_roster_durable(), self.now.steady_ms);
        for (_, reply) in
            self.plant.retirements.extract_if(.., |(since_ms, _)| is_saved || now_ms > *since_ms + SAVE_MS_MAX)
        {
            let counted = self.exchange.counted_plants();
            reply(is_saved.then_some(counted).ok_or_else(|| Error::new(Code::Storage, UNSAVED)));
        }
    }
}
