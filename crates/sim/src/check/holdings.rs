//! What one node has made visible, worked out from the bytes of its log and shelf and not from its index.

use super::facts::{Catalogue, PackFacts, RunFacts, Thing};
use foldhash::HashSet;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use twinlaw_history::{Hash, Role, SealId};
use twinlaw_runtime::Replica;
use twinlaw_store::{LogPosition, MemoryDisk, Snapshot, Store};

/// All that a tablet's present disk has let go of for its budget. Some may have come back.
#[derive(Clone, Default)]
pub(super) struct LetGo {
    /// Where its log begins.
    pub floor: Option<LogPosition>,
    pub things: HashSet<Thing>,
    /// Those that any earlier log had.
    pub seals: BTreeSet<SealId>,
    pub parts: BTreeSet<String>,
    /// Those of the parts that it has not followed since.
    pub unlisted: BTreeSet<String>,
    /// The part and the last entry of each run that went.
    pub ends: Vec<(String, Thing)>,
}

#[derive(Clone, Default)]
pub(super) struct Holdings {
    pub let_go: LetGo,
    read_to: LogPosition,
    pub log: Vec<Rc<PackFacts>>,
    pub seals: BTreeSet<SealId>,
    /// The seals that say that more follows, and that nothing follows here.
    pub open: BTreeMap<SealId, Rc<PackFacts>>,
    /// All in the log.
    pub things: HashSet<Thing>,
    /// The photos that its log calls archived.
    pub archived: HashSet<Thing>,
    /// A tablet's own packs that it had no room to write. Its journal has their patches and photos.
    pub in_memory: Vec<Rc<PackFacts>>,
    shelf: BTreeMap<Hash, Vec<Rc<PackFacts>>>,
}

fn copy_of(replica: &Replica, disk: &MemoryDisk) -> twinlaw_store::Result<Store> {
    Store::open(Arc::new(disk.snapshot()), replica.store().options().clone())
}

impl Holdings {
    /// The packs that have been committed since the last call, each with whether it is new to every log.
    /// The first call begins with the eras of the floor.
    pub fn read_log(
        &mut self,
        world: &crate::World,
        replica: &Replica,
        disk: &MemoryDisk,
        catalogue: &mut Catalogue,
    ) -> Vec<(Rc<PackFacts>, bool)> {
        let snapshot = replica.store().snapshot();
        let from = std::mem::replace(&mut self.read_to, snapshot.position());
        let line = super::eras::line_of(world, snapshot.floor().filter(|_| from.0 == 0).map(|(_, era)| era.id()));
        let old = Vec::from_iter(line.iter().flat_map(|era| catalogue.volume(world, era)));
        let from = from.max(snapshot.floor_position());
        let read = |log: &Snapshot| log.packs_between(from..self.read_to).collect::<Result<Vec<_>, _>>();
        let packs = read(&snapshot).or_else(|error| {
            // A lost sector is restored by writing it, which a failing disk cannot do and a copy of it can.
            let is_disks = matches!(error, twinlaw_store::Error::Io(_));
            let copy = is_disks.then(|| copy_of(replica, disk).ok()).flatten();
            copy.filter(|it| it.snapshot().position() >= self.read_to).map_or(Err(error), |it| read(&it.snapshot()))
        });
        let packs = packs.expect("P1: a node shows history that is not on its disk");
        let me = replica.identity();
        let packs = Vec::from_iter(packs.into_iter().map(|(at, bytes)| (at, catalogue.logged(bytes, me.fleet()))));
        if me.role() != Role::Tablet || !replica.store().has_unsaved() {
            self.in_memory.clear();
        } else if !packs.is_empty() {
            // What a copy of the disk has is not only in memory.
            let saved_to = copy_of(replica, disk).map_or(from, |it| it.snapshot().position());
            let unsaved = packs.iter().filter(|(at, _)| *at >= saved_to).map(|(_, (pack, _))| pack);
            let is_own = |pack: &&Rc<PackFacts>| pack.writer().map_or(pack.runs.is_empty(), |it| it == me.id());
            self.in_memory.extend(unsaved.filter(is_own).cloned());
        }
        let archived = BTreeSet::from_iter(old.iter().filter_map(|pack| pack.id()));
        let logged = packs.into_iter().map(|(_, pack)| pack);
        let logged = logged.filter(|(pack, _)| pack.id().is_none_or(|id| !archived.contains(&id)));
        old.into_iter().map(|pack| (pack, false)).chain(logged).collect()
    }

    /// Whether its log or its eras have this. A plant need not keep a photo's bytes once those call the photo archived.
    pub fn accounts_for(&self, thing: &Thing, role: Role) -> bool {
        self.things.contains(thing) || (role == Role::Plant && self.archived.contains(thing))
    }

    /// Whether it has let go of this, and not got it back.
    pub fn is_gone(&self, thing: &Thing) -> bool {
        self.let_go.things.contains(thing) && !self.things.contains(thing)
    }

    pub fn add(&mut self, pack: Rc<PackFacts>) {
        self.things.extend(pack.things());
        self.archived.extend(&pack.archived);
        if let Some(seal) = pack.seal.as_ref().filter(|seal| self.seals.insert(seal.id)) {
            self.open.retain(|id, _| Some(*id) != seal.previous);
            self.open.extend(seal.more.then(|| (seal.id, pack.clone())));
        }
        self.log.push(pack);
    }

    /// Returns the packs of the suffixes that have left the shelf since the last call.
    pub fn read_shelf(
        &mut self,
        replica: &Replica,
        disk: &MemoryDisk,
        catalogue: &mut Catalogue,
    ) -> Vec<Rc<PackFacts>> {
        let (shelf, mut before) = (replica.store().shelf(), std::mem::take(&mut self.shelf));
        for id in shelf.list().into_iter().map(|shelved| shelved.id) {
            let packs = before.remove(&id).unwrap_or_else(|| {
                // Loading may stage bytes, which a failing disk cannot take and a copy of it can.
                let from_copy = |_| copy_of(replica, disk)?.shelf().load(id);
                let spool = shelf
                    .load(id)
                    .or_else(from_copy)
                    .expect("P1: a shelved suffix cannot be read")
                    .expect("it was listed");
                let packs = spool.packs().map(|pack| pack.expect("P1: a shelved pack cannot be read"));
                packs.map(|bytes| catalogue.facts(bytes, replica.identity().fleet())).collect()
            });
            self.shelf.insert(id, packs);
        }
        before.into_values().flatten().collect()
    }

    /// Lanes that are held as causes are left out: as on a tablet, they are not copies that must be passed on.
    pub fn shelved(&self) -> impl Iterator<Item = &Rc<PackFacts>> {
        self.shelved_with_causes().filter(|pack| pack.seal.is_some() || pack.runs.is_empty())
    }

    /// All that orders are judged against, beside the log.
    pub fn shelved_with_causes(&self) -> impl Iterator<Item = &Rc<PackFacts>> {
        self.shelf.values().flatten()
    }

    /// The packs of the shelved suffix that a status calls by this name: its own id, or that of its last seal.
    pub fn shelved_as(&self, name: &str) -> impl Iterator<Item = &Rc<PackFacts>> {
        let last = |packs: &[Rc<PackFacts>]| packs.iter().rev().find_map(|pack| pack.id()).map(|id| id.to_string());
        let named = self
            .shelf
            .iter()
            .filter(move |(id, packs)| id.to_string() == name || last(packs).is_some_and(|it| it == name));
        named.flat_map(|(_, packs)| packs)
    }

    /// The shelved suffixes of several shifts or ticks, which are admitted only as a whole.
    pub fn compounds(&self) -> impl Iterator<Item = &[Rc<PackFacts>]> {
        let ends = |pack: &&Rc<PackFacts>| pack.seal.as_ref().is_some_and(|seal| !seal.more);
        self.shelf.values().filter(move |packs| packs.iter().filter(ends).count() > 1).map(Vec::as_slice)
    }

    /// The runs of a shelved tick or shift that has this one.
    pub fn shift_on_shelf_with(&self, run: &RunFacts) -> Option<Vec<&RunFacts>> {
        let sealed = self.shelf.values().map(|packs| packs.iter().filter(|pack| pack.seal.is_some()));
        let mut shifts = sealed.map(|packs| Vec::from_iter(packs.flat_map(|pack| &pack.runs)));
        shifts.find(|runs| runs.iter().any(|it| it.ids == run.ids))
    }

    /// In the log or on the shelf.
    pub fn has_on_disk(&self, seal: SealId) -> bool {
        self.seals.contains(&seal) || self.shelved().any(|pack| pack.id() == Some(seal))
    }

    /// The same, and so is each pack before it in its chain.
    pub fn has_without_gap(&self, seal: SealId) -> bool {
        self.seals.contains(&seal)
            || (self.shelved().filter_map(|pack| pack.seal.as_ref()).find(|it| it.id == seal))
                .is_some_and(|seal| seal.previous.is_none_or(|previous| self.has_without_gap(previous)))
    }

    pub fn runs(&self) -> impl Iterator<Item = &RunFacts> {
        self.log.iter().flat_map(|pack| &pack.runs)
    }
}
