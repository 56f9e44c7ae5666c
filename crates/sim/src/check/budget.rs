//! A tablet lets go only of whole lanes that it does not follow, and of what plants at two sites have had. It never shows such
//! a part as new or absent, and with nothing in doubt it comes down to what it uses.

use super::holdings::Holdings;
use super::{Checker, demand};
use crate::{NodeId, World};
use std::collections::BTreeSet;
use twinlaw_history::PhotoId;
use twinlaw_laws::RECALLS;

impl Checker {
    /// The tablet has a new log. What that rightly lacks is taken out of its `earlier` holdings.
    pub(super) fn check_let_go(&mut self, world: &World, node: NodeId, earlier: &mut Holdings) {
        let (held, list) = (&self.machines[&node].holdings, world.replica(node).work_list());
        let gone = &earlier.things - &held.things;
        // A plant that has lost its disk may have forgotten the other sites.
        let knows_sites = self.are_sites_named() && self.plants().all(|(_, it)| it.losses == 0);
        let sites_min = if knows_sites { self.count_sites(self.plants().map(|it| it.0)).min(2) } else { 1 };
        for thing in gone.iter().filter(|thing| !self.is_archived(thing)) {
            let holders = Vec::from_iter(self.plants().filter(|(_, it)| it.ever_logged.contains(thing)));
            let plants = BTreeSet::from_iter(holders.iter().map(|(_, it)| it.writer)).len();
            let sites = self.count_sites(holders.iter().map(|it| it.0));
            demand!(
                "budget",
                plants >= 2 && sites >= sites_min,
                "{node} let go of what {plants} plants at {sites} sites had"
            );
        }
        let (mut parts, mut ends) = (BTreeSet::new(), Vec::new());
        for run in earlier.runs().filter(|run| run.ids.iter().any(|id| gone.contains(&id.0))) {
            demand!(
                "budget",
                !list.follows(&run.part) && run.part != RECALLS,
                "{node} let go of {}, which it follows",
                run.part
            );
            parts.insert(run.part.clone());
            ends.push((run.part.clone(), run.last.id.0));
        }
        for run in held.runs() {
            demand!("budget", !parts.contains(&run.part), "{node} let go of only some of {}", run.part);
            let photo = run.photos.iter().find(|photo| gone.contains(*photo)).copied().map(PhotoId);
            demand!("budget", photo.is_none(), "{node} kept {} without {photo:?}", run.part);
        }
        let seals = &earlier.seals - &held.seals;
        self.tally.add("budgets: new logs", 1);
        self.tally.add("budgets: lanes let go of", parts.len());
        self.tally.add("budgets: sealed packs let go of", seals.len());
        earlier.things.retain(|thing| !gone.contains(thing));
        earlier.seals.retain(|seal| !seals.contains(seal));
        // It is no longer bound to pass on a run that it has only outside its pack.
        let gone = &gone | &seals.iter().flat_map(|seal| self.catalogue.sealed[seal].things()).collect();
        let let_go = &mut self.machine(node).holdings.let_go;
        let_go.things.extend(&gone);
        let_go.parts.extend(parts.clone());
        let_go.ends.extend(ends);
        let_go.unlisted.extend(parts);
        // The plants may all have lost their disks since the tablet was told.
        if self.plants().filter(|(_, it)| it.losses > 0).count() >= 2 {
            self.note_losses_of(|it| gone.contains(it), |it| seals.contains(it));
        }
    }

    pub fn has_let_go_of(&self, node: NodeId, part: &str) -> bool {
        self.machines[&node].holdings.let_go.parts.contains(part)
    }

    pub fn parts_let_go_of(&self, node: NodeId) -> Vec<String> {
        Vec::from_iter(self.machines[&node].holdings.let_go.parts.clone())
    }

    /// Whether `holder` lacks a run of the part that the tablet has let go of.
    pub fn lacks_what_went(&self, holder: NodeId, tablet: NodeId, part: &str) -> bool {
        let mut ends = self.machines[&tablet].holdings.let_go.ends.iter();
        ends.any(|(of, end)| of == part && !self.machines[&holder].holdings.things.contains(end))
    }

    /// Whether the part has not been on the tablet's list since the tablet let go of it.
    pub(super) fn must_refuse(&self, node: NodeId, part: &str) -> bool {
        self.machines[&node].holdings.let_go.unlisted.contains(part)
    }
}
