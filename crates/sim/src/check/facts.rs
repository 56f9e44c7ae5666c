//! What the checkers need to know of a pack. Each pack is decoded once, however many nodes hold it.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use std::collections::BTreeMap;
use std::rc::Rc;
use twinlaw_history::entry::{Action, Entry, Step};
use twinlaw_history::{Domain, EntryId, FleetId, Item, KeyId, Pack, Position, Run, SealId, WriterId};
use twinlaw_laws::Answer;
use xxhash_rust::xxh3::xxh3_128;

/// The id of an entry, a plan or a photo.
pub(super) type Thing = [u8; 32];

pub(super) struct SealFacts {
    pub id: SealId,
    pub writer: WriterId,
    pub previous: Option<SealId>,
    pub more: bool,
}

pub(super) struct RunFacts {
    pub part: String,
    /// It is in another pack than its writer sealed it in.
    pub is_adopted: bool,
    pub ids: Vec<EntryId>,
    pub last: Position,
    /// The photos that it cites.
    pub photos: Vec<Thing>,
    /// Its parents and the plans that it cites.
    pub causes: Vec<Thing>,
    /// The entries that its receipt names in other lanes, which are causes where the whole history is held.
    pub named: Vec<Thing>,
    /// An order's key, and whether it was accepted.
    pub order: Option<(KeyId, bool)>,
    /// It is an order of holds alone.
    pub is_hold: bool,
    /// For each patch, the number of the call that recorded it.
    pub calls: Vec<usize>,
    pub heats: super::lots::Heats,
    pub stamping: super::stamps::Stamping,
}

#[derive(Default)]
pub(super) struct PackFacts {
    pub seal: Option<SealFacts>,
    pub runs: Vec<RunFacts>,
    /// Its plans and photos.
    pub blobs: Vec<Thing>,
    /// The photos that it calls archived.
    pub archived: Vec<Thing>,
    /// The newest list of keepers that it declares.
    pub keepers: Option<twinlaw_history::Keepers>,
}

impl RunFacts {
    /// What a whole-history node must have first. The format does not make an adopted receipt's named bases its causes.
    pub fn needs(&self) -> impl Iterator<Item = &Thing> {
        self.causes.iter().chain(self.named.iter().filter(|_| !self.is_adopted))
    }

    fn of(run: &Run, is_adopted: bool) -> RunFacts {
        let (summary, mut ids, mut calls) = (run.summary(), Vec::new(), Vec::new());
        for (position, entry) in run.entries() {
            ids.push(position.id);
            if let Entry::Patch(patch) = entry {
                calls.extend(patch.by.and_then(|by| by.parse::<usize>().ok()));
            }
        }
        let is_hold = |step: &Step| matches!(step.action, Action::Hold { .. });
        let parents = run.parents().iter().map(|parent| parent.id.0);
        RunFacts {
            part: run.part().to_owned(),
            is_adopted,
            last: run.last(),
            photos: summary.photos.iter().map(|(photo, _)| photo.0).collect(),
            causes: parents.chain(summary.plans.iter().map(|plan| plan.0)).collect(),
            named: summary.named.iter().flat_map(|(_, basis)| basis.positions()).map(|named| named.id.0).collect(),
            order: summary.key.zip(Answer::of(run).map(|answer| answer.is_accepted())),
            is_hold: run
                .entries()
                .any(|(_, entry)| matches!(entry, Entry::Submission(it) if it.steps.iter().all(is_hold))),
            ids,
            calls,
            heats: super::lots::Heats::of(run),
            stamping: super::stamps::Stamping::of(run),
        }
    }
}

impl PackFacts {
    fn of(pack: &Pack) -> PackFacts {
        let seal = pack.seal().map(|seal| SealFacts {
            id: seal.id(),
            writer: seal.writer,
            previous: seal.previous,
            more: seal.more,
        });
        let mut facts = PackFacts { seal, ..PackFacts::default() };
        for item in pack.items().expect("P5: a node holds a pack that cannot be decoded") {
            match &item {
                Item::Run(run) => facts.runs.push(RunFacts::of(run, false)),
                Item::Foreign { run, .. } => facts.runs.push(RunFacts::of(run, true)),
                Item::Plan(bytes) => facts.blobs.push(Domain::Plan.hash(bytes)),
                Item::Keepers(list) => facts.keepers = Some(list.clone()),
                Item::ArchivedPhotos(photos) => facts.archived.extend(photos.iter().map(|photo| photo.0)),
                Item::Photo(bytes) => facts.blobs.push(Domain::Photo.hash(bytes)),
                _ => {}
            }
        }
        facts
    }

    pub fn id(&self) -> Option<SealId> {
        self.seal.as_ref().map(|seal| seal.id)
    }

    pub fn writer(&self) -> Option<WriterId> {
        self.seal.as_ref().map(|seal| seal.writer)
    }

    pub fn ids(&self) -> impl Iterator<Item = EntryId> {
        self.runs.iter().flat_map(|run| &run.ids).copied()
    }

    pub fn has(&self, thing: &Thing) -> bool {
        self.things().any(|it| it == *thing)
    }

    pub fn things(&self) -> impl Iterator<Item = Thing> {
        self.ids().map(|id| id.0).chain(self.blobs.iter().copied())
    }
}

/// Every pack that has been on any disk.
#[derive(Default)]
pub(super) struct Catalogue {
    by_bytes: HashMap<u128, Rc<PackFacts>>,
    pub sealed: BTreeMap<SealId, Rc<PackFacts>>,
    logged: HashSet<SealId>,
    volumes: BTreeMap<twinlaw_history::Hash, Vec<Rc<PackFacts>>>,
}

impl Catalogue {
    pub fn facts(&mut self, bytes: Bytes, fleet: FleetId) -> Rc<PackFacts> {
        let facts = self.by_bytes.entry(xxh3_128(&bytes)).or_insert_with(|| {
            let facts = Rc::new(PackFacts::of(&Pack::parse(bytes, fleet).expect("P5: a node holds a broken pack")));
            facts.id().map(|id| self.sealed.insert(id, facts.clone()));
            facts
        });
        facts.clone()
    }

    /// The packs of one era.
    pub fn volume(&mut self, world: &crate::World, era: &twinlaw_archive::Manifest) -> Vec<Rc<PackFacts>> {
        if !self.volumes.contains_key(&era.id()) {
            let packs = world.perfect_archive().volume(era).map(|pack| pack.expect("eras: a volume was never written"));
            let packs = packs.map(|bytes| self.facts(bytes, era.fleet())).collect();
            self.volumes.insert(era.id(), packs);
        }
        self.volumes[&era.id()].clone()
    }

    /// Also says whether no log has had it before. A shelf may have, if its writer lost power just after passing it on.
    pub fn logged(&mut self, bytes: Bytes, fleet: FleetId) -> (Rc<PackFacts>, bool) {
        let facts = self.facts(bytes, fleet);
        let is_new = facts.id().is_none_or(|id| self.logged.insert(id));
        (facts, is_new)
    }
}
