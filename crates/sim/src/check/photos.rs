//! Photos that plants keep apart. A plant lets go of one, or says that it is archived, only once enough places have had it
//! while that plant held it. At the end every plant can give each photo that a tablet acknowledged, and holds none in a file.

use super::facts::{PackFacts, Thing};
use super::{Checker, demand};
use crate::{NodeId, World};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Domain, PhotoId};
use twinlaw_store::Disk;

/// A plant has noticed within this long that the holder of a photo is gone.
const NOTICE_MS: u64 = 12_000;

#[derive(Default)]
pub(super) struct Photos {
    /// The places that have had each photo whole and durably while each plant held it.
    places: BTreeMap<Thing, BTreeMap<NodeId, BTreeSet<usize>>>,
    /// When a running plant was last seen with each photo in a file.
    held_ms: BTreeMap<Thing, u64>,
    /// Those that a plant has rightly called archived.
    archived: BTreeSet<Thing>,
}

pub(crate) fn name_of(photo: PhotoId) -> String {
    format!("photos/{photo:.2}/{photo}")
}

pub(super) fn places_with(world: &World, photo: Thing) -> impl Iterator<Item = usize> {
    let name = name_of(PhotoId(photo));
    let has = move |index: &usize| {
        let place = &world.places()[*index];
        place.edit(|all| all.get(&name).is_some_and(|bytes| Domain::Photo.hash(bytes) == photo))
            && place.is_synced(&name)
    };
    (0..world.places().len()).filter(has)
}

impl Checker {
    /// Call this after each thing that a plant does, and before its log is read.
    pub(super) fn look_at_photo_files(&mut self, world: &World, plant: NodeId) {
        let files = BTreeSet::from_iter(world.replica(plant).store().photos().ids().into_iter().map(|id| id.0));
        let earlier = std::mem::replace(&mut self.machine(plant).photo_files, files.clone());
        for photo in files.union(&earlier) {
            self.photos.held_ms.insert(*photo, world.now_ms());
            self.photos.places.entry(*photo).or_default().entry(plant).or_default().extend(places_with(world, *photo));
        }
        for photo in files.difference(&earlier) {
            self.machine(plant).ever_logged.insert(*photo);
            self.ever_at_plants.entry(*photo).or_default().insert(plant);
            self.tally.add("photos: kept apart", 1);
        }
        for photo in earlier.difference(&files) {
            let (copies, id) = (self.photos.places[photo][&plant].len(), PhotoId(*photo));
            if world.disk(plant).snapshot().list().is_ok_and(|names| names.contains(&format!("torn-photo.{id}"))) {
                self.tally.add("photos: files found damaged", 1);
                self.note_losses_of(|it| it == photo, |_| false);
                continue;
            }
            let is_safe = copies >= world.archiving(plant).copies_min;
            demand!("photos", is_safe, "{plant} let go of {id:?}, which {copies} archives had");
            self.tally.add("photos: let go by a plant", 1);
        }
    }

    /// A plant has just written this pack.
    pub(super) fn check_archived_photos(&mut self, world: &World, plant: NodeId, pack: &PackFacts) {
        for photo in &pack.archived {
            let places = self.photos.places.get(photo).and_then(|by_plant| by_plant.get(&plant));
            let (copies, id) = (places.map_or(0, BTreeSet::len), PhotoId(*photo));
            let is_true = copies >= world.archiving(plant).copies_min;
            demand!("photos", is_true, "{plant} said that {id:?} is archived, which {copies} archives had");
            self.photos.archived.insert(*photo);
        }
    }

    /// Whether enough archives have had the photo, so that no tablet need keep it.
    pub(super) fn is_archived(&self, photo: &Thing) -> bool {
        self.photos.archived.contains(photo)
    }

    /// Whether a plant that keeps photos apart may answer for a photo that its own log lacks, in a sync that began at `began_ms`.
    pub(super) fn is_kept_apart_for(&self, world: &World, plant: NodeId, photo: &Thing, began_ms: u64) -> bool {
        let is_held = |held_ms: &u64| {
            began_ms <= held_ms + NOTICE_MS
                || self.is_archived(photo)
                || self.plants().any(|(_, it)| it.photo_files.contains(photo))
        };
        let machine = &self.machines[&plant];
        let may_rely_on_others = !world.is_running(plant) || world.replica(plant).keeps_photos_apart();
        machine.photo_files.contains(photo)
            || machine.holdings.archived.contains(photo)
            || (may_rely_on_others && self.photos.held_ms.get(photo).is_some_and(is_held))
    }

    /// The photos that are in some plant's files, or in some place.
    pub(super) fn photos_kept_apart(&self) -> impl Iterator<Item = Thing> {
        self.machines.values().flat_map(|it| &it.photo_files).chain(&self.photos.archived).copied()
    }

    /// The photos that were acknowledged with patches that the plants have, but for those whose last copy was destroyed.
    pub fn delivered_photos(&self) -> Vec<PhotoId> {
        let things = &self.first_plant().things;
        let delivered = self.ledger.saved.iter().filter(|it| it.patches.iter().all(|(_, id)| things.contains(&id.0)));
        delivered.flat_map(|saved| &saved.photos).filter(|id| !self.ledger.destroyed.contains(&id.0)).copied().collect()
    }

    /// The first thing that still has to happen to a photo, if any does.
    pub(super) fn unsettled_photo(&self) -> Option<String> {
        let delivered = self.delivered_photos();
        self.remaining_plants().find_map(|(plant, machine)| {
            let is_known = |id: &Thing| machine.holdings.accounts_for(id, machine.role);
            let lacked =
                delivered.iter().find(|id| !is_known(&id.0)).map(|id| format!("{plant} lacks the photo {id:?}"));
            lacked.or(machine.photo_files.first().map(|id| format!("{plant} has not let go of {:?}", PhotoId(*id))))
        })
    }
}
