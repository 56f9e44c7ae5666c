//! An operator's word that a plant no longer counts.

use super::start::listed;
use super::{PlantCore, Reply};
use std::collections::BTreeSet;
use twinlaw_exchange::{Leavers, NotRetired, Quorum, Roll, Shortfall};
use twinlaw_history::WriterId;
use twinlaw_replica::{Code, Error, Result};

/// How long a retirement waits for a majority to answer, then for the handover, and then for the list to be saved.
const ROLL_MS_MAX: u64 = 5_000;
const HANDOVER_MS_MAX: u64 = 10_000;
const SAVE_MS_MAX: u64 = 10_000;

#[derive(Clone, Copy)]
enum Wait {
    Roll(u64),
    Handover,
    Save,
}

pub(super) struct Retirement {
    plants: Leavers,
    may_force: bool,
    wait: Wait,
    until_ms: u64,
}

pub(super) type Retirements = Vec<(Retirement, Reply<BTreeSet<String>>)>;

const UNSAVED: &str = "the list of plants cannot be saved. The retirement holds for now, but a restart may undo it: repeat it once the disk is mended";

const UNFINISHED: &str = "the retirement has begun, but the plants count until over half of those that stay have caught up. \
    Repeat the command, which says whether it is done or too few plants are left for that. With --force (\"force\": true) they stop counting \
    without it, and releases may then miss holds";

fn refusal(cause: NotRetired) -> Error {
    match cause {
        NotRetired::Unknown(name) => Error::new(Code::BadInput, format!("this plant knows of no plant named {name:?}")),
        NotRetired::Linked(name) => {
            Error::new(Code::BadInput, format!("{name:?} is linked to this plant now: stop it first"))
        }
    }
}

fn no_majority(Shortfall { absent, in_doubt }: &Shortfall) -> Error {
    let no_link = format!("has no link to {}", listed(absent));
    let doubt = format!("cannot rely on {}, which may have lost orders and must catch up first", listed(in_doubt));
    let lacked = match (absent.is_empty(), in_doubt.is_empty()) {
        (true, true) => "has yet to hear which plants count".to_owned(),
        (false, true) => no_link,
        (true, false) => doubt,
        (false, false) => format!("{no_link}, and {doubt}"),
    };
    let detail = format!(
        "nothing was retired, since that takes over half of the plants that count, and this plant {lacked}. Retire \
         at a plant that is linked to more. If the others are gone for good, or this site is to go on alone, give \
         --force (\"force\": true). Releases may then miss the holds of any that are still running"
    );
    Error::new(Code::NoMajority, detail)
}

impl PlantCore {
    /// Whether this plant has heard that another is revoked or retired.
    pub fn is_known_gone(&self, plant: WriterId) -> bool {
        self.exchange.is_gone(plant)
    }

    /// Whether this plant has heard that another was ever linked to the fleet.
    pub fn has_met(&self, plant: WriterId) -> bool {
        self.exchange.plant_name(plant).is_some()
    }

    /// The names of the plants that count, with those that are leaving and the others that are entering.
    pub(super) fn plants_for_releases(&self) -> BTreeSet<String> {
        let leaving = self.exchange.quorums().iter().flat_map(Quorum::leaving_names).cloned();
        let own = self.replica.identity().enrolment().name();
        let entering = self.exchange.quorums().iter().flat_map(Quorum::entering_names).filter(|name| *name != own);
        leaving.chain(entering.cloned()).chain(self.exchange.counted_plants()).collect()
    }

    /// Stops counting the plants of these names, until one joins again. It answers with those that still count.
    pub fn retire(&mut self, names: &[String], may_force: bool, reply: Reply<BTreeSet<String>>) {
        // A plant that is not ready may be waiting for the very plant that is retired.
        let plants = match self.exchange.leavers(names) {
            Ok(plants) => plants,
            Err(cause) => return reply(Err(refusal(cause))),
        };
        let (wait, wait_ms) = match self.exchange.have_left(&plants) {
            true => (Wait::Save, SAVE_MS_MAX),
            false => (Wait::Roll(self.exchange.call_roll()), ROLL_MS_MAX),
        };
        let retirement = Retirement { plants, may_force, wait, until_ms: self.now.steady_ms + wait_ms };
        self.plant.retirements.push((retirement, reply));
    }

    pub(super) fn answer_retirements(&mut self) {
        for (mut retirement, reply) in std::mem::take(&mut self.plant.retirements) {
            match self.advance_retirement(&mut retirement) {
                Ok(false) => self.plant.retirements.push((retirement, reply)),
                done => reply(done.map(|_| self.plants_for_releases())),
            }
        }
    }

    /// Whether a change of the list is saved. Unless it `is_late`, the plant must also have made the search that the change calls
    /// for, so that the operator's next reading is not refused. A plant that is about to restart for a leap cannot wait for that.
    pub(super) fn is_list_settled(&self, is_late: bool) -> bool {
        let may_wait = !is_late && self.replica.is_ready() && !self.replica.store().is_to_leap();
        self.exchange.is_roster_durable() && !(may_wait && self.may_lack_a_line())
    }

    /// Says whether it is done.
    fn advance_retirement(&mut self, retirement: &mut Retirement) -> Result<bool> {
        let Retirement { plants, may_force, wait, until_ms } = retirement;
        let is_late = self.now.steady_ms > *until_ms;
        let is_forced = match *wait {
            Wait::Roll(number) => match self.exchange.roll(number, plants) {
                Roll::Majority => false,
                Roll::Open(_) if !is_late => return Ok(false),
                Roll::Open(short) | Roll::Minority(short) if !*may_force => return Err(no_majority(&short)),
                _ => true,
            },
            Wait::Handover if !self.exchange.are_leaving(plants) => {
                (*wait, *until_ms) = (Wait::Save, self.now.steady_ms + SAVE_MS_MAX);
                return Ok(self.is_list_settled(false));
            }
            Wait::Save if self.is_list_settled(is_late) => return Ok(true),
            _ if !is_late => return Ok(false),
            Wait::Handover if *may_force => true,
            Wait::Handover if self.exchange.is_roster_durable() => {
                return Err(Error::new(Code::OutOfTouch, UNFINISHED));
            }
            _ => return Err(Error::new(Code::Storage, UNSAVED)),
        };
        tracing::warn!(%plants, is_forced, "an operator has retired plants");
        self.exchange.retire(plants, is_forced);
        let (next, wait_ms) = if is_forced { (Wait::Save, SAVE_MS_MAX) } else { (Wait::Handover, HANDOVER_MS_MAX) };
        (*wait, *until_ms) = (next, self.now.steady_ms + wait_ms);
        Ok(false)
    }
}
