//! What the addresses say of the fleet: which plants are known, and which cannot be reached.

use super::names::is_ipv6;
use super::{Dialler, OWN_TRIES, Target};
use crate::Node;
use crate::roster::Roster;
use std::collections::BTreeSet;
use twinlaw_history::{Role, WriterId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KnownPlant<'a> {
    Writer(WriterId),
    /// A `--peer` at which nobody has answered yet.
    Address(&'a str),
}

impl KnownPlant<'_> {
    pub fn writer(self) -> Option<WriterId> {
        if let KnownPlant::Writer(id) = self { Some(id) } else { None }
    }
}

impl Target {
    /// Who answered there, unless that was this node and the next try may reach another.
    fn answerer(&self, me: WriterId) -> Option<WriterId> {
        let is_clone = self.own_answers == 0 && self.start.is_some();
        self.writer.filter(|writer| *writer != me || is_clone || self.own_answers >= OWN_TRIES)
    }
}

impl Dialler {
    /// Those that are no mere guess. Of a name's addresses it leaves out a family that has no answer, if the other has one.
    fn certain(&self) -> impl Iterator<Item = (&String, &Target)> + Clone {
        let answered = self.targets.iter().filter(|(_, target)| target.is_listed && target.writer.is_some());
        let families = BTreeSet::from_iter(answered.map(|(address, _)| is_ipv6(address)));
        self.targets.iter().filter(move |(address, target)| {
            let is_unused = target.is_listed && !target.configured && target.error.is_some();
            target.guess.is_none() && !(is_unused && !families.is_empty() && !families.contains(&is_ipv6(address)))
        })
    }

    pub fn known_plants(&self, node: &Node, roster: &Roster) -> BTreeSet<KnownPlant<'_>> {
        let known = |(address, target): (_, &Target)| {
            target.answerer(node.me()).map_or(KnownPlant::Address(address), KnownPlant::Writer)
        };
        let guessed = self.targets.values().filter_map(|target| target.guess).map(KnownPlant::Writer);
        let dialled = self.certain().map(|(address, target)| known((address.as_str(), target))).chain(guessed);
        let linked = node.plants().map(|plant| KnownPlant::Writer(plant.peer.id()));
        let is_tablet = |id| node.links().values().any(|link| link.peer.id() == id && link.peer.role() != Role::Plant);
        let counts = |known: &KnownPlant<'_>| match *known {
            KnownPlant::Writer(id) if id == node.me() || roster.is_gone(id) => false,
            KnownPlant::Writer(id) => self.plants.contains_key(&id) || !is_tablet(id),
            KnownPlant::Address(_) => !self.overlooks_silent,
        };
        dialled.chain(linked).filter(counts).chain(roster.others().keys().copied().map(KnownPlant::Writer)).collect()
    }

    pub fn overlook_silent(&mut self) {
        self.overlooks_silent = true;
    }

    pub fn with_trouble(&self, node: &Node, roster: &Roster, reason: String) -> String {
        const NAMED_MAX: usize = 3;
        let linked = BTreeSet::from_iter(node.plants().map(|plant| plant.peer.id()).chain([node.me()]));
        let failed = self.certain().filter_map(|(address, target)| {
            let is_needed = target
                .writer
                .map_or(!self.overlooks_silent, |plant| !linked.contains(&plant) && !roster.is_gone(plant));
            let error = target.error.as_ref().filter(|_| is_needed && target.failures > 0)?;
            Some((target.writer.and_then(|plant| roster.name(plant)).unwrap_or("a peer"), address, error))
        });
        let named =
            failed.clone().take(NAMED_MAX).map(|(name, address, error)| format!("{name} at {address} ({error})"));
        let named = Vec::from_iter(named).join(", ");
        let more = match failed.count() {
            0 => return reason,
            1..=NAMED_MAX => String::new(),
            count => format!(" and {} more", count - NAMED_MAX),
        };
        format!(
            "{reason}. This plant cannot reach {named}{more}. Of any two plants that are running, one must be able to dial the \
             other, or both must name a plant that they can dial with --peer: check firewalls, NAT and --advertise"
        )
    }

    pub fn is_dialling(&self, node: &Node) -> bool {
        let greeted = |writer| {
            writer == node.me()
                || node.view().is_revoked(writer)
                || node.plants().any(|plant| plant.peer.id() == writer)
        };
        self.targets.values().any(|target| target.error.is_none() && !target.writer.is_some_and(greeted))
    }

    /// Each address that is no mere guess, with who answered there last and why the last link to it ended.
    pub fn targets(&self) -> impl Iterator<Item = (&String, Option<WriterId>, Option<&String>)> {
        self.certain().map(|(address, target)| (address, target.writer, target.error.as_ref()))
    }
}
