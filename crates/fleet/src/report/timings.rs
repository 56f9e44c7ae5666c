//! The hosts' timings, joined: a tablet has caught up when the slowest plant and the tablet itself have.

use std::collections::{BTreeMap, BTreeSet};

use super::photos::PhotoTimes;
use crate::records::{Answers, Histogram, Record, Synced};
use crate::workload::{Part, Workload};

/// A tablet with more entries than this to fetch has much to fetch.
pub const HEAVY_ENTRIES: u64 = 100_000;

pub struct CatchUp {
    pub sync: Synced,
    pub due_us: i64,
    pub spread: Spread,
}

/// Until half of the plants showed a shift or a hold, until 90% did, and until the last did.
#[derive(Clone, Copy)]
pub struct Spread {
    pub half_us: i64,
    pub most_us: i64,
    pub last_us: i64,
    pub last_plant: u32,
}

impl Spread {
    /// Each sighting is a delay and a plant. There must be one.
    fn new(mut sightings: Vec<(i64, u32)>) -> Spread {
        sightings.sort_unstable();
        let [(half_us, _), (most_us, _), (last_us, last_plant)] =
            [50, 90, 100].map(|percent| sightings[(sightings.len() * percent).div_ceil(100) - 1]);
        Spread { half_us, most_us, last_us, last_plant }
    }
}

impl CatchUp {
    pub fn delay_us(&self) -> i64 {
        self.spread.last_us.max(self.sync.readable_us)
    }

    pub fn is_heavy(&self) -> bool {
        self.sync.received > HEAVY_ENTRIES
    }
}

#[derive(Default)]
pub struct Timings {
    pub catch_ups: Vec<CatchUp>,
    /// Until a tablet of a destroyed site was served elsewhere. Such a tablet is not among the `catch_ups`.
    pub displaced: Histogram,
    /// The later receipts of the site nearest to that one. They are not among the `answers`' times.
    pub nearest_sites_receipts: Histogram,
    /// Until the slowest plant showed a probe hold, or a connected tablet's last patch.
    pub holds: Histogram,
    pub trickles: Histogram,
    /// The same holds, each with the time at which it was due.
    pub hold_spreads: Vec<(i64, Spread)>,
    /// The same holds, by the second in which they were due.
    pub hold_seconds: BTreeMap<u32, Histogram>,
    /// The answers to orders, by the second in which they were due, and all together.
    pub seconds: BTreeMap<u32, Answers>,
    pub answers: Answers,
    pub replays: Histogram,
    pub photos: PhotoTimes,
    /// From the end of a split until every plant showed what it had held up.
    pub converged_us: Option<i64>,
}

impl Timings {
    /// A refused hold is a miss: it counts as taking at least `miss_us`.
    pub fn join(workload: &Workload, records: &[Record], miss_us: i64) -> Timings {
        let mut timings = Timings::default();
        let (mut sightings, mut syncs) = (BTreeMap::<Part, Vec<_>>::new(), Vec::new());
        let mut refused = BTreeSet::new();
        for record in records {
            match record {
                Record::Seen { plant, part, delay_us } => sightings.entry(*part).or_default().push((*delay_us, *plant)),
                Record::RefusedProbe { part } => drop(refused.insert(*part)),
                Record::Synced(sync) => syncs.push(sync.clone()),
                Record::SyncedAgain { delay_us, .. } => timings.displaced.add(*delay_us),
                Record::Orders { second, answers, .. } => {
                    timings.seconds.entry(*second).or_default().merge(answers);
                    timings.answers.merge(answers);
                }
                Record::Replayed { times, .. } => timings.replays.merge(times),
                _ => {}
            }
        }
        let spreads = BTreeMap::from_iter(sightings.into_iter().map(|(part, seen)| (part, Spread::new(seen))));
        for sync in syncs {
            let Synced { shift, tablet, .. } = sync;
            // A shift that no plant showed has no time; the checks report it.
            let Some(&spread) = spreads.get(&Part::FirstArticle { shift, tablet }) else { continue };
            let catch_up = CatchUp { sync, due_us: workload.reconnect_due_us(shift, tablet), spread };
            let done_us = catch_up.due_us + catch_up.delay_us();
            match workload.shape.doom_us(workload.home(tablet)).filter(|doom_us| done_us > *doom_us) {
                Some(doom_us) => timings.displaced.add(done_us - doom_us.max(catch_up.due_us)),
                None => timings.catch_ups.push(catch_up),
            }
        }
        for (due_us, part) in (0..workload.shape.shifts).flat_map(|shift| workload.probes(shift)) {
            let Some(&spread) = spreads.get(&part) else { continue };
            let delay_us = spread.last_us;
            match part {
                Part::HoldProbe { .. } => {
                    let delay_us = if refused.contains(&part) { delay_us.max(miss_us) } else { delay_us };
                    timings.holds.add(delay_us);
                    timings.hold_spreads.push((due_us, spread));
                    timings.hold_seconds.entry((due_us / 1_000_000) as u32).or_default().add(delay_us);
                }
                Part::FirstArticle { tablet, .. } if tablet >= workload.shape.tablets => timings.trickles.add(delay_us),
                _ => {}
            }
        }
        timings
    }
}
