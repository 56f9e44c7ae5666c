//! Acting on revocations.

use super::plant::FAILURE_REST_MS;
use super::queue::ORDERS_MAX;
use super::{PlantCore, Reply};
use crate::Plant;
use std::collections::BTreeMap;
use twinlaw_exchange::Class;
use twinlaw_history::WriterId;
use twinlaw_replica::{Code, Error};

/// Why a plant that knows of its own revocation is not ready.
pub(super) const REVOKED: &str =
    "it is revoked, so no other node will take its orders or give it history. Stop it, and enrol a replacement";

/// How long a plant that was handed its own revocation waits to hear that another plant has it.
const HANDING_ON_MS_MAX: u64 = 10_000;

pub(super) struct Census {
    number: u64,
    began_ms: u64,
    /// The plants that may hold more, once that is known.
    unheard: Option<BTreeMap<WriterId, String>>,
    reply: Reply<BTreeMap<WriterId, String>>,
}

pub(super) type Censuses = Vec<Census>;
/// Each with the time at which it fails.
pub(super) type HandingsOn = Vec<(u64, Reply<()>)>;

impl PlantCore {
    /// Asks the other plants what they hold of one writer, or of all. It answers with those that may hold more.
    pub fn census(&mut self, of: Option<WriterId>, reply: Reply<BTreeMap<WriterId, String>>) {
        self.plant.strangers.hurry();
        self.begin_census_of_archives();
        let (number, began_ms) = (self.exchange.begin_census(of), self.now.steady_ms);
        self.plant.censuses.push(Census { number, began_ms, unheard: None, reply });
    }

    pub(super) fn answer_censuses(&mut self) {
        // Whoever asked goes on to look for the devices of a name. A plant that cannot tick must still answer.
        let can_tick = self.replica.is_ready() && self.now.steady_ms >= self.plant.rest_until_ms;
        if self.plant.strangers.is_due() && can_tick {
            return;
        }
        for census in std::mem::take(&mut self.plant.censuses) {
            match census.unheard.or_else(|| self.exchange.end_census(census.number)) {
                Some(unheard) if self.end_census_of_archives(census.began_ms, &unheard) => (census.reply)(Ok(unheard)),
                unheard => self.plant.censuses.push(Census { unheard, ..census }),
            }
        }
    }

    /// Answers at once, unless this plant is revoked and may be the only one to know. Such a plant is about to be stopped for
    /// good, so its disk is no place for the revocation.
    pub fn hand_on_own_revocation(&mut self, reply: Reply<()>) {
        self.handings_on.push((self.now.steady_ms + HANDING_ON_MS_MAX, reply));
        self.answer_handings_on();
    }

    pub(super) fn answer_handings_on(&mut self) {
        for (until_ms, reply) in std::mem::take(&mut self.handings_on) {
            let has_others = !self.exchange.other_plants().is_empty();
            if !has_others || !self.is_revoked() || self.exchange.was_told_revoked() {
                reply(Ok(()));
            } else if self.now.steady_ms < until_ms {
                self.handings_on.push((until_ms, reply));
            } else {
                let detail = "this plant has saved its own revocation, but no other plant is known to have that. Keep this \
                    plant running until it reaches one, or give the revocation to another plant";
                reply(Err(Error::new(Code::OutOfTouch, detail)));
            }
        }
    }

    pub(super) fn is_revoked(&self) -> bool {
        self.exchange.was_told_revoked() || self.replica.store().snapshot().is_revoked(self.replica.identity().id())
    }

    /// A plant that knows of its own revocation answers the orders that still wait, and decides none of them.
    pub(super) fn stop_if_revoked(&mut self) {
        if self.exchange.was_told_revoked() || (self.plant.revocations_due && self.is_revoked()) {
            self.replica.set_reason_to_wait(REVOKED.to_owned());
            self.replica.set_ready(false);
            (self.plant.releases, self.plant.joins) = Default::default();
            for submitted in self.plant.queue.take_all() {
                submitted.answer(Err(self.replica.require_ready().expect_err("it has just stopped being ready")));
            }
        }
    }

    /// Voids what a revoked tablet measured after its last trusted seal, and holds what a revoked plant decided.
    pub(super) fn look_for_revoked_entries(&mut self) {
        if self.plant.revoking
            || self.now.steady_ms < self.plant.rest_until_ms
            || !std::mem::take(&mut self.plant.revocations_due)
        {
            return;
        }
        self.plant.revoking = true;
        self.read(Class::Bulk, Plant::search_for_revoked_entries, |core, found| {
            let plant = &mut core.plant;
            // A search leaves out the orders that have receipts, so one that finds none shows that all were taken.
            let unfinished = !found.orders.is_empty() || found.trouble.is_some();
            if unfinished {
                (plant.revocations_due, plant.rest_until_ms) = (true, core.now.steady_ms + FAILURE_REST_MS);
            }
            plant.revoking = false;
            let room = ORDERS_MAX.saturating_sub(plant.unanswered());
            for order in found.orders.into_iter().take(room / 2) {
                plant.queue.submit(order, None, core.now.steady_ms);
            }
        });
    }
}
