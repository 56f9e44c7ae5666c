//! No status says that something has been delivered when it has not, and a backup always restores.

use super::{Checker, Saved, demand};
use crate::{NodeId, World};
use std::rc::Rc;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_runtime::{Replica, Status};
use twinlaw_store::MemoryDisk;

impl Checker {
    /// `saved` is what the tablet had acknowledged when it was asked. It cannot know that a plant has lost a disk since
    /// they last met, so whatever a plant has ever had counts as delivered.
    pub fn check_unsent(&mut self, tablet: NodeId, saved: &[Rc<Saved>], status: &Status) {
        let things = saved.iter().flat_map(|saved| saved.things());
        let unsent: foldhash::HashSet<_> = things.filter(|thing| !self.ever_at_plants.contains_key(thing)).collect();
        let (said, unsent) = (status.unsent as usize, unsent.len());
        demand!("status", said >= unsent, "{tablet} says that {said} entries and photos are unsent, and {unsent} are");
        for (tip, plants) in [(status.exchange.at_plant, 1), (status.exchange.at_two_plants, 2)] {
            let copies = tip.map_or(plants, |tip| self.copied_to.get(&tip.id).map_or(0, |holders| holders.len()));
            demand!("status", copies >= plants, "{tablet} says that {plants} plants have {tip:?}, and {copies} do");
        }
        self.tally.add("statuses checked", 1);
    }

    pub fn check_last_call_delivered(&mut self, tablet: NodeId) {
        let saved = self.machines[&tablet].saved.last().expect("the tablet has just recorded");
        let is_delivered = saved.things().all(|thing| self.ever_at_plants.contains_key(&thing));
        demand!("full", is_delivered, "{tablet} cannot deliver from a full disk");
        self.tally.add("deliveries from a full disk", 1);
    }

    /// Opens a backup that the node has just made, as `twinlaw restore` does.
    pub fn check_backup(&mut self, world: &World, node: NodeId, backup: &MemoryDisk) {
        let original = world.replica(node);
        let open = |disk| Replica::open(Arc::new(disk), original.identity().clone(), 0, world.options_of(node).clone());
        let disk = backup.snapshot();
        disk.power_loss();
        let copy = open(disk).unwrap_or_else(|error| panic!("backup: that of {node} does not open: {error}"));
        let report = copy.verify(&mut |_| {});
        demand!("backup", report.as_ref().is_ok_and(|it| it.is_sound()), "that of {node} is not sound: {report:?}");
        let history = |replica: &Replica| (replica.entries(), replica.history_hash());
        let (theirs, ours) = (history(&copy), history(original));
        // A tablet's start admits the shifts of its other lives from its shelf, and so does a backup's.
        let is_as_restarted =
            || theirs.0 > ours.0 && open(world.disk(node).snapshot()).is_ok_and(|it| history(&it) == theirs);
        demand!("backup", theirs == ours || is_as_restarted(), "that of {node} has {theirs:?}, and not {ours:?}");
        let role = self.machines[&node].role;
        self.tally.add(if role == Role::Plant { "backups of plants" } else { "backups of tablets" }, 1);
    }
}
