//! Fleets with an archive and tiny budgets, and what befalls their places.
//!
//! No fault takes the last whole copy of an object or a photo. That would be a loss, as of the last disk that has a pack.

use super::Run;
use super::shape::{Action, among};
use crate::check::{demand, eras::name_of, photos};
use crate::{NodeId, World};
use bytes::Bytes;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_archive::{Archive, Blocks, Fault, MemoryPlace, Shape};
use twinlaw_history::{Domain, Hash, PhotoId};
use twinlaw_runtime::{Archiving, Code, Error};

pub(super) const FAULTS: &[Action] = &[
    ("fault: dead archive", Run::kill_places),
    ("fault: plant cut off from the archive", Run::cut_off_from_archive),
    ("fault: lying archive", Run::make_a_place_lie),
    ("fault: rot in an archive", Run::rot),
    ("fault: share that is not mounted", Run::unmount),
    ("fault: archive put back to its backup", Run::put_a_place_back),
    ("fault: archive that cannot be synced", Run::fail_syncs),
    ("fault: full archive", Run::fill_a_place),
    ("fault: hanging archive", Run::hang_a_place),
    ("fault: another fleet's share", Run::mount_another_fleets_share),
    ("fault: shares that change places", Run::swap_places),
    ("fault: archive's fault at a start", Run::strike_at_a_start),
    ("fault: archive's fault at a leap", Run::strike_at_a_leap),
    ("fault: archive's fault at a drop", Run::strike_at_a_drop),
    ("fault: absence beside a dead archive", Run::miss_eras_with_one_copy),
    ("fault: split with eras on both sides", Run::make_rival_lines),
];

/// Those that are aimed at a start, a leap or a drop.
const STRIKES: [fn(&mut Run) -> Option<()>; 8] = [
    Run::kill_places,
    Run::unmount,
    Run::mount_another_fleets_share,
    Run::swap_places,
    Run::fill_a_place,
    Run::hang_a_place,
    Run::fail_syncs,
    Run::take_latest_certificates,
];
/// A strike looks this often for its moment, and so many times.
const AIM_MS: u64 = 20;
const AIMS_MAX: u32 = 1_000;

/// A few rows, runs or packs fill a block, so that small eras have deep tables and lanes on many pages.
const TINY: Shape = Shape { node_bytes: 300, page_bytes: 2_000, volume_block_bytes: 1_500, object_bytes: 3_000 };
/// Several times the longest that an era which cannot be attested stands in the way.
const ARCHIVED_MS_MAX: u64 = 400_000;
const POLL_MS: u64 = 1_000;
const MUCH_ORDERS: u64 = 10;
const ORDER_GAP_MS: u64 = 200;
/// Long enough for each side to find that the other is gone.
const SPLIT_MS: u64 = 6_000;

#[derive(Default)]
pub(super) struct Troubles {
    /// The places and the plants that have one now. Each has one at a time.
    places: Vec<usize>,
    plants: Vec<NodeId>,
    has_aimed: bool,
    /// Rot has destroyed the id of a place.
    has_lost_an_id: bool,
    /// The places whose ids rot or a power cut has taken in their present trouble.
    unnamed: Vec<usize>,
}

impl Troubles {
    /// A fault that aims at a leap writes much history, so a seed has only one.
    fn take_turn(&mut self) -> Option<()> {
        (!std::mem::replace(&mut self.has_aimed, true)).then_some(())
    }
}

fn is_whole((name, bytes): &(String, Bytes)) -> bool {
    *name == name_of(Blocks::name_of(bytes)) || *name == photos::name_of(PhotoId(Domain::Photo.hash(bytes)))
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
        };
        // Only a plant that takes no other's word must find every flipped bit.
        let reads_alone = rng.bool();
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
            if reads_alone {
                self.world.config(plant).tuning.read_back_ms = 0;
            }
            let store = &mut self.world.options(plant).store;
            store.archive_cache_bytes = among(rng, &[0, 20_000, store.archive_cache_bytes]);
            store.name_cache_bytes = among(rng, &[0, store.name_cache_bytes]);
            store.archive_disk_bytes = among(rng, &[0, 50_000, 1 << 30]);
            store.has_heads = rng.u8(..4) == 0;
        }
        self.check.tally.add("seeds with eras", 1);
    }

    fn trouble_place(&mut self, place: usize) -> Option<()> {
        let outage_ms = self.draw_outage_ms();
        self.trouble_place_for(place, outage_ms)
    }

    fn trouble_place_for(&mut self, place: usize, outage_ms: u64) -> Option<()> {
        let troubled = &mut self.faults.troubles.places;
        (!troubled.contains(&place)).then(|| troubled.push(place))?;
        self.check.on_archive_trouble(true);
        self.later(outage_ms, move |run| {
            tracing::info!(ms = run.world.now_ms(), "place {place} is well again");
            run.world.places()[place].set_faults(&[], 0.0);
            run.world.places()[place].set_full(false);
            run.world.hang_place(place, false);
            // An operator does what the status says of a place that has lost its id. Plants must name new archives by themselves.
            let is_unnamed = run.faults.troubles.unnamed.extract_if(.., |it| *it == place).count() > 0;
            if is_unnamed || run.world.places().iter().any(|place| !place.objects().is_empty()) {
                run.name_place(place);
            }
            run.faults.troubles.places.retain(|it| *it != place);
        });
        Some(())
    }

    /// What `twinlaw archive accept` does.
    fn name_place(&mut self, place: usize) {
        let (archive, fresh) = (Archive::new(vec![self.world.places()[place].clone()]), self.rng.u128(..));
        let fresh = Hash(Domain::Key.hash(&fresh.to_le_bytes()));
        archive.accept(0, self.world.root().fleet(), Some(fresh)).expect("a healthy place takes an id");
    }

    /// If disks were lost before any plant wrote an object, only an operator knows that an empty place is new. A plant that is
    /// ready must find that out by itself.
    pub(super) fn name_unused_places(&mut self) {
        let reason =
            |plant: &NodeId| self.world.is_running(*plant).then(|| self.world.replica(*plant).waiting_for())?;
        let is_awaited = self.plants.iter().filter_map(reason).any(|it| it.contains("run `twinlaw archive accept`"));
        let mut names = self.world.places().iter().flat_map(|place| place.objects().into_keys());
        let is_any_ready =
            self.plants.iter().any(|it| self.world.is_running(*it) && self.world.replica(*it).is_ready());
        if is_awaited && !is_any_ready && names.all(|name| !name.contains('/') || name.starts_with("photos/")) {
            (0..self.world.places().len()).for_each(|place| self.name_place(place));
        }
    }

    /// A place with a new id looks like a stand-in to a rebuilt plant, until an operator has accepted it at that plant's path. This
    /// gives such a plant and its doubt, but only if an id has really been lost.
    pub(super) fn doubt_of_a_new_id(&self) -> Option<(NodeId, String)> {
        let running =
            self.plants.iter().filter(|it| self.faults.troubles.has_lost_an_id && self.world.is_running(**it));
        let mut doubts =
            running.filter_map(|it| Some((*it, self.world.replica(*it).require_no_doubt().err()?.to_string())));
        doubts.find(|(_, doubt)| doubt.contains("with this very path"))
    }

    /// An operator does what that doubt says.
    pub(super) fn accept_a_new_id(&mut self) -> Option<()> {
        let (plant, doubt) = self.doubt_of_a_new_id()?;
        let archive = self.world.options(plant).archive.clone()?;
        let path = archive.places().position(|place| doubt.contains(&format!("{place}: ")))?;
        self.check.tally.add("excused: places with a new id that an operator accepts at a rebuilt plant's path", 1);
        archive.among(&[path], 1).accept(0, self.world.root().fleet(), Some(Hash::default())).ok()
    }

    fn kill_places(&mut self) -> Option<()> {
        let (count, are_all) = (self.world.places().len(), self.rng.bool());
        let first = self.rng.usize(..count);
        for place in (0..count).filter(|place| are_all || *place == first) {
            self.trouble_place(place)?;
            self.world.places()[place].set_faults(&[Fault::Failure], 1.0);
        }
        Some(())
    }

    /// Has a plant log a few eras' worth of a small budget.
    fn order_much(&mut self, plant: NodeId) {
        for index in 0..MUCH_ORDERS {
            self.later(index * ORDER_GAP_MS, move |run| {
                let hold = json!({"kind": "hold", "part": "much", "ref": "H", "text": run.noise(3_000).1});
                run.awake([plant]).into_iter().for_each(|plant| run.order_as_is(plant, json!({"steps": [hold]})));
            });
        }
    }

    /// A plant's last order goes into an era that a place lacks, and it comes back far behind while that is still so.
    fn miss_eras_with_one_copy(&mut self) -> Option<()> {
        let absent =
            self.awake(self.plants.clone()).filter(|_| self.plants.len() > 3 && self.world.places().len() == 2)?;
        let other = self.awake(self.plants.clone().into_iter().filter(|it| *it != absent))?;
        self.faults.troubles.take_turn()?;
        let (place, away_ms) = (self.rng.usize(..2), 2 * MUCH_ORDERS * ORDER_GAP_MS);
        self.trouble_place_for(place, 3 * away_ms)?;
        self.world.places()[place].set_faults(&[Fault::Failure], 1.0);
        self.order_as_is(absent, json!({"steps": [{"kind": "hold", "part": "absent", "ref": "H", "text": "wait"}]}));
        self.later(away_ms / 2, move |run| {
            run.stop_for(absent, away_ms);
            run.order_much(other);
        });
        Some(())
    }

    /// Each half of a large fleet drops into eras of its own, so that one of them must leap afterwards.
    fn make_rival_lines(&mut self) -> Option<()> {
        let mut plants = Some(self.plants.clone()).filter(|plants| plants.len() >= 6)?;
        self.faults.troubles.take_turn()?;
        self.rng.shuffle(&mut plants);
        let (side, others) = plants.split_at(plants.len() / 2);
        let outage_ms = SPLIT_MS + self.draw_outage_ms();
        side.iter().for_each(|plant| self.cut_off(*plant, others, outage_ms));
        [side[0], others[0]].into_iter().for_each(|plant| self.order_much(plant));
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
        let places = places.map(|place| &self.world.places()[place]);
        let synced = places.flat_map(|place| place.objects().into_iter().filter(|(name, _)| place.is_synced(name)));
        synced.filter(is_whole).collect()
    }

    /// A plant that has just seen enough copies cannot know that one is lost.
    fn may_lose_a_copy(&self) -> Option<()> {
        self.plants.iter().all(|plant| !self.world.may_be_dropping(*plant)).then_some(())
    }

    /// The path is an empty folder for a while. Mounting the share again hides what was written there.
    fn unmount(&mut self) -> Option<()> {
        self.mount_instead(BTreeMap::new())
    }

    fn mount_another_fleets_share(&mut self) -> Option<()> {
        let share = Arc::new(MemoryPlace::new(0));
        Archive::new(vec![share.clone()]).accept(0, Default::default(), Some(Hash([1; 32]))).expect("it is healthy");
        self.mount_instead(share.objects())
    }

    /// Each of two paths leads to the other's share from now on.
    fn swap_places(&mut self) -> Option<()> {
        self.may_lose_a_copy().filter(|()| self.faults.troubles.places.is_empty())?;
        let [a, b] = self.world.places().first_chunk()?;
        a.edit(|a| b.edit(|b| std::mem::swap(a, b)));
        Some(())
    }

    fn fill_a_place(&mut self) -> Option<()> {
        let place = self.rng.usize(..self.world.places().len());
        self.trouble_place(place).map(|()| self.world.places()[place].set_full(true))
    }

    fn hang_a_place(&mut self) -> Option<()> {
        let place = self.rng.usize(..self.world.places().len());
        self.trouble_place(place).map(|()| self.world.hang_place(place, true))
    }

    /// A place is behind at once, which one that is put back is only later.
    fn take_latest_certificates(&mut self) -> Option<()> {
        let count = Some(self.world.places().len()).filter(|count| *count > 1)?;
        let (place, lost) = (self.rng.usize(..count), self.rng.usize(2..6));
        self.trouble_place(place)?;
        self.world.places()[place].edit(|objects| {
            let names = objects.keys().rev().filter(|name| name.starts_with("eras/")).take(lost);
            Vec::from_iter(names.cloned()).iter().for_each(|name| _ = objects.remove(name));
        });
        Some(())
    }

    /// Draws a fault of a place at each look at which `is_due`, until one can happen.
    fn strike_when(&mut self, looks: u32, is_due: impl Fn(&Run) -> bool + 'static) {
        if is_due(self) && among(&mut self.rng, &STRIKES)(self).is_some() {
            self.check.tally.add("eras: faults of a place at a start, a leap or a drop", 1);
        } else if looks > 0 {
            self.later(AIM_MS, move |run| _ = (!run.faults.over).then(|| run.strike_when(looks - 1, is_due)));
        }
    }

    /// Kills a running plant, which starts again after this long.
    fn stop_for(&mut self, plant: NodeId, away_ms: u64) {
        if self.world.is_running(plant) && self.starting.insert(plant) {
            self.world.kill(plant);
            self.later(away_ms, move |run| run.start(plant));
        }
    }

    fn strike_at_a_start(&mut self) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        self.stop_for(plant, AIM_MS);
        self.strike_when(1, |_| true);
        Some(())
    }

    /// A plant is away while eras are made. The fault comes as it is about to leap, or just after.
    fn strike_at_a_leap(&mut self) -> Option<()> {
        let absent = self.awake(self.plants.clone()).filter(|_| self.plants.len() > 3)?;
        let other = self.awake(self.plants.clone().into_iter().filter(|it| *it != absent))?;
        self.faults.troubles.take_turn()?;
        let life = self.world.life(absent);
        self.stop_for(absent, 2 * MUCH_ORDERS * ORDER_GAP_MS);
        self.order_much(other);
        let has_ended_again = move |it: &World| it.life(absent) > life + u64::from(it.is_running(absent));
        self.strike_when(AIMS_MAX, move |run| has_ended_again(&run.world));
        Some(())
    }

    /// One drop mostly has another right behind it, at this plant or the next.
    fn strike_at_a_drop(&mut self) -> Option<()> {
        let plant = self.awake(self.plants.clone())?;
        let floor = move |it: &World| it.is_running(plant).then(|| it.replica(plant).store().floor().0);
        let before = floor(&self.world);
        self.strike_when(AIMS_MAX, move |run| floor(&run.world) > before);
        Some(())
    }

    fn mount_instead(&mut self, other: BTreeMap<String, Bytes>) -> Option<()> {
        let (place, outage_ms) = (self.rng.usize(..self.world.places().len()), self.draw_outage_ms());
        let folder = Some(self.world.places()[place].clone()).filter(|it| it.objects().contains_key("eras/latest"))?;
        self.may_lose_a_copy()?;
        self.trouble_place_for(place, outage_ms + 1)?;
        let (id, share) = (other.get("id").cloned(), folder.edit(|objects| std::mem::replace(objects, other)));
        self.later(outage_ms, move |_| {
            let left = folder.edit(|objects| std::mem::replace(objects, share));
            let is_untaken = left.get("id") == id.as_ref() && !left.keys().any(|name| name.starts_with("eras/"));
            demand!("eras", id.is_none() || is_untaken, "another fleet's archive was given {:?}", left.keys());
        });
        Some(())
    }

    fn put_a_place_back(&mut self) -> Option<()> {
        let count = Some(self.world.places().len()).filter(|count| *count > 1)?;
        let (place, age_ms) = (self.rng.usize(..count), self.draw_outage_ms());
        self.trouble_place_for(place, age_ms + 1)?;
        let backup = self.world.places()[place].objects();
        self.later(age_ms, move |run| {
            let elsewhere = run.whole_objects((0..count).filter(|it| *it != place));
            if run.may_lose_a_copy().is_some() {
                run.world.places()[place].edit(|objects| {
                    let since = std::mem::replace(objects, backup).into_iter().filter(is_whole);
                    objects.extend(since.filter(|(name, _)| !elsewhere.contains_key(name)));
                });
            }
        });
        Some(())
    }

    /// Each write fails after its object has got its name. In the end a power cut takes those names.
    fn fail_syncs(&mut self) -> Option<()> {
        let (place, outage_ms) = (self.rng.usize(..self.world.places().len()), self.draw_outage_ms());
        self.trouble_place_for(place, outage_ms + 1)?;
        let folder = self.world.places()[place].clone();
        folder.fail_syncs(true);
        self.later(outage_ms, move |run| {
            // A plant that has read an id cannot know that it was not synced.
            let takes_the_id = folder.objects().contains_key("id") && !folder.is_synced("id");
            run.faults.troubles.unnamed.extend(takes_the_id.then_some(place));
            folder.cut_power();
            folder.fail_syncs(false);
        });
        Some(())
    }

    fn make_a_place_lie(&mut self) -> Option<()> {
        let place = self.rng.usize(..self.world.places().len());
        self.trouble_place(place)?;
        let faults = if self.rng.bool() { Fault::ALL.to_vec() } else { vec![among(&mut self.rng, &Fault::ALL)] };
        self.world.places()[place].set_faults(&faults, among(&mut self.rng, &[0.02, 0.2, 1.0]));
        Some(())
    }

    /// Some objects of one place go bad or missing, or all that it has.
    fn rot(&mut self) -> Option<()> {
        self.may_lose_a_copy()?;
        let (count, odds) = (self.world.places().len(), among(&mut self.rng, &[1, 3, 20]));
        let place = self.rng.usize(..count);
        self.trouble_place(place)?;
        let (elsewhere, rng) = (self.whole_objects((0..count).filter(|it| *it != place)), &mut self.rng);
        let has_lost_its_id = self.world.places()[place].edit(|objects| {
            let id = objects.get("id").cloned();
            objects.retain(|name, bytes| {
                let is_history = name.starts_with("objects/") || name.starts_with("photos/");
                let may_go = elsewhere.contains_key(name) || (count > 1 && !is_history);
                if !may_go || bytes.is_empty() || rng.u8(..odds) > 0 {
                    return true;
                }
                let mut flipped = bytes.to_vec();
                flipped[rng.usize(..bytes.len())] ^= 1;
                *bytes = flipped.into();
                odds > 1 && rng.bool()
            });
            objects.get("id") != id.as_ref()
        });
        self.faults.troubles.has_lost_an_id |= has_lost_its_id;
        self.faults.troubles.unnamed.extend(has_lost_its_id.then_some(place));
        Some(())
    }

    /// Whether a stalled job can keep a fetch for so long that the plant takes its archive to be slow.
    pub(super) fn can_fetches_be_slow(&mut self, plant: NodeId) -> bool {
        2 * (self.world.timing.stall_ms + self.world.timing.job_ms) >= self.world.config(plant).tuning.archive_slow_ms
    }

    /// An order whose fetch is slow is refused if a hold is behind it.
    pub(super) fn has_made_way_for_a_hold(&mut self, plant: NodeId, sent_ms: u64, error: &Error) -> bool {
        error.kind() == Code::ArchiveStalled
            && error.to_string().contains("a hold on its part cannot wait")
            && (self.check.reach.overloaded_until_ms > sent_ms || self.can_fetches_be_slow(plant))
    }

    /// In a healthy fleet, eras come to have all but the end of each log, and each plant drops what its budget asks.
    pub(super) fn check_archived(&mut self) {
        let deadline_ms = self.world.now_ms() + ARCHIVED_MS_MAX;
        while let Some(reason) = self.any_unarchived() {
            demand!("eras", self.world.now_ms() < deadline_ms, "{reason}");
            self.run_for(POLL_MS);
        }
    }

    /// Logs differ in their order and their memos. So only the writer's must lack less than the smallest era.
    fn any_unarchived(&mut self) -> Option<String> {
        let (plants, mut lacked_bytes) = (self.shape.has_eras.then(|| self.plants.clone())?, Vec::new());
        plants.iter().find_map(|plant| self.unarchived(*plant, &mut lacked_bytes)).or_else(|| {
            let era_bytes = plants.iter().map(|it| self.world.archiving(*it).budget_bytes / 64).min()?;
            let is_due = lacked_bytes.len() == plants.len() && lacked_bytes.iter().all(|it| *it >= era_bytes);
            is_due.then(|| format!("no era is written for {lacked_bytes:?} bytes"))
        })
    }

    fn unarchived(&mut self, plant: NodeId, lacked_bytes: &mut Vec<u64>) -> Option<String> {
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
        lacked_bytes.push(archive.unarchived_bytes);
        let (options, end) = (store.options(), store.snapshot().position().0);
        // The last stretches may be in no era, or be needed by a start.
        let slack_bytes = archive.unarchived_bytes.max(options.checkpoint_bytes);
        let is_old = |stretch: &&std::ops::Range<twinlaw_store::LogPosition>| stretch.end.0 + slack_bytes < end;
        let has_old =
            store.closed().iter().filter(is_old).any(|it| store.snapshot().packs_between(it.clone()).next().is_some());
        // A plant does not listen to its clone, and two that both have one may each be linked with the other's.
        let agrees = |other: &NodeId| {
            [plant, *other].iter().all(|it| self.check.has_clone(*it))
                || self.world.core(*other).as_plant().attested_era().map(|it| it.era.manifest) == archive.manifest
        };
        let is_done = archive.unarchived_bytes < archive.budget_bytes / 8
            && archive.stalled.is_none()
            && self.plants.iter().all(agrees)
            && !store.is_to_leap()
            && !(has_old && archive.store_bytes > archive.budget_bytes / 2);
        (!is_done).then(|| format!("{plant} stays at {archive:?}, with the stretches {:?} of {end}", store.closed()))
    }
}
