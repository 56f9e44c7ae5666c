//! P1: what a node acknowledges is on its disk, and nothing is lost unless a fault destroys its last copy.
//!
//! A copy is one that its holder is bound to pass on: a tablet's journal, a pack on a shelf, and a pack in the log of
//! its writer or of a whole-history node. A lane that a work-list tablet fetched is not one.

use super::facts::{PackFacts, RunFacts, Thing};
use super::holdings::Holdings;
use super::{Checker, Machine, demand};
use crate::{NodeId, World};
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::rc::Rc;
use twinlaw_history::{EntryId, PhotoId, Role, SealId};
use twinlaw_runtime::{At, Code};

/// One acknowledged call that recorded patches.
pub(crate) struct Saved {
    pub patches: Vec<(String, EntryId)>,
    pub photos: Vec<PhotoId>,
}

/// What a backup is known to hold.
#[derive(Clone, Default)]
pub(crate) struct Kept {
    holdings: Holdings,
    photo_files: BTreeSet<Thing>,
    saved: Vec<Rc<Saved>>,
    is_whole: bool,
    went_back_waiting: bool,
}

#[derive(Default)]
pub(super) struct Ledger {
    pub saved: Vec<Rc<Saved>>,
    /// The ticks that hold acknowledged receipts.
    pub ticks: BTreeSet<SealId>,
    /// What had no copy just after some disk was replaced.
    pub destroyed: HashSet<Thing>,
    pub destroyed_packs: BTreeSet<SealId>,
}

impl Saved {
    pub(super) fn things(&self) -> impl Iterator<Item = Thing> {
        self.patches.iter().map(|(_, id)| id.0).chain(self.photos.iter().map(|id| id.0))
    }
}

impl Machine {
    pub(super) fn copies(&self) -> impl Iterator<Item = &Rc<PackFacts>> {
        let passes_on =
            |pack: &&Rc<PackFacts>| self.is_whole && pack.seal.is_some() || pack.writer() == Some(self.writer);
        self.holdings.log.iter().filter(passes_on).chain(self.holdings.shelved())
    }
}

impl Checker {
    pub fn on_saved(&mut self, tablet: NodeId, saved: Saved) {
        let saved = Rc::new(saved);
        self.tally.add("patches saved", saved.patches.len());
        self.machine(tablet).saved.push(saved.clone());
        self.ledger.saved.push(saved);
    }

    /// The patches that the node's present disk has acknowledged.
    pub fn saved_at(&self, node: NodeId) -> &[Rc<Saved>] {
        &self.machines[&node].saved
    }

    /// No sync can bring what the tablet has let go of, once every other copy is destroyed too.
    pub(super) fn is_past_bringing(&self, tablet: NodeId, thing: &Thing) -> bool {
        self.machines[&tablet].holdings.is_gone(thing) && self.ledger.destroyed.contains(thing)
    }

    pub fn has_logged(&self, node: NodeId, ids: &[EntryId]) -> bool {
        ids.iter().all(|id| self.machines[&node].holdings.things.contains(&id.0))
    }

    pub fn kept(&self, node: NodeId) -> Kept {
        let Machine { holdings, photo_files, saved, is_whole, went_back_waiting, .. } = &self.machines[&node];
        Kept {
            holdings: holdings.clone(),
            photo_files: photo_files.clone(),
            saved: saved.clone(),
            is_whole: *is_whole,
            went_back_waiting: *went_back_waiting,
        }
    }

    /// The node is down, and its disk has been replaced.
    pub fn on_restored(&mut self, node: NodeId, kept: Kept) {
        self.has_lost_a_founder |=
            self.machines[&node].role == Role::Plant && !self.reach.is_formed && !self.have_all_counted;
        let machine = self.machine(node);
        machine.wipes += u32::from(kept.holdings.log.is_empty());
        (machine.holdings, machine.photo_files, machine.saved) = (kept.holdings, kept.photo_files, kept.saved);
        (machine.is_whole, machine.losses) = (kept.is_whole || machine.role == Role::Plant, machine.losses + 1);
        machine.knew_fleet_ms = None;
        (machine.is_established, machine.went_back_waiting) = (false, kept.went_back_waiting);
        machine.forget_what_is_gone();
        self.note_losses();
    }

    pub(super) fn note_losses(&mut self) {
        self.note_losses_of(|_| true, |_| true);
    }

    pub(super) fn note_losses_of(&mut self, may_go: impl Fn(&Thing) -> bool, pack_may_go: impl Fn(&SealId) -> bool) {
        let (mut packs, mut things) = (BTreeSet::new(), HashSet::from_iter(self.photos_kept_apart()));
        for machine in self.machines.values() {
            things.extend(
                machine
                    .saved
                    .iter()
                    .flat_map(|saved| saved.things())
                    .filter(|it| !machine.holdings.let_go.things.contains(it)),
            );
            let logged = machine.holdings.log.iter().filter(|_| machine.is_whole);
            things.extend(logged.flat_map(|pack| &pack.blobs));
            for pack in machine.copies().filter(|pack| pack.id().is_none_or(|id| packs.insert(id))) {
                things.extend(pack.things());
            }
        }
        let Ledger { saved, destroyed, destroyed_packs, .. } = &mut self.ledger;
        destroyed.extend(saved.iter().flat_map(|saved| saved.things()).filter(|it| !things.contains(it) && may_go(it)));
        destroyed_packs.extend(self.catalogue.sealed.keys().filter(|id| !packs.contains(id) && pack_may_go(id)));
    }

    /// A node that starts has all that it ever showed or acknowledged.
    pub(super) fn check_recovery(&mut self, world: &World, node: NodeId, earlier: &Holdings) {
        let Machine { holdings: held, saved, role, .. } = &self.machines[&node];
        let was_in_memory = |id: &SealId| earlier.in_memory.iter().any(|pack| pack.id() == Some(*id));
        let lost = earlier.seals.difference(&held.seals).find(|id| !was_in_memory(id));
        demand!("P1", lost.is_none(), "{node} restarted without the pack {lost:?}, which it had shown");
        // What was sealed only in memory is back in the journal, where it is read below.
        let unsealed: HashSet<_> = earlier.in_memory.iter().flat_map(|pack| pack.things()).collect();
        let is_kept = |thing| held.accounts_for(thing, *role) || unsealed.contains(thing);
        demand!("P1", earlier.things.iter().all(is_kept), "{node} restarted without something that it had shown");
        for id in saved
            .iter()
            .flat_map(|saved| &saved.photos)
            .filter(|id| !held.things.contains(&id.0) && !held.is_gone(&id.0))
        {
            demand!(
                "P1",
                world.fetching(node, |it| it.photo(*id)).is_ok(),
                "{node} restarted without the photo {id:?}"
            );
        }
        let unsealed = saved.iter().flat_map(|saved| &saved.patches).filter(|(_, id)| !held.things.contains(&id.0));
        for part in unsealed.map(|(part, _)| part.clone()).collect::<BTreeSet<_>>() {
            self.read_latest(world, node, &part);
        }
        earlier.in_memory.iter().for_each(|pack| self.check_back_in_journal(world, node, pack));
        if !earlier.in_memory.is_empty() {
            self.tally.add("starts after a seal in memory", 1);
            self.note_losses_of(|_| false, was_in_memory);
        }
    }

    /// A tablet has shown all of a pack that it sealed in memory, also the calls that it never answered.
    fn check_back_in_journal(&mut self, world: &World, node: NodeId, pack: &PackFacts) {
        for id in pack.blobs.iter().filter(|id| !self.machines[&node].holdings.things.contains(*id)) {
            let photo = PhotoId(*id);
            demand!("P1", world.replica(node).photo(photo).is_ok(), "{node} restarted without the photo {photo:?}");
        }
        for RunFacts { part, ids, last, .. } in &pack.runs {
            let read = match self.read(world, node, part, &At::Latest) {
                // A withheld part can still be read at a basis.
                Err(error) if error.kind() == Code::Deferred && self.may_withhold(world, node, part) => {
                    self.read(world, node, part, &At::Basis([*last].into_iter().collect()))
                }
                read => read,
            };
            match read {
                Err(error) if error.kind() != Code::NoSuchPart => self.check_read_error(world, node, &error),
                read => {
                    let is_shown = read.is_ok_and(|read| ids.iter().all(|id| read.ids.contains(id)));
                    demand!("P1", is_shown, "{node} restarted without patches of {part} that it had sealed in memory");
                }
            }
        }
    }

    /// A pack leaves a shelf only for the log, by adoption, or on a tablet once two plants have had it.
    pub(super) fn check_unshelved(&mut self, node: NodeId, packs: &[Rc<PackFacts>]) {
        let Machine { holdings, role, .. } = &self.machines[&node];
        for (id, pack) in packs.iter().filter_map(|pack| Some((pack.id()?, pack))) {
            let is_safe = || *role == Role::Tablet && self.copied_to.get(&id).is_some_and(|plants| plants.len() >= 2);
            let is_adopted = || *role == Role::Plant && pack.things().all(|thing| holdings.things.contains(&thing));
            demand!("P1", holdings.has_on_disk(id) || is_safe() || is_adopted(), "{node} let go of the pack {id:?}");
        }
        let has = |photo: &Thing| {
            let is_held = holdings.things.contains(photo) || self.machines[&node].photo_files.contains(photo);
            is_held || self.is_archived(photo) || holdings.shelved().any(|pack| pack.blobs.contains(photo))
        };
        let photos = self.ledger.saved.iter().flat_map(|saved| &saved.photos).filter(|_| !packs.is_empty());
        for photo in photos.filter(|photo| packs.iter().any(|pack| pack.blobs.contains(&photo.0)) && !has(&photo.0)) {
            let plants = self.ever_at_plants.get(&photo.0).map_or(0, BTreeSet::len);
            demand!(
                "photos",
                *role == Role::Tablet && plants >= 2,
                "{node} let go of {photo:?}, which {plants} plants had"
            );
        }
        // Both of those plants may have lost their disks since a carrier was told.
        if *role == Role::Tablet && !packs.is_empty() && self.plants().filter(|(_, it)| it.losses > 0).count() >= 2 {
            let things: HashSet<_> = packs.iter().flat_map(|pack| pack.things()).collect();
            self.note_losses_of(|it| things.contains(it), |id| packs.iter().any(|pack| pack.id() == Some(*id)));
        }
    }

    /// At the end, all that was acknowledged and not destroyed is in some pack. Convergence says where that must be.
    pub fn check_nothing_lost(&mut self) {
        self.check_sites_outlived();
        let Ledger { saved, ticks, destroyed, destroyed_packs } = &self.ledger;
        let packs = || self.machines.values().flat_map(Machine::copies);
        let (ids, mut things): (BTreeSet<_>, HashSet<_>) =
            (packs().filter_map(|pack| pack.id()).collect(), HashSet::default());
        things.extend(ids.iter().flat_map(|id| self.catalogue.sealed[id].things()));
        for (part, id) in saved.iter().flat_map(|saved| &saved.patches) {
            demand!("P1", things.contains(&id.0) || destroyed.contains(&id.0), "the patch {id:?} of {part} is lost");
        }
        for tick in ticks.difference(&ids) {
            demand!("P1", destroyed_packs.contains(tick), "the tick {tick:?}, with an acknowledged receipt, is lost");
        }
        let excused = saved.iter().flat_map(|saved| &saved.patches).filter(|(_, id)| !things.contains(&id.0)).count();
        let excused_ticks = ticks.difference(&ids).count();
        self.tally.add("excused: patches whose last copy was destroyed", excused);
        self.tally.add("excused: ticks whose last copy was destroyed", excused_ticks);
    }
}
