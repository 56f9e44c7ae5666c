//! The calls that only a plant takes, and what a tablet answers to each. [`PlantCore`] describes the calls.

use super::Core;
use crate::{Adoption, Code, Error, Founded, OrderAnswer, RepeatHearing, Reply, Result, WaitingOrder};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{Imported, RollCall};
use twinlaw_history::WriterId;
use twinlaw_ordered::PlantCore;
use twinlaw_replica::Machine;

pub(crate) const NO_ORDERS: &str = "a tablet takes no orders: send it to a plant";

impl Core {
    fn at_a_plant<T>(&mut self, refusal: &str, reply: Reply<T>, call: impl FnOnce(&mut PlantCore, Reply<T>)) {
        match self.plant() {
            Some(plant) => call(plant, reply),
            None => reply(Err(Error::new(Code::WrongRole, refusal))),
        }
    }

    pub fn order(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        self.at_a_plant(NO_ORDERS, reply, |plant, reply| plant.order(order, reply));
    }

    pub fn require_able(&mut self, order: &WaitingOrder) -> Result<()> {
        self.plant().ok_or_else(|| Error::new(Code::WrongRole, NO_ORDERS))?.require_able(order)
    }

    pub fn adopt(&mut self, adoption: Adoption, reply: Reply<Imported>) {
        let refusal = "a tablet takes no adoptions: send it to a plant";
        self.at_a_plant(refusal, reply, |plant, reply| plant.adopt(adoption, reply));
    }

    pub fn census(&mut self, of: Option<WriterId>, reply: Reply<BTreeMap<WriterId, String>>) {
        self.at_a_plant("a tablet counts no plants: ask a plant", reply, |plant, reply| plant.census(of, reply));
    }

    pub fn retire(&mut self, names: &[String], may_force: bool, reply: Reply<BTreeSet<String>>) {
        let refusal = "a tablet counts no plants: retire one at another plant";
        self.at_a_plant(refusal, reply, |plant, reply| plant.retire(names, may_force, reply));
    }

    /// A tablet has nothing to hand on.
    pub fn hand_on_own_revocation(&mut self, reply: Reply<()>) {
        match self.plant() {
            Some(plant) => plant.hand_on_own_revocation(reply),
            None => reply(Ok(())),
        }
    }

    pub fn found(&mut self, is_forced: bool, reply: Reply<Founded>) {
        let refusal = "a tablet counts no plants: found the fleet at a plant";
        self.at_a_plant(refusal, reply, |plant, reply| plant.found(is_forced, reply));
    }

    pub fn hear_for_repeat(&mut self, order: &WaitingOrder, asked_ms: Option<u64>) -> Result<RepeatHearing> {
        self.plant().ok_or_else(|| Error::new(Code::WrongRole, NO_ORDERS))?.hear_for_repeat(order, asked_ms)
    }

    /// A plant that is catching up may not know of every other.
    pub fn roll_call(&mut self, reply: Reply<RollCall>) {
        let refusal = "a tablet takes no roll call: send it to a plant";
        self.at_a_plant(refusal, reply, |plant, reply| match plant.replica().require_ready() {
            Ok(()) => plant.exchange().roll_call(super::relay(reply)),
            Err(error) => reply(Err(error)),
        });
    }

    pub fn on_marked_parts(&mut self) {
        self.plant().into_iter().for_each(PlantCore::on_marked_parts);
    }

    pub(crate) fn write_owed(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        self.at_a_plant(NO_ORDERS, reply, |plant, reply| plant.write_owed(order, reply));
    }
}
