//! An order that is answered with two sites outlives any one of them, and no order is answered with one for no reason.

use crate::check::{Checker, demand};
use crate::{NodeId, Site};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{SealId, WriterId};
use twinlaw_runtime::OrderAnswer;

/// A link outlasts its plant by less than this, so a word from before may be of a disk that is gone.
const OUTLASTS_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Sites {
    /// A plant that is at none has a site of its own.
    of: BTreeMap<WriterId, Site>,
    are_named: bool,
    /// The ticks that were answered with several sites, with how many, and when the order was sent.
    answered: Vec<(SealId, usize, u64)>,
}

impl Checker {
    pub fn on_placed(&mut self, plant: NodeId, site: Site, is_named: bool) {
        self.keepers.sites.of.insert(self.machines[&plant].writer, site);
        self.keepers.sites.are_named = is_named;
    }

    pub(in crate::check) fn are_sites_named(&self) -> bool {
        self.keepers.sites.are_named
    }

    pub(in crate::check) fn count_sites(&self, plants: impl Iterator<Item = NodeId>) -> usize {
        let writers = plants.map(|plant| self.machines[&plant].writer);
        BTreeSet::from_iter(writers.map(|writer| self.keepers.sites.of.get(&writer).map(|site| site.0).ok_or(writer)))
            .len()
    }

    pub(in crate::check) fn check_sites(&mut self, plant: NodeId, sent_ms: u64, answer: &OrderAnswer) {
        let (tick, sites) = (answer.decision.tip.id, answer.sites.max(answer.likely_sites) as usize);
        let things = Vec::from_iter(self.catalogue.sealed[&tick].things());
        let holders = self.plants().filter(|(_, it)| things.iter().all(|thing| it.ever_logged.contains(thing)));
        let count = self.count_sites(holders.map(|(node, _)| node));
        demand!("sites", count >= sites, "{plant} said {sites} sites, and only {count} have had {tick:?} in a log");
        if sites > 1 {
            self.keepers.sites.answered.push((tick, sites, sent_ms));
            self.tally.add("orders acknowledged with two sites", 1);
        }
        if answer.sites < 2
            && self.keepers.sites.are_named
            && self.count_sites(self.remaining_plants().map(|it| it.0)) > 1
        {
            // A plant says where it stands with its first list of keepers, which `--keeper` may put off for good.
            let is_calm = self.reach.are_all_linked_since(sent_ms)
                && self.reach.overloaded_until_ms <= sent_ms
                && (self.keepers.with_named_keepers.is_empty() || self.plants().all(|(_, it)| !it.has_left));
            demand!("sites", !is_calm, "{plant} answered with one site of {tick:?}, though every plant was in reach");
        }
    }

    /// Call this once the fleet has converged.
    pub(in crate::check) fn check_sites_outlived(&mut self) {
        let (mut outlived, held) = (0, self.first_plant());
        for (tick, sites, sent_ms) in &self.keepers.sites.answered {
            let has_lost =
                |plant: &NodeId| self.keepers.rolled_back.get(plant).is_some_and(|it| it.0 + OUTLASTS_MS >= *sent_ms);
            let struck = self.count_sites(self.plants().map(|it| it.0).filter(has_lost));
            demand!(
                "sites",
                held.seals.contains(tick) || struck >= *sites,
                "{tick:?} is lost with only {struck} sites"
            );
            outlived += usize::from((1..*sites).contains(&struck));
        }
        self.tally.add("orders with two sites that outlived disks at one", outlived);
    }
}
