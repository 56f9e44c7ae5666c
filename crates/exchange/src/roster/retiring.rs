//! An operator's word that some plants have left.

use super::list::Stage;
use super::{Quorum, Roster};
use crate::{CALLERS_MS, Node};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Enrolment, WriterId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum NotRetired {
    Unknown(String),
    Linked(String),
}

/// What the answers to a roll call show.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Roll {
    Majority,
    /// Enough plants may yet answer.
    Open(Shortfall),
    Minority(Shortfall),
}

/// The plants that count, and are of no help to a retirement.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Shortfall {
    pub absent: BTreeSet<String>,
    pub in_doubt: BTreeSet<String>,
}

/// The plants of one retirement, with their names.
#[derive(Debug, Clone)]
pub struct Leavers(BTreeSet<(WriterId, String)>);

impl Leavers {
    fn ids(&self) -> Vec<WriterId> {
        self.0.iter().map(|(id, _)| *id).collect()
    }
}

impl std::fmt::Display for Leavers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let names = BTreeMap::from_iter(self.0.iter().cloned());
        f.write_str(&Vec::from_iter(names.iter().map(|(id, name)| format!("{name} ({id:.12})"))).join(", "))
    }
}

impl Roster {
    /// `known` are plants of which only an address has come.
    pub fn leavers<'a>(
        &self,
        node: &Node,
        names: &[String],
        enrolled: impl Iterator<Item = &'a Enrolment>,
        known: Vec<WriterId>,
    ) -> Result<Leavers, NotRetired> {
        let is_linked = |id: WriterId| id == node.me() || node.plants().any(|plant| plant.peer.id() == id);
        // A plant of which only history has come does not count, but it is asked for missing packs.
        let mut plants = Vec::from_iter(enrolled.map(|it| (it.id(), it.name().to_owned())));
        // After a lost disk, a start may wait for a keeper of which it knows only the id.
        let declared = node.view().enrolments().flat_map(|it| node.view().declarations(it.id()));
        let keepers = declared.flat_map(|(_, lists)| lists.iter().flat_map(|list| &list.plants)).chain(&known);
        plants.extend(keepers.map(|id| (*id, String::new())).chain(self.membership.listing.names.clone()));
        let mut leaving = BTreeSet::new();
        for name in names {
            let is_named =
                |(id, its): &&(WriterId, String)| (its == name && !its.is_empty()) || format!("{id:.12}") == *name;
            let (linked, absent): (Vec<_>, Vec<_>) = plants.iter().filter(is_named).partition(|it| is_linked(it.0));
            match (linked.is_empty(), absent.is_empty()) {
                (true, true) => return Err(NotRetired::Unknown(name.clone())),
                (false, true) => return Err(NotRetired::Linked(name.clone())),
                _ => leaving.extend(absent.into_iter().filter(|(id, _)| !self.has_left(*id)).cloned()),
            }
        }
        Ok(Leavers(leaving))
    }

    fn has_left(&self, id: WriterId) -> bool {
        self.retired.contains(&id) && !self.quorums.iter().flat_map(Quorum::plants).any(|(_, ids)| ids.contains(&id))
    }

    /// Whether no release reckons with these plants any more.
    pub fn have_left(&self, Leavers(plants): &Leavers) -> bool {
        plants.iter().all(|(id, _)| self.has_left(*id))
    }

    /// Whether the handover of any of these plants has yet to end.
    pub fn are_leaving(&self, Leavers(plants): &Leavers) -> bool {
        let mut leaving = self.quorums.iter().flat_map(|quorum| quorum.leaving.values().flatten());
        leaving.any(|id| plants.iter().any(|(plant, _)| plant == id))
    }

    pub fn roll(&self, node: &Node, number: u64, leavers: &Leavers) -> Roll {
        let leavers = &leavers.ids();
        let is_in_doubt = |id| if id == node.me() { self.is_in_doubt } else { self.is_peer_in_doubt(id) };
        let answered = |id| (id == node.me() || self.has_answered(id, number)).then(|| is_in_doubt(id));
        let is_responsive = |id| node.plants().any(|it| it.peer.id() == id && it.is_responsive(node.now_ms()));
        // A doubt may be about to end.
        let at_best = |id| (answered(id).is_some() || is_responsive(id)).then_some(false);
        let shortfall = |in_reach: &dyn Fn(WriterId) -> Option<bool>| {
            let plants = self.quorums.iter().flat_map(|quorum| quorum.counting.iter().chain(&quorum.leaving));
            let states = plants.map(|(name, ids)| (name, ids.iter().filter_map(|id| in_reach(*id)).min()));
            let named = |state| states.clone().filter(|it| it.1 == state).map(|(name, _)| name.clone()).collect();
            Shortfall { absent: named(None), in_doubt: named(Some(true)) }
        };
        match (self.membership.has_majority(leavers, answered), self.membership.has_majority(leavers, at_best)) {
            (true, _) => Roll::Majority,
            (false, true) => Roll::Open(shortfall(&answered)),
            (false, false) => Roll::Minority(shortfall(&at_best)),
        }
    }

    /// An operator has retired those plants already. If they keep this one from starting, and none has called, a majority
    /// in reach can now do it again with a handover.
    pub(super) fn repeat_undone_retirements(&mut self, node: &Node) {
        self.undone.iter_mut().for_each(|(_, due_ms)| *due_ms = (*due_ms).min(node.now_ms() + CALLERS_MS));
        let Some((plants, _)) = self.undone.take_if(|(_, due_ms)| *due_ms <= node.now_ms()) else { return };
        let is_linked = |id| node.plants().any(|it| it.peer.id() == id);
        let in_reach = |id| match id == node.me() {
            true => Some(self.is_in_doubt),
            false => is_linked(id).then(|| self.is_peer_in_doubt(id)),
        };
        if !node.host().is_ready()
            && !plants.iter().copied().any(is_linked)
            && self.membership.has_majority(&plants, in_reach)
        {
            tracing::warn!("repeating the retirements of an earlier release, which this plant's return has undone");
            self.change(|it| it.retire(&plants));
        }
    }

    /// Without force, this only begins their handover.
    pub fn retire(&mut self, node: &Node, leavers: &Leavers, is_forced: bool) {
        let (Leavers(plants), ids) = (leavers, leavers.ids());
        self.change(|it| plants.iter().for_each(|(id, name)| it.learn(*id, name)));
        if !is_forced {
            return self.change(|it| it.retire(&ids));
        }
        // If no plant would be left to count, each that is known and has not left takes their place.
        let stays = |id: &WriterId| !ids.contains(id);
        let is_left = self.membership.longest().is_some_and(|(_, list)| list.at(Stage::Counting).any(|id| stays(&id)));
        let known = self.others.keys().copied().filter(|id| stays(id) && !self.has_successor(*id)).chain([node.me()]);
        let seated = Vec::from_iter(known.filter(|_| !is_left));
        self.change(|it| it.force_out(&ids, &seated, node.start()));
        let counting = BTreeSet::from_iter(self.quorums.iter().flat_map(|it| it.counting.values().flatten().copied()));
        self.give_seats(node, |id, is_in_doubt| is_in_doubt && counting.contains(&id));
    }
}
