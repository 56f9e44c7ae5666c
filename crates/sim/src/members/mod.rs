//! The seeds of the theme `members`. Plants come and go over slow and broken links, while holds are placed throughout.
//!
//! The other seeds have a fixed set of plants, on which their checkers rely. These check two things: a release meets every
//! hold that a majority had, and once the faults are over, every plant that is left counts and releases.

mod actions;
mod ending;
mod holds;

use crate::world::Decrees;
use crate::{NodeId, Pending, Report, Tally, World};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Role;
use twinlaw_runtime::Status;
use twinlaw_store::MemoryDisk;

/// How often the plants are looked at.
const LOOK_MS: u64 = 200;
const FAST_BYTES_PER_MS: u64 = 10_000;

/// What the operator has made of a plant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    #[default]
    Member,
    /// Some plant has been told to retire it, and it has not been seen to count everywhere since.
    Retired,
    Destroyed,
    Replaced,
    Revoked,
}

#[derive(Default)]
struct Plant {
    fate: Fate,
    backup: Option<MemoryDisk>,
    has_lost_a_disk: bool,
    has_always_counted: bool,
    /// How many plants it last listed.
    counted: usize,
}

struct Run {
    world: World,
    rng: Rng,
    tally: Tally,
    plants: BTreeMap<NodeId, Plant>,
    holds: holds::Holds,
    retirements: Vec<Pending<BTreeSet<String>>>,
    decrees: Decrees,
    orders: usize,
    is_ending: bool,
}

pub(crate) fn run(seed: u64) -> Report {
    let mut rng = Rng::with_seed(seed);
    let (tally, plants, holds, retirements, decrees) = Default::default();
    let mut run = Run {
        world: World::new(rng.u64(..)),
        rng,
        tally,
        plants,
        holds,
        retirements,
        decrees,
        orders: 0,
        is_ending: false,
    };
    run.found();
    run.leave_behind();
    let actions = actions::draw(&mut run.rng);
    for _ in 0..run.rng.usize(8..30) {
        let (name, action) = run.pick(&actions).expect("holds are always among them");
        tracing::info!(ms = run.world.now_ms(), "{name}");
        if action(&mut run).is_some() {
            run.tally.add(name, 1);
        }
        let longest_ms = run.pick(&[400, 4_000, 12_000]).expect("there are three");
        let gap_ms = run.rng.u64(..longest_ms);
        run.run_for(gap_ms);
    }
    run.end();
    Report { digest: run.world.digest(), tally: run.tally }
}

impl Run {
    fn found(&mut self) {
        self.world.timing.latency_ms = self.pick(&[2, 20, 150]).expect("there are three");
        for index in 0..self.rng.usize(1..=7) {
            let plant = self.enrol(&format!("plant-{index}"));
            self.plants.entry(plant).or_default().has_always_counted = true;
            self.start(plant);
        }
        self.world.run_until_quiet();
    }

    fn enrol(&mut self, name: &str) -> NodeId {
        let plant = self.world.enrol(name, Role::Plant);
        self.plants.insert(plant, Plant::default());
        plant
    }

    /// Its peers are all the plants that stay.
    fn start(&mut self, plant: NodeId) {
        tracing::info!(ms = self.world.now_ms(), "{plant} starts");
        let peers = self.plants_that(|run, other| other != plant && run.plants[&other].fate <= Fate::Retired);
        self.world.set_peers(plant, &peers);
        self.world.start(plant).expect("the disk is sound");
        self.world.config(plant).start_alone = false;
    }

    fn name(&self, plant: NodeId) -> String {
        self.world.identity(plant).enrolment().name().to_owned()
    }

    fn plants_that(&self, test: impl Fn(&Run, NodeId) -> bool) -> Vec<NodeId> {
        self.plants.keys().copied().filter(|plant| test(self, *plant)).collect()
    }

    /// Those that should count in the end.
    fn staying(&self) -> Vec<NodeId> {
        self.plants_that(|run, plant| run.plants[&plant].fate <= Fate::Retired)
    }

    fn running(&self) -> Vec<NodeId> {
        self.plants_that(|run, plant| run.world.is_running(plant))
    }

    fn ready(&self) -> Vec<NodeId> {
        self.plants_that(|run, plant| run.world.is_running(plant) && run.world.replica(plant).is_ready())
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        self.rng.choice(choices).cloned()
    }

    fn run_for(&mut self, duration_ms: u64) {
        let deadline_ms = self.world.now_ms() + duration_ms;
        while self.world.now_ms() < deadline_ms {
            self.world.run_for(LOOK_MS.min(deadline_ms - self.world.now_ms()));
            self.look();
        }
    }

    fn status(&mut self, plant: NodeId) -> Status {
        self.world.status(plant).expect("it is running")
    }

    fn look(&mut self) {
        self.find_holders();
        let statuses = BTreeMap::from_iter(self.running().into_iter().map(|plant| (plant, self.status(plant))));
        self.retirements.retain(|pending| pending.poll().is_none());
        for plant in self.plants_that(|run, plant| run.plants[&plant].fate == Fate::Retired) {
            let agrees = |other| self.world.is_running(other) && !self.world.knows_gone(other, plant);
            if self.retirements.is_empty() && self.staying().into_iter().all(agrees) && statuses[&plant].counts {
                self.plants.entry(plant).or_default().fate = Fate::Member;
            }
        }
        self.note_majorities(&statuses);
        let mut has_changed = false;
        for (plant, status) in statuses {
            let counted = &mut self.plants.entry(plant).or_default().counted;
            has_changed |= std::mem::replace(counted, status.counted_plants.len()) != *counted;
        }
        // A split is worst just as the count changes.
        if has_changed && !self.is_ending && self.plants_lacking_a_hold().is_some() && self.rng.bool() {
            self.split();
        }
        self.try_releases();
    }
}
