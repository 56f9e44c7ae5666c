//! An operator's word that some plants have left.

use super::Roster;
use crate::Node;
use std::collections::BTreeSet;
use twinlaw_history::{Enrolment, WriterId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum NotRetired {
    Unknown(String),
    Linked(String),
    /// With the plants that count and are not linked.
    NoMajority(BTreeSet<String>),
}

impl Roster {
    /// `known` are plants of which only an address has come. On an error nothing has changed.
    pub fn retire_named<'a>(
        &mut self,
        node: &Node,
        (names, is_forced): (&[String], bool),
        enrolled: impl Iterator<Item = &'a Enrolment>,
        known: Vec<WriterId>,
    ) -> Result<(), NotRetired> {
        let is_linked = |id: WriterId| id == node.me() || node.plants().any(|plant| plant.peer.id() == id);
        // A plant of which only history has come does not count, but it is asked for missing packs.
        let mut plants = Vec::from_iter(enrolled.map(|it| (it.id(), it.name().to_owned())));
        // After a lost disk, a start may wait for a keeper of which it knows only the id.
        let declared = node.view().enrolments().flat_map(|it| node.view().declarations(it.id()));
        let keepers = declared.flat_map(|(_, lists)| lists.iter().flat_map(|list| &list.plants)).chain(&known);
        plants.extend(keepers.map(|id| (*id, String::new())).chain(self.membership.listing.names.clone()));
        let mut leaving = Vec::new();
        for name in names {
            let is_named =
                |(id, its): &&(WriterId, String)| (its == name && !its.is_empty()) || format!("{id:.12}") == *name;
            let (linked, absent): (Vec<_>, Vec<_>) = plants.iter().filter(is_named).partition(|it| is_linked(it.0));
            match (linked.is_empty(), absent.is_empty()) {
                (true, true) => return Err(NotRetired::Unknown(name.clone())),
                (false, true) => return Err(NotRetired::Linked(name.clone())),
                _ => leaving.extend(absent.into_iter().filter(|(id, _)| !self.retired.contains(id))),
            }
        }
        if leaving.is_empty() {
            return Ok(());
        }
        let answers = |id| node.plants().any(|plant| plant.peer.id() == id && plant.is_responsive(node.now_ms()));
        let has_majority = self.membership.has_majority(answers);
        if !has_majority && !is_forced {
            let counting = self.quorums.iter().flat_map(|quorum| &quorum.counting);
            let absent = counting.filter(|(_, ids)| !ids.iter().any(|id| *id == node.me() || answers(*id)));
            return Err(NotRetired::NoMajority(absent.map(|(name, _)| name.clone()).collect()));
        }
        let ids = Vec::from_iter(leaving.iter().map(|(id, _)| *id));
        self.change(|it| {
            leaving.iter().for_each(|(id, name)| it.learn(*id, name));
            if has_majority { it.retire(&ids) } else { it.force_out(&ids, node.start()) }
        });
        Ok(())
    }
}
