//! The history that the examples time, and their clocks.

#[path = "../../tests/store/writers.rs"]
mod writers;

pub use writers::{Author, root};

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use twinlaw_history::{Item, Pack, Position, Role, seal_suffix};

const TICKS_PER_COMMIT: usize = 16;

pub struct Workload {
    shape: String,
    authors: Vec<Author>,
    pub heads: Vec<Option<Position>>,
    pub rng: fastrand::Rng,
    turn: usize,
}

pub fn part_name(part: usize) -> String {
    format!("PN-{:05}/SN-{part:07}", 48_000 + part / 5000)
}

impl Workload {
    pub fn new(shape: &str, entries: u64) -> Workload {
        let (role, writers, parts) = match shape {
            "shifts" => (Role::Tablet, 6000, 1_000_000),
            "scattered" => (Role::Tablet, 60, entries as usize / 2),
            _ => (Role::Plant, 40, entries as usize / 10),
        };
        let authors = (0..writers).map(|number| Author::new(role, number)).collect();
        Workload { shape: shape.into(), authors, heads: vec![None; parts], rng: fastrand::Rng::with_seed(1), turn: 0 }
    }

    /// The suffixes of the next commit.
    pub fn next(&mut self) -> Vec<Vec<Pack>> {
        let (parts, turn) = (self.heads.len(), self.turn);
        match (&*self.shape, self.shape.strip_prefix("ticks-").and_then(|orders| orders.parse().ok())) {
            ("shifts", _) => {
                let mut chosen = BTreeSet::new();
                while chosen.len() < 400 {
                    chosen.insert(self.rng.usize(..parts));
                }
                vec![self.suffix(chosen, 125)]
            }
            ("scattered", _) => vec![self.suffix((turn * 50_000..(turn + 1) * 50_000).map(|part| part % parts), 1)],
            (_, Some(orders)) => (0..TICKS_PER_COMMIT).map(|_| self.tick(orders)).collect(),
            _ => panic!("the shapes are shifts, scattered and ticks-N"),
        }
    }

    fn suffix(&mut self, parts: impl IntoIterator<Item = usize>, patches: usize) -> Vec<Pack> {
        self.turn += 1;
        let who = self.turn % self.authors.len();
        let author = &mut self.authors[who];
        let run = |part: usize| {
            let run = author.patches(&part_name(part), self.heads[part].as_slice(), patches);
            self.heads[part] = Some(run.last());
            Item::Run(run)
        };
        let items: Vec<Item> = parts.into_iter().map(run).collect();
        let packs = seal_suffix(&author.identity, author.tip, items, false).unwrap();
        author.tip = packs.last().unwrap().seal().map(|seal| seal.tip());
        packs
    }

    fn tick(&mut self, orders: usize) -> Vec<Pack> {
        self.turn += 1;
        let who = self.turn % self.authors.len();
        let order = |nth| {
            let (part, key) = (self.rng.usize(..self.heads.len()), format!("co-{}-{nth}", self.turn));
            let run = self.authors[who].order(&key, &part_name(part), self.heads[part].as_slice(), None, Vec::new());
            self.heads[part] = Some(run.last());
            run
        };
        let runs: Vec<_> = (0..orders).map(order).collect();
        vec![self.authors[who].seal(runs)]
    }
}

pub fn timed<T>(clock: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *clock += start.elapsed();
    result
}

pub fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("median {:.2?}, p99 {:.2?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

/// Memory apart from mapped files, where the system tells.
pub fn anonymous_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap_or("unknown").trim().to_owned()
}
