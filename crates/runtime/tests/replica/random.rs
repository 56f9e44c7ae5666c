//! Seeded days of a small fleet. What is kept up step by step must equal what a new start works out from the log.

use crate::site::*;
use fastrand::Rng;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_history::{Hash, Role};
use twinlaw_runtime::Roles;
use twinlaw_runtime::*;
use twinlaw_store::LogPosition;

const PARTS: [&str; 3] = ["A", "B", "C"];

struct Day {
    site: Site,
    /// Makes the nodes that only look, so that they change no other node's seed.
    onlookers: Site,
    rng: Rng,
    plants: Vec<Node>,
    /// For each plant.
    unsettled: Vec<Vec<Range<LogPosition>>>,
    tablets: Vec<Node>,
    gists: BTreeSet<&'static str>,
}

impl Day {
    /// Half of the writes go to the first part, so that it becomes a busy lane.
    fn part(&mut self) -> &'static str {
        PARTS[self.rng.usize(..4) % 3]
    }

    fn step(&mut self, plant: usize) -> Value {
        let part = self.part();
        let reading = self.plants[plant].has_part(part).unwrap().then(|| read(&self.plants[plant], part));
        let finding = reading.as_ref().map(|reading| &reading["open_findings"][0]["id"]).filter(|id| !id.is_null());
        match (self.rng.usize(..8), finding) {
            (0..3, Some(finding)) => {
                let verdict = ["use-as-is", "rework"][self.rng.usize(..2)];
                json!({ "kind": "dispose", "part": part, "finding": finding, "verdict": verdict })
            }
            (0, _) => revise(part),
            (3, _) => hold(part, "H"),
            (4, _) => lift(part, "H"),
            (5, _) => install(part, "top"),
            _ => release(part),
        }
    }

    fn patch(&mut self) -> Value {
        let part = self.part();
        match self.rng.usize(..12) {
            0 => measure(part, "9"),
            1 | 2 => json!({ "kind": "tag", "part": part, "tag": "t" }),
            3 => json!({ "kind": "untag", "part": part, "tag": "t" }),
            _ => measure(part, "1.5"),
        }
    }

    fn tick(&mut self, plant: usize) {
        let steps: Vec<_> = (0..3).map(|_| self.step(plant)).collect();
        let orders: Vec<_> = steps.into_iter().map(|step| self.site.order(&[step])).collect();
        let [kept_up, afresh] = [&self.plants[plant], &self.site.copy(&self.plants[plant])].map(|node| {
            let (unsettled, joins) = (self.unsettled[plant].clone(), PARTS.map(String::from).into());
            let start = node.store().snapshot().position();
            let output = node.as_plant().tick(TickInput { unsettled, joins, ..input(orders.clone()) }).unwrap();
            // Ids of new runs differ between two starts, so runs are compared by where they stand.
            let snapshot = node.store().snapshot();
            let first_parents = PARTS.map(|part| {
                let runs = snapshot.load(part, &snapshot.lane(part, start).unwrap()).unwrap();
                runs.first().map(|run| run.header().parents.clone())
            });
            (gists(&output.answers), first_parents)
        });
        assert_eq!(kept_up, afresh);
        self.gists.extend(kept_up.0);

        // A plant reads from its folded lanes, and a tablet from the runs.
        let (plant, tablet) = (&self.plants[plant], self.onlookers.tablet());
        for part in PARTS.into_iter().filter(|part| plant.has_part(part).unwrap()) {
            fetch(&tablet, plant, &[part]);
            assert_eq!(read(plant, part), read(&tablet, part));
        }
    }

    fn act(&mut self) {
        let (plant, tablet) = (self.rng.usize(..2), self.rng.usize(..self.tablets.len()));
        match self.rng.usize(..20) {
            0..6 => {
                let patches: Vec<_> = (0..3).map(|_| self.patch()).collect();
                record(&self.tablets[tablet], &patches);
            }
            6..10 => {
                let suffix = offer(&self.tablets[tablet], &self.plants[plant]);
                if let Admit::Admitted { range, .. } = self.plants[plant].admit(&[suffix]).unwrap().outcomes.remove(0) {
                    self.unsettled[plant].push(range);
                }
            }
            10 | 11 => drop(fetch(&self.tablets[tablet], &self.plants[plant], &PARTS)),
            12..15 => self.tick(plant),
            15 => _ = send(&self.plants[1 - plant], &self.plants[plant]),
            16 | 17 => self.unsettled[plant].retain(|_| self.rng.bool()),
            18 if self.tablets.len() < 5 => self.tablets.push(self.site.copy(&self.tablets[tablet])),
            _ => {
                let (node, part) = (&self.tablets[tablet], PARTS[self.rng.usize(..3)]);
                let afresh = self.site.copy(node);
                assert_eq!(node.reading(part, &At::Latest), afresh.reading(part, &At::Latest));
                assert_eq!((node.entries(), node.history_hash()), (afresh.entries(), afresh.history_hash()));
            }
        }
    }
}

fn day(seed: u64) -> (Hash, BTreeSet<&'static str>) {
    let site = Site::new();
    // The second of each kind can keep hardly a lane.
    let nodes = |role| [1 << 20, 20_000].map(|bytes| site.node(role, |options| options.cache_bytes = bytes)).into();
    let (plants, tablets) = (nodes(Role::Plant), nodes(Role::Tablet));
    let unsettled = vec![Vec::new(); 2];
    let mut day = Day {
        site,
        onlookers: Site::starting_at(1 << 32),
        rng: Rng::with_seed(seed),
        plants,
        unsettled,
        tablets,
        gists: BTreeSet::new(),
    };
    (0..500).for_each(|_| day.act());

    // A tablet's suffix may need what another plant holds.
    for _ in 0..=day.tablets.len() {
        send(&day.plants[1], &day.plants[0]);
        day.tablets.iter().for_each(|tablet| drop(day.plants[0].admit(&[offer(tablet, &day.plants[0])]).unwrap()));
    }
    send(&day.plants[0], &day.plants[1]);
    day.tablets.iter().for_each(|tablet| _ = fetch(tablet, &day.plants[1], &PARTS));
    for node in day.plants.iter().chain(&day.tablets) {
        assert!(PARTS.iter().all(|part| read(node, part) == read(&day.plants[0], part)), "seed {seed}");
        assert_sound(node);
    }
    assert_eq!(day.plants[0].history_hash(), day.plants[1].history_hash());
    (day.plants[0].history_hash().unwrap(), day.gists)
}

#[test]
fn caches_change_no_answer() {
    let gists: BTreeSet<_> = (0..10).flat_map(|seed| day(seed).1).collect();
    assert!(["accepted", "waiting", "open-finding"].iter().all(|gist| gists.contains(gist)), "{gists:?}");
}

#[test]
fn a_seed_gives_the_same_history_every_time() {
    assert_eq!(day(100), day(100));
}
