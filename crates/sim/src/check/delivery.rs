//! No status says that something has been delivered when it has not, and a backup always restores.

use super::facts::{Catalogue, PackFacts};
use super::holdings::Holdings;
use super::{Checker, Saved, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use std::rc::Rc;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_runtime::{BackedUp, Replica, Status};
use twinlaw_store::MemoryDisk;

impl Checker {
    /// `saved` is what the tablet had acknowledged when it was asked. It cannot know that a plant has lost a disk since
    /// they last met, so whatever a plant has ever had counts as delivered.
    pub fn check_unsent(&mut self, tablet: NodeId, saved: &[Rc<Saved>], status: &Status) {
        let things = saved.iter().flat_map(|saved| saved.things());
        let unsent: HashSet<_> = things.filter(|thing| !self.ever_at_plants.contains_key(thing)).collect();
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

    /// Makes a backup of the node, checks it as `twinlaw restore` does, and then opens it as a start does.
    pub fn check_backup(&mut self, world: &World, node: NodeId) {
        let (original, disk) = (world.replica(node), MemoryDisk::new(0));
        let held = original.backup(Arc::new(disk.clone())).expect("a sound node makes a backup");
        let history = |replica: &Replica| BackedUp {
            entries: replica.entries(),
            history_hash: replica.history_hash().expect("a sound node has a history hash"),
        };
        demand!("backup", held == history(original), "that of {node} names {held:?}, and not {:?}", history(original));
        disk.power_loss();
        let (identity, options) = (original.identity().clone(), world.options_of(node).clone());
        let taken =
            twinlaw_runtime::open_backup(Arc::new(disk.clone()), identity.clone(), options.clone(), &held).map(drop);
        demand!("backup", taken.is_ok(), "that of {node} cannot be restored: {taken:?}");
        let opened = twinlaw_runtime::open_replica(Arc::new(disk.clone()), identity, 0, options);
        let copy = opened.unwrap_or_else(|error| panic!("backup: that of {node} does not open: {error}"));
        let report = copy.fetching(|| copy.verify(&mut |_| {}));
        demand!("backup", report.as_ref().is_ok_and(|it| it.is_sound()), "that of {node} is not sound: {report:?}");

        // It has all the node's log and shelf. A tablet's start may move its own shifts from the one to the other.
        let (ours, mut theirs, mut catalogue) = (&self.machines[&node], Holdings::default(), Catalogue::default());
        theirs.read_shelf(&copy, &disk, &mut catalogue);
        theirs.read_log(world, &copy, &disk, &mut catalogue).into_iter().for_each(|(pack, _)| theirs.add(pack));
        let is_own = |pack: &&Rc<PackFacts>| ours.role == Role::Tablet && pack.writer() == Some(ours.writer);
        let movable = HashSet::from_iter(ours.holdings.shelved().filter(is_own).flat_map(|pack| pack.ids()));
        let moved = HashSet::from_iter(
            theirs.runs().flat_map(|run| run.ids.iter().copied()).filter(|id| !ours.holdings.things.contains(&id.0)),
        );
        demand!("backup", moved.is_subset(&movable), "that of {node} has admitted {:?}", &moved - &movable);
        let is_whole = ours.holdings.things.iter().all(|thing| theirs.accounts_for(thing, ours.role))
            && ours.holdings.seals.is_subset(&theirs.seals)
            && ours.holdings.shelved().filter_map(|pack| pack.id()).all(|id| theirs.has_on_disk(id));
        demand!("backup", is_whole, "that of {node} lacks some of its log or shelf");
        let has_moved = theirs.seals != ours.holdings.seals;
        demand!("backup", has_moved || history(&copy) == held, "that of {node} starts with another history");
        demand!("backup", !has_moved || ours.role == Role::Tablet, "that of {node} starts with other packs");
        self.tally.add("backups whose start admits a shelved shift", has_moved.into());
        let role = self.machines[&node].role;
        self.tally.add(if role == Role::Plant { "backups of plants" } else { "backups of tablets" }, 1);
    }
}
