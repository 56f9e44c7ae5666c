//! P8: whatever befalls a node, its answers are right, its errors have a cause, and nothing counts twice.

use super::facts::PackFacts;
use super::{Checker, Saved, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use twinlaw_history::{KeyId, Pack, Role};
use twinlaw_runtime::{Code, Error, OrderAnswer, WorkList};

#[derive(Default)]
pub(super) struct Calls {
    /// The nodes whose disks have been made to fail, and those that have had bits flipped.
    failing: BTreeSet<NodeId>,
    damaged: BTreeSet<NodeId>,
    /// Those with a sector that cannot be read. A write of a part of it fails.
    unreadable: BTreeSet<NodeId>,
    /// A bit was flipped in a suffix that was only staged. It has no checksum, so it is rightly refused when it moves on.
    pub staging_damaged: bool,
    /// The archive has been made to fail.
    has_archive_failed: bool,
}

/// What a tablet's sync with a plant must bring about, if it succeeds.
pub(crate) struct Expected {
    tablet: NodeId,
    plant: NodeId,
    plant_losses: u32,
    began_ms: u64,
    list: Arc<WorkList>,
    saved: Vec<Rc<Saved>>,
    offered: Vec<Rc<PackFacts>>,
    /// The tablet's log, with the lanes that it has fetched.
    shown: Vec<Rc<PackFacts>>,
}

impl Checker {
    /// A plant that holds a receipt for a key returns it, and does not decide again. But a hold does not wait for an archive
    /// that fails, so one whose receipt is only there may get a second.
    pub(super) fn check_decided_once(&mut self, world: &World, node: NodeId, tick: &PackFacts) {
        let log = world.replica(node).store().snapshot();
        let is_dropped = |pack: &Rc<PackFacts>| {
            let mut logged = log.packs_between(log.floor_position()..log.position()).flatten();
            !logged.any(|(_, bytes)| {
                Pack::parse(bytes, log.fleet()).is_ok_and(|it| it.tip().map(|tip| tip.id) == pack.id())
            })
        };
        for run in tick.runs.iter().filter(|run| !run.is_adopted) {
            let Some((key, _)) = run.order else { continue };
            let has_key = |pack: &&Rc<PackFacts>| pack.runs.iter().any(|it| it.order.is_some_and(|it| it.0 == key));
            for earlier in self.machines[&node].holdings.log.iter().filter(has_key) {
                let is_excused = run.is_hold && self.calls.has_archive_failed && is_dropped(earlier);
                demand!("P8", is_excused, "{node} decided the order with key {key:?} again");
                self.tally.add("excused: old holds that were written again with no archive", 1);
            }
        }
    }

    pub fn on_disk_failing(&mut self, node: NodeId, failing: bool) {
        _ = if failing { self.calls.failing.insert(node) } else { self.calls.failing.remove(&node) };
    }

    pub fn on_archive_trouble(&mut self, has_failed: bool) {
        self.calls.has_archive_failed = has_failed;
    }

    pub(super) fn has_failed(&self, node: NodeId) -> bool {
        self.calls.failing.contains(&node)
    }

    pub fn on_damaged(&mut self, node: NodeId, file: &str) {
        self.calls.staging_damaged |= file.starts_with("temporary");
        self.calls.damaged.insert(node);
    }

    pub fn on_unreadable(&mut self, node: NodeId) {
        self.calls.unreadable.insert(node);
    }

    /// An error is one of `usual`, or comes of a fault of this node's disk.
    pub fn check_error(&mut self, node: NodeId, error: &Error, usual: &[Code]) {
        let has_cause = match error.kind() {
            kind if usual.contains(&kind) => true,
            Code::Storage if self.calls.unreadable.contains(&node) => {
                error.to_string().contains("os error 5") || self.has_failed(node)
            }
            Code::Storage | Code::DiskFull => self.calls.failing.contains(&node),
            Code::Damaged => self.calls.damaged.contains(&node),
            Code::Deferred => self.calls.failing.contains(&node) || self.calls.damaged.contains(&node),
            Code::ArchiveStalled => self.calls.has_archive_failed,
            Code::Refused => self.calls.staging_damaged,
            _ => false,
        };
        demand!("P8", has_cause, "{node} answered {} for no reason: {error}", error.code());
        self.tally.add("calls answered with an error", 1);
    }

    pub(super) fn check_read_error(&mut self, world: &World, node: NodeId, error: &Error) {
        self.check_error(node, error, if world.replica(node).is_ready() { &[] } else { &[Code::CatchingUp] });
    }

    pub fn on_order_answered(&mut self, plant: NodeId, key: KeyId, sent_ms: u64, answer: &OrderAnswer) {
        let (decision, accepted) = (&answer.decision, answer.decision.answer.is_accepted());
        let tick = decision.tip.id;
        demand!("P1", self.machines[&plant].holdings.seals.contains(&tick), "{plant} answered from a tick it lacks");
        let stands = self.catalogue.sealed[&tick].runs.iter().any(|run| run.order == Some((key, accepted)));
        demand!("P8", stands, "{plant} gave an answer that is not in its tick: {answer:?}");
        self.ledger.ticks.insert(tick);
        self.tally.add(if accepted { "orders accepted" } else { "orders rejected" }, 1);
        self.tally.add("orders that waited for patches", answer.waited.into());
        self.tally.add("releases that waited to be in touch", answer.waited_for_touch.into());
        self.check_copies(plant, answer);
        self.check_sites(plant, sent_ms, answer);
        self.check_not_hurried(plant, sent_ms, answer);
    }

    pub fn expect_of_sync(&self, world: &World, tablet: NodeId, plant: NodeId) -> Option<Expected> {
        let (ours, theirs) = (&self.machines[&tablet], &self.machines[&plant]);
        (ours.role == Role::Tablet && theirs.role == Role::Plant).then(|| Expected {
            tablet,
            plant,
            plant_losses: theirs.losses,
            began_ms: world.now_ms(),
            list: world.replica(tablet).work_list(),
            saved: ours.saved.clone(),
            offered: theirs.holdings.log.clone(),
            shown: ours.holdings.log.clone(),
        })
    }

    pub fn on_synced(&mut self, world: &World, expected: Expected) {
        let Expected { tablet, plant, plant_losses, began_ms, list, saved, offered, shown } = expected;
        let (ours, theirs) = (&self.machines[&tablet].holdings, &self.machines[&plant]);
        if theirs.losses != plant_losses {
            return;
        }
        let shelved: HashSet<_> = theirs.holdings.shelved_with_causes().flat_map(|pack| pack.things()).collect();
        let lacks = |thing| !theirs.holdings.things.contains(thing);
        let is_stranded = |saved: &Rc<Saved>| saved.patches.iter().any(|(_, id)| self.is_stranded_at(plant, *id));
        let (stranded, saved): (Vec<_>, Vec<_>) = saved.into_iter().partition(is_stranded);
        let unsaved =
            stranded.iter().flat_map(|it| &it.patches).find(|(_, id)| lacks(&id.0) && !shelved.contains(&id.0));
        let is_owed = |thing| lacks(thing) && !self.is_past_bringing(tablet, thing);
        let patch = unsaved.or(saved.iter().flat_map(|saved| &saved.patches).find(|(_, id)| is_owed(&id.0)));
        demand!("P1", patch.is_none(), "{tablet} was told that {plant} has saved its suffix, which lacks {patch:?}");
        // A photo that the tablet has let go of must come from the plants that have it.
        let is_owed =
            |photo| lacks(photo) && !ours.is_gone(photo) && !self.is_kept_apart_for(world, plant, photo, began_ms);
        let photo = saved.iter().flat_map(|saved| &saved.photos).find(|id| is_owed(&id.0));
        demand!("P1", photo.is_none(), "{tablet} was told that {plant} has saved its suffix, without {photo:?}");
        if world.is_running(tablet) && Arc::ptr_eq(&list, &world.replica(tablet).work_list()) {
            for run in shown.iter().flat_map(|pack| &pack.runs) {
                let is_saved = run.ids.iter().all(|id| !lacks(&id.0) || shelved.contains(&id.0));
                demand!(
                    "held",
                    is_saved,
                    "{tablet} ended a sync and left {plant} without {:?} of {}",
                    run.ids[0],
                    run.part
                );
            }
            for run in offered.iter().flat_map(|pack| &pack.runs).filter(|run| list.follows(&run.part)) {
                let fetched = run.ids.iter().all(|id| ours.things.contains(&id.0));
                demand!("P8", fetched, "{tablet} ended a sync with {plant} without {:?} of {}", run.ids[0], run.part);
            }
        }
    }
}
