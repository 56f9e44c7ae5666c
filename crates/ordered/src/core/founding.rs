//! An operator's word that the plants in reach are the fleet.

use super::revoked::REVOKED;
use super::start::listed;
use super::{PlantCore, Reply};
use std::collections::BTreeSet;
use twinlaw_exchange::{CALLERS_MS, NotFounded};
use twinlaw_replica::{Code, Error, Result};

/// How long a founding waits for the linked plants to answer, and then for the list to be saved.
const ROLL_MS_MAX: u64 = 5_000;
const SAVE_MS_MAX: u64 = 10_000;

const UNSAVED: &str = "the list of plants cannot be saved. The founding holds for now, but a restart may undo it: repeat it \
    once the disk is mended";

/// The answer to `found`.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Founded {
    /// False if the plant had a fleet already, and nothing has changed.
    pub founded: bool,
    /// The plants that count now.
    pub plants: BTreeSet<String>,
}

#[derive(Clone, Copy)]
enum Wait {
    Links,
    Roll(u64),
    Save,
}

pub(super) struct Founding {
    is_forced: bool,
    wait: Wait,
    until_ms: u64,
}

pub(super) type Foundings = Vec<(Founding, Reply<Founded>)>;

fn refusal(cause: NotFounded) -> Error {
    let (code, why, remedy) = match cause {
        NotFounded::LostDisks(plants) => (
            Code::NeedsForce,
            format!("the store of {} was wiped, restored, copied or damaged", listed(&plants)),
            "Give this plant a --peer that reaches that fleet",
        ),
        NotFounded::AllHaveLeft => (
            Code::NeedsForce,
            "each plant that counted is revoked or retired".to_owned(),
            "Give this plant a --peer that reaches that fleet",
        ),
        NotFounded::Silent(plants) => (
            Code::Unreachable,
            format!("{} gave no answer", listed(&plants)),
            "Start each such plant, or take its --peer out, and repeat the command",
        ),
    };
    let detail = format!(
        "nothing was founded, since {why}, so a fleet may exist already. {remedy}. If the plants that are linked to this \
         one are all that are left, give --force (\"force\": true). Releases may then miss the holds of any other plant"
    );
    Error::new(code, detail)
}

impl PlantCore {
    /// Makes this plant and those that are linked to it the plants that count. Without force, only if there is no fleet yet.
    /// The plant need not be ready, since its start may be waiting for the plants that are gone.
    pub fn found(&mut self, is_forced: bool, reply: Reply<Founded>) {
        let founding = Founding { is_forced, wait: Wait::Links, until_ms: self.now.steady_ms + CALLERS_MS };
        self.plant.foundings.push((founding, reply));
    }

    pub(super) fn answer_foundings(&mut self) {
        for (mut founding, reply) in std::mem::take(&mut self.plant.foundings) {
            match self.advance_founding(&mut founding).transpose() {
                None => self.plant.foundings.push((founding, reply)),
                Some(done) => reply(done.map(|founded| Founded { founded, plants: self.plants_for_releases() })),
            }
        }
    }

    /// Once it is done, says whether it has founded a fleet.
    fn advance_founding(&mut self, founding: &mut Founding) -> Result<Option<bool>> {
        let Founding { is_forced, wait, until_ms } = founding;
        let (now_ms, has_list) = (self.now.steady_ms, !self.exchange.quorums().is_empty());
        let is_late = now_ms > *until_ms;
        match *wait {
            _ if self.is_revoked() => return Err(Error::new(Code::Forbidden, REVOKED)),
            Wait::Links | Wait::Roll(_) if has_list && !*is_forced => return Ok(Some(false)),
            Wait::Links if is_late || self.exchange.expects_no_more_plants() => {
                (*wait, *until_ms) = (Wait::Roll(self.exchange.call_roll()), now_ms + ROLL_MS_MAX);
                return self.advance_founding(founding);
            }
            Wait::Roll(number) if is_late || self.exchange.have_all_answered(number) => {
                self.exchange.found(number, *is_forced).map_err(refusal)?;
                tracing::warn!(plants = listed(&self.counted_plants()), is_forced, "an operator has founded the fleet");
                (*wait, *until_ms) = (Wait::Save, now_ms + SAVE_MS_MAX);
            }
            Wait::Roll(number) => self.exchange.extend_roll(number),
            Wait::Save if self.is_list_settled(is_late) && (is_late || !self.exchange.has_a_new_seat()) => {
                return Ok(Some(true));
            }
            Wait::Save if is_late => return Err(Error::new(Code::Storage, UNSAVED)),
            _ => {}
        }
        Ok(None)
    }
}
