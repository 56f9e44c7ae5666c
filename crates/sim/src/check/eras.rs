//! A plant drops only what attested eras have, in enough different places.
//!
//! What a plant with a floor holds is worked out from the volumes of its eras and from its log. So every other checker
//! holds its books and directories to what a plant that drops nothing would show.

use super::facts::Thing;
use super::holdings::Holdings;
use super::{Checker, demand};
use crate::{NodeId, World};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Blocks, Certificate, EraId, Manifest, MemoryPlace};
use twinlaw_history::{Hash, PhotoId};
use twinlaw_store::LogPosition;

/// What is known of one life of a plant.
#[derive(Default)]
pub(super) struct Floor {
    position: LogPosition,
    era: Option<EraId>,
    /// The fewest plants that it has counted while it was ready.
    fewest_plants: Option<usize>,
    /// Those that it has gone by.
    certificates: Vec<Certificate>,
    was_empty: bool,
    /// The photos that it has dropped from its log, and that its eras only call archived.
    dropped_photos: BTreeSet<Thing>,
    is_to_leap: bool,
    absence: Option<Absence>,
}

/// A plant that was ready has asked to leap, and has not been ready since.
struct Absence {
    since_ms: u64,
    /// The plants that were in its reach then, each with its life.
    told: Vec<(NodeId, u64)>,
}

/// When each plant last read each object whole and sound from each place.
pub(super) type ReadBacks = BTreeMap<Hash, BTreeMap<NodeId, BTreeMap<usize, u64>>>;

/// A plant's word of a read-back may take this long to arrive, together with the drop that goes by it. The longest outage fits.
const WORD_MS: u64 = 60_000;
/// Whatever the timers are, spec/assumptions.md lets no drop rest on an older read-back.
const READ_BACK_MS_MAX: u64 = 300_000;
/// A round that began before a plant was ready has ended within this long.
const ROUND_MS: u64 = 3_000;

/// An era and those before it, the oldest first.
pub(super) fn line_of(world: &World, last: Option<Hash>) -> Vec<Manifest> {
    let archive = world.perfect_archive();
    let read = |id| archive.manifest(id).expect("eras: a floor rests on a manifest that was never written");
    let mut line = Vec::from_iter(std::iter::successors(last.map(read), |era| era.previous().map(read)));
    line.reverse();
    line
}

pub(crate) fn name_of(object: Hash) -> String {
    format!("objects/{object:.2}/{object}")
}

/// How many places have an object that passes `test`.
fn copies(world: &World, object: Hash, test: impl Fn(&[u8]) -> bool) -> usize {
    let has = |place: &MemoryPlace| place.edit(|all| all.get(&name_of(object)).is_some_and(|bytes| test(bytes)));
    world.places().iter().filter(|place| has(place) && place.is_synced(&name_of(object))).count()
}

impl Checker {
    /// Call this once its log has been read.
    pub(super) fn look_at_floor(&mut self, world: &World, plant: NodeId, restarted: bool) {
        for (object, place) in world.take_sound_reads(plant) {
            self.read_backs.entry(object).or_default().entry(plant).or_default().insert(place, world.now_ms());
        }
        let (replica, machine) = (world.replica(plant), self.machines.get_mut(&plant).expect("the node was added"));
        let (log, floor) = (replica.store().snapshot(), &mut machine.floor);
        let (position, era) = (log.floor_position(), log.floor().map(|(_, era)| EraId::from(era)));
        if restarted {
            let earlier = floor.era.filter(|_| floor.is_to_leap && era != floor.era);
            let line = line_of(world, earlier.and(era).map(|it| it.manifest));
            let has_changed_lines = earlier.is_some_and(|earlier| line.iter().all(|it| it.id() != earlier.manifest));
            self.tally.add("eras: leaps", (floor.is_to_leap && era > floor.era).into());
            self.tally.add("eras: leaps to a rival line of eras", (has_changed_lines && era > floor.era).into());
            // The root's decrees are no history that a plant must keep. Its fleet's folder has them, and so may each enrolment.
            let mut writers = machine.holdings.log.iter().filter_map(|pack| pack.writer());
            let (was_empty, absence) = (writers.all(|writer| writer == world.root().id()), floor.absence.take());
            *floor = Floor { position, era, was_empty, absence, ..Floor::default() };
        }
        floor.absence.take_if(|_| replica.is_ready() && !floor.is_to_leap);
        if let counted @ 1.. = if replica.is_ready() { world.core(plant).as_plant().counted_plants().len() } else { 0 }
        {
            floor.fewest_plants = Some(floor.fewest_plants.map_or(counted, |fewest| fewest.min(counted)));
        }
        let attested = world.core(plant).as_plant().attested_era().filter(|it| floor.certificates.last() != Some(it));
        floor.certificates.extend(attested.cloned());
        let has_risen = std::mem::replace(&mut floor.position, position) != position || floor.era != era;
        let earlier = std::mem::replace(&mut floor.era, era).map_or(0, |era| era.number);
        if replica.store().is_to_leap() && !std::mem::replace(&mut floor.is_to_leap, true) {
            self.check_turn(world, plant);
            self.check_leap(world, plant);
        }
        if has_risen {
            self.check_drop(world, plant, earlier);
        }
    }

    /// Whether another plant has lately read an object back from enough places, and enough still have it at its full size.
    fn may_take_a_word_for(&self, world: &World, plant: NodeId, (object, size_bytes): (Hash, u64)) -> bool {
        let (copies_min, read_back_ms) = (world.archiving(plant).copies_min, world.read_back_ms(plant));
        let age_ms_max = READ_BACK_MS_MAX.min(read_back_ms + WORD_MS);
        let is_recent = |read_ms: &&u64| read_back_ms > 0 && world.now_ms() <= **read_ms + age_ms_max;
        let mut readers = self.read_backs.get(&object).into_iter().flatten();
        readers.any(|(reader, places)| *reader != plant && places.values().filter(is_recent).count() >= copies_min)
            && copies(world, object, |bytes| bytes.len() as u64 == size_bytes) >= copies_min
    }

    fn check_drop(&mut self, world: &World, plant: NodeId, earlier: u32) {
        let mut left = Holdings::default();
        left.read_log(world, world.replica(plant), world.disk(plant), &mut self.catalogue)
            .into_iter()
            .for_each(|(pack, _)| left.add(pack));
        let (machine, fleet) = (&self.machines[&plant], world.root().fleet());
        let lost = machine.holdings.seals.difference(&left.seals).next();
        demand!("eras", lost.is_none(), "{plant} dropped the pack {lost:?}, which its era lacks");
        let is_kept = |thing| left.accounts_for(thing, machine.role);
        demand!("eras", machine.holdings.things.iter().all(is_kept), "{plant} dropped what its era lacks");
        demand!("eras", left.seals == machine.holdings.seals, "{plant} stands on an era that it does not hold");

        let (era, needed) = (machine.floor.era.expect("it has risen"), machine.floor.fewest_plants.unwrap_or(3).min(3));
        let is_attested = machine.floor.certificates.iter().rev().any(|it| {
            BTreeSet::from_iter(it.signers(fleet).map(|plant| plant.name())).len() >= needed
                && line_of(world, Some(it.era.manifest)).iter().any(|it| it.id() == era.manifest)
        });
        demand!("eras", is_attested, "{plant} dropped history for {era:?}, which fewer than {needed} plants signed");
        for era in &line_of(world, Some(era.manifest))[earlier as usize..] {
            for (object, size_bytes) in era.objects() {
                let copies = copies(world, object, |bytes| Blocks::name_of(bytes) == object);
                if copies < world.archiving(plant).copies_min {
                    let is_excused = self.may_take_a_word_for(world, plant, (object, size_bytes));
                    demand!(
                        "eras",
                        is_excused,
                        "{plant} dropped history for {era:?}, with {copies} copies of {object:?}"
                    );
                    self.tally.add("excused: copies that rotted just after another plant had read them back", 1);
                }
            }
        }
        let is_dropped = |it: &Thing| !left.things.contains(it) && !machine.floor.dropped_photos.contains(it);
        let photos = BTreeSet::from_iter(machine.holdings.things.iter().copied().filter(is_dropped));
        for photo in &photos {
            let copies = super::photos::places_with(world, *photo).count();
            let is_safe = copies >= world.archiving(plant).copies_min;
            demand!("photos", is_safe, "{plant} dropped the logged {:?}, with {copies} copies", PhotoId(*photo));
        }
        // The era may have photos and plans that never came to this plant.
        let gained = left.log.iter().filter(|pack| !pack.things().all(|it| machine.holdings.things.contains(&it)));
        Vec::from_iter(gained.cloned()).into_iter().for_each(|pack| self.machine(plant).holdings.add(pack));
        self.tally.add("photos: dropped from a log, and in no era", photos.len());
        self.machine(plant).floor.dropped_photos.extend(photos);
        self.tally.add("eras: drops", 1);
    }

    /// Its line of eras has lost, or its attested era has history that every plant has lost.
    pub(super) fn plant_that_must_leap(&self, world: &World) -> Option<NodeId> {
        let has_lost = |plant: NodeId, floor: EraId| {
            let heard = self
                .remaining_plants()
                .filter(|(it, _)| *it == plant || !(self.has_clone(*it) && self.has_clone(plant)));
            let latest = heard.filter_map(|(_, it)| it.floor.certificates.last()).map(|it| it.era).max();
            let line = line_of(world, latest.filter(|it| *it > floor).map(|it| it.manifest));
            !line.is_empty() && line.iter().all(|it| it.id() != floor.manifest)
        };
        let lacks_era = |it: &super::Machine| {
            let era =
                it.floor.certificates.last().and_then(|it| world.perfect_archive().manifest(it.era.manifest).ok());
            let mut tips = era.iter().flat_map(|era| &era.standing().chains).flat_map(|(_, chain)| chain.tips());
            tips.any(|tip| !it.holdings.seals.contains(&tip.id))
        };
        let mut plants = self.remaining_plants();
        plants.find(|(plant, it)| lacks_era(it) || it.floor.era.is_some_and(|era| has_lost(*plant, era))).map(|it| it.0)
    }

    /// Of two ready plants that are in reach, the second waits some turns for the first to be back.
    fn check_turn(&mut self, world: &World, plant: NodeId) {
        let (now_ms, calm_ms) = (world.now_ms(), world.now_ms().saturating_sub(ROUND_MS));
        let was_ready = |it: NodeId| self.machines[&it].ready_ms.is_some_and(|ms| ms <= calm_ms) && !self.has_clone(it);
        if !was_ready(plant) || self.reach.overloaded_until_ms > calm_ms {
            return;
        }
        let is_told = |it: &NodeId| was_ready(*it) && self.reach.are_linked_since(plant, *it, calm_ms);
        let told = Vec::from_iter(self.plants().map(|(it, _)| it).filter(is_told).map(|it| (it, world.life(it))));
        let is_awaited = |it: &Absence| {
            it.told.contains(&(plant, world.life(plant))) && now_ms < it.since_ms + world.era_turn_ms(plant)
        };
        let away = self.plants().find(|(_, it)| it.floor.absence.as_ref().is_some_and(is_awaited)).map(|(it, _)| it);
        demand!("eras", away.is_none(), "{plant} leaps while {away:?} is away for its own leap");
        self.tally.add("eras: leaps that took their turn", (!told.is_empty()).into());
        self.machine(plant).floor.absence = Some(Absence { since_ms: now_ms, told });
    }

    fn check_leap(&mut self, world: &World, plant: NodeId) {
        let machine = &self.machines[&plant];
        if machine.floor.was_empty {
            return;
        }
        let asked = twinlaw_store::read_file(&world.disk(plant).snapshot(), "leap").ok().flatten();
        let era = Manifest::parse(asked.expect("it has just been written").into()).expect("it is a manifest");
        let in_log = |pack: &super::facts::PackFacts| pack.id().is_some_and(|id| machine.holdings.seals.contains(&id));
        let floor =
            BTreeSet::from_iter(line_of(world, machine.floor.era.map(|it| it.manifest)).iter().map(Manifest::id));
        for era in line_of(world, Some(era.id())).iter().filter(|era| !floor.contains(&era.id())) {
            let is_relied_on = self.catalogue.volume(world, era).iter().any(|pack| in_log(pack));
            for (object, _) in era.objects().filter(|_| is_relied_on) {
                let copies = copies(world, object, |bytes| Blocks::name_of(bytes) == object);
                let is_safe = copies >= world.archiving(plant).copies_min;
                demand!("eras", is_safe, "{plant} gives up its log for {era:?}, with {copies} copies of {object:?}");
            }
        }
        self.tally.add("eras: leaps asked for by plants with history", 1);
    }
}
