//! What the addresses say of the fleet: which plants are known, and which cannot be reached.

use super::Dialler;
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

impl Dialler {
    pub fn known_plants(&self, node: &Node, roster: &Roster) -> BTreeSet<KnownPlant<'_>> {
        let dialled = self.targets.iter().map(|(address, target)| match target.guess.or(target.writer) {
            Some(writer) => KnownPlant::Writer(writer),
            None => KnownPlant::Address(address),
        });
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
        let failed = self.targets.iter().filter_map(|(address, target)| {
            let is_needed = target
                .writer
                .map_or(!self.overlooks_silent, |plant| !linked.contains(&plant) && !roster.is_gone(plant));
            let error = target.error.as_ref().filter(|_| is_needed && target.guess.is_none() && target.failures > 0)?;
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
        let certain = self.targets.iter().filter(|(_, target)| target.guess.is_none());
        certain.map(|(address, target)| (address, target.writer, target.error.as_ref()))
    }
}
