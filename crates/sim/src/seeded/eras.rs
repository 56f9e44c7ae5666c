//! Fleets with an archive and tiny budgets, and what befalls their places.
//!
//! No fault takes the last whole copy of an object. That would be a loss, as of the last disk that has a pack.

use super::Run;
use super::shape::{Action, among};
use crate::NodeId;
use crate::check::{demand, eras::name_of};
use bytes::Bytes;
use std::collections::BTreeMap;
use twinlaw_archive::{Archive, Blocks, Fault, Shape};
use twinlaw_history::Hash;
use twinlaw_runtime::Archiving;

pub(super) const FAULTS: &[Action] = &[
    ("fault: dead archive", Run::kill_places),
    ("fault: plant cut off from the archive", Run::cut_off_from_archive),
    ("fault: lying archive", Run::make_a_place_lie),
    ("fault: rot in an archive", Run::rot),
];

/// A few rows, runs or packs fill a block, so that small eras have deep tables and lanes on many pages.
const TINY: Shape = Shape { node_bytes: 300, page_bytes: 2_000, volume_block_bytes: 1_500, object_bytes: 3_000 };
/// Several times the longest that an era which cannot be attested stands in the way.
const ARCHIVED_MS_MAX: u64 = 400_000;
const POLL_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Troubles {
    /// The places and the plants that have one now. Each has one at a time.
    places: Vec<usize>,
    plants: Vec<NodeId>,
}

fn is_whole((name, bytes): &(String, Bytes)) -> bool {
    *name == name_of(Blocks::name_of(bytes))
}

impl Run {
    pub(super) fn draw_archives(&mut self) {
        if !self.shape.has_eras {
            return;
        }
        let rng = &mut self.rng;
        let (count, budgets) = (among(rng, &[1, 2, 2, 2, 3]), [16 << 10, 64 << 10, 64 << 10, 256 << 10, 1 << 20]);
        let usual = Archiving {
            budget_bytes: among(rng, &budgets),
            copies_min: count.min(2),
            shape: among(rng, &[TINY, Shape::default()]),
            drops: true,
        };
        for (index, plant) in self.plants.clone().into_iter().enumerate() {
            let (mut archiving, mut places) = (usual, Vec::from_iter(0..count));
            places.extend((rng.u8(..4) == 0).then(|| rng.usize(..count)));
            rng.shuffle(&mut places);
            if index == 1 && rng.bool() {
                // It drops nothing, and the others must read as it does.
                archiving.budget_bytes = u64::MAX;
            } else if rng.u8(..4) == 0 {
                archiving.budget_bytes = among(rng, &budgets);
            }
            tracing::info!("{plant} has the places {places:?}, and {archiving:?}");
            self.world.give_archive(plant, &places, archiving);
            let store = &mut self.world.options(plant).store;
            store.archive_cache_bytes = among(rng, &[0, 20_000, store.archive_cache_bytes]);
            store.name_cache_bytes = among(rng, &[0, store.name_cache_bytes]);
            store.archive_disk_bytes = among(rng, &[0, 50_000, 1 << 30]);
            store.has_heads = rng.u8(..4) == 0;
        }
        self.check.tally.add("seeds with eras", 1);
    }

    /// Does `end` after a while.
    fn trouble_place(&mut self, place: usize, end: impl FnOnce(&mut Run) + 'static) -> Option<()> {
        let troubled = &mut self.faults.troubles.places;
        (!troubled.contains(&place)).then(|| troubled.push(place))?;
        self.check.on_archive_trouble(true);
        self.end_later(move |run| {
            tracing::info!(ms = run.world.now_ms(), "place {place} is well again");
            run.world.places()[place].set_faults(&[], 0.0);
            end(run);
            // An operator does what the status says of a place that has lost its id.
            let (archive, fresh) = (Archive::new(vec![run.world.places()[place].clone()]), run.rng.u128(..));
            let fresh = Hash(twinlaw_history::Domain::Key.hash(&fresh.to_le_bytes()));
            archive.place_id(0, run.world.root().fleet(), Some(fresh)).expect("a healthy place takes an id");
            run.faults.troubles.places.retain(|it| *it != place);
        });
        Some(())
    }

    fn kill_places(&mut self) -> Option<()> {
        let (count, are_all) = (self.world.places().len(), self.rng.bool());
        let first = self.rng.usize(..count);
        for place in (0..count).filter(|place| are_all || *place == first) {
            self.trouble_place(place, |_| {})?;
            self.world.places()[place].set_faults(&[Fault::Failure], 1.0);
        }
        Some(())
    }

    fn cut_off_from_archive(&mut self) -> Option<()> {
        let plant = self.pick(&self.plants.clone()).filter(|plant| !self.faults.troubles.plants.contains(plant))?;
        self.faults.troubles.plants.push(plant);
        self.check.on_archive_trouble(true);
        self.world.cut_off_from_archive(plant, true);
        self.end_later(move |run| {
            run.world.cut_off_from_archive(plant, false);
            run.faults.troubles.plants.retain(|it| *it != plant);
        });
        Some(())
    }

    fn whole_objects(&self, places: impl Iterator<Item = usize>) -> BTreeMap<String, Bytes> {
        places.flat_map(|place| self.world.places()[place].objects()).filter(is_whole).collect()
    }

    fn make_a_place_lie(&mut self) -> Option<()> {
        let place = self.rng.usize(..self.world.places().len());
        self.trouble_place(place, |_| {})?;
        let faults = if self.rng.bool() { Fault::ALL.to_vec() } else { vec![among(&mut self.rng, &Fault::ALL)] };
        self.world.places()[place].set_faults(&faults, among(&mut self.rng, &[0.02, 0.2, 1.0]));
        Some(())
    }

    /// Some objects of one place go bad or missing, or all that it has.
    fn rot(&mut self) -> Option<()> {
        // A plant that has just seen enough copies cannot know of this.
        if self.plants.iter().any(|plant| self.world.may_be_dropping(*plant)) {
            return None;
        }
        let (count, odds) = (self.world.places().len(), among(&mut self.rng, &[1, 3, 20]));
        let place = self.rng.usize(..count);
        self.trouble_place(place, |_| {})?;
        let (elsewhere, rng) = (self.whole_objects((0..count).filter(|it| *it != place)), &mut self.rng);
        self.world.places()[place].edit(|objects| {
            objects.retain(|name, bytes| {
                let may_go = elsewhere.contains_key(name) || (count > 1 && !name.starts_with("objects/"));
                if !may_go || bytes.is_empty() || rng.u8(..odds) > 0 {
                    return true;
                }
                let mut flipped = bytes.to_vec();
                flipped[rng.usize(..bytes.len())] ^= 1;
                *bytes = flipped.into();
                odds > 1 && rng.bool()
            });
        });
        Some(())
    }

    /// In a healthy fleet, eras come to have all but the end of each log, and each plant drops what its budget asks.
    pub(super) fn check_archived(&mut self) {
        let deadline_ms = self.world.now_ms() + ARCHIVED_MS_MAX;
        while let Some(reason) = self.plants.clone().into_iter().find_map(|plant| self.unarchived(plant)) {
            demand!("eras", self.world.now_ms() < deadline_ms, "{reason}");
            self.run_for(POLL_MS);
        }
    }

    fn unarchived(&mut self, plant: NodeId) -> Option<String> {
        self.shape.has_eras.then_some(())?;
        let pending = self.world.begin(plant, twinlaw_runtime::core::Core::status);
        let Some(status) = self.wait(plant, pending).ok().filter(|it| it.ready && self.world.is_running(plant)) else {
            return Some(format!("{plant} is not ready"));
        };
        let (archive, store) = (status.archive.expect("it has an archive"), self.world.replica(plant).store());
        let names = Vec::from_iter(self.plants.iter().map(|it| self.world.identity(*it).enrolment().name()));
        let is_awaited = |name: &String| !names.contains(&name.as_str());
        if status.counted_plants.iter().any(is_awaited)
            && archive.stalled.as_ref().is_some_and(|it| it.contains("too few"))
        {
            self.check.tally.add("excused: eras that wait for a plant that has left", 1);
            return None;
        }
        let (options, end) = (store.options(), store.snapshot().position().0);
        // The last stretches may be in no era, or be needed by a start.
        let slack_bytes = archive.unarchived_bytes.max(options.checkpoint_bytes);
        let is_old = |stretch: &&std::ops::Range<twinlaw_store::LogPosition>| stretch.end.0 + slack_bytes < end;
        let has_old =
            store.closed().iter().filter(is_old).any(|it| store.snapshot().packs_between(it.clone()).next().is_some());
        let twin = archive.stalled.as_ref().filter(|it| it.contains("the other way round"));
        let twin = twin.and_then(|it| it.rsplit(' ').next()?.parse::<u64>().ok());
        if twin.is_some_and(|twin| store.closed().iter().filter(is_old).all(|stretch| stretch.end.0 <= twin)) {
            self.check.tally.add("excused: floors that wait for a twin in the last stretches", 1);
            return None;
        }
        // A plant does not listen to its clone.
        let agrees = |other: &NodeId| {
            self.world.identity(*other).id() == status.writer
                || self.world.core(*other).attested_era().map(|it| it.era.manifest) == archive.manifest
        };
        let is_done = archive.unarchived_bytes < archive.budget_bytes / 8
            && archive.stalled.is_none()
            && self.plants.iter().all(agrees)
            && !store.is_to_leap()
            && !(has_old && archive.store_bytes > archive.budget_bytes / 2);
        (!is_done).then(|| format!("{plant} stays at {archive:?}, with the stretches {:?} of {end}", store.closed()))
    }
}
