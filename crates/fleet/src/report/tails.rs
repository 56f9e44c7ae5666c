//! How long each phase took, and who ended the slowest shifts and holds, and why.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::figures::Unit;
use super::plants::{Costs, STOLEN_SHARE_MAX};
use super::text::{quantity, table};
use super::timings::{CatchUp, Spread, Timings};
use crate::records::{Histogram, Usage};
use crate::workload::{Node, Workload};

const PERCENTS: [u64; 4] = [50, 90, 99, 100];
/// A plant's cores are full if they are idle for less than this share of the time.
const IDLE_SHARE_MIN: f64 = 0.15;
/// A plant waits for its disk if so many of its threads do, in the mean.
const DISK_THREADS_MAX: f64 = 0.5;
const LAGGARDS_SHOWN: usize = 6;

#[derive(Serialize)]
pub struct Tails {
    phases: Vec<Phase>,
    /// For the slowest tenth of the shifts and of the holds. The most frequent come first.
    last_for_shifts: Vec<Laggard>,
    last_for_holds: Vec<Laggard>,
}

#[derive(Serialize)]
struct Phase {
    name: &'static str,
    /// The median, 90%, 99% and the last.
    seconds: [f64; 4],
}

/// A plant that was the last for a share of the slowest requests.
#[derive(Debug, Serialize)]
struct Laggard {
    plant: Node,
    phase: &'static str,
    share: f64,
    /// By the plant's own samples, summed over the seconds in which those requests were open.
    cause: String,
}

/// A request, and the plant and the phase that ended it.
struct Ending {
    due_us: i64,
    delay_us: i64,
    plant: u32,
    phase: &'static str,
}

impl Tails {
    pub fn new(workload: &Workload, timings: &Timings, costs: &Costs) -> Tails {
        let of = |time: fn(&CatchUp) -> i64| timings.catch_ups.iter().map(time).collect::<Histogram>();
        let phases = [
            ("a shift is saved", of(|it| it.sync.saved_us)),
            ("it shows at half of the plants", of(|it| it.spread.half_us)),
            ("it shows at 90% of them", of(|it| it.spread.most_us)),
            ("it shows at the last", of(|it| it.spread.last_us)),
            ("the work list is readable", of(|it| it.sync.readable_us)),
            ("the tablet has caught up", of(CatchUp::delay_us)),
            ("a photo is at two sites, or archived", timings.photos.safe.clone()),
            ("an order has its receipt", timings.answers.prompt.clone()),
            ("a release has its receipt", timings.answers.releases.clone()),
            ("a hold shows at half of the plants", timings.hold_spreads.iter().map(|(_, it)| it.half_us).collect()),
            ("it shows at the last", timings.holds.clone()),
        ];
        let phase = |(name, times): (_, Histogram)| {
            let seconds = PERCENTS.map(|percent| times.percentile_s(percent).unwrap_or(0.0));
            (times.count() > 0).then_some(Phase { name, seconds })
        };
        let shifts = timings.catch_ups.iter().map(|it| {
            let (delay_us, home) = (it.delay_us(), workload.home(it.sync.tablet));
            let (plant, phase) = if 2 * it.sync.saved_us > delay_us {
                (home, "saving")
            } else if it.sync.readable_us > it.spread.last_us {
                (home, "work list")
            } else {
                slowest(&it.spread, home)
            };
            Ending { due_us: it.due_us, delay_us, plant, phase }
        });
        let probes = (0..workload.shape.shifts).flat_map(|shift| workload.hold_probes(shift));
        let origins = BTreeMap::from_iter(probes.map(|(plant, order)| (order.due_us, plant)));
        let holds = timings.hold_spreads.iter().map(|(due_us, spread)| {
            let (plant, phase) = slowest(spread, origins[due_us]);
            Ending { due_us: *due_us, delay_us: spread.last_us, plant, phase }
        });
        Tails {
            phases: phases.into_iter().filter_map(phase).collect(),
            last_for_shifts: laggards(shifts.collect(), costs),
            last_for_holds: laggards(holds.collect(), costs),
        }
    }
}

/// If half of the plants were nearly as late as the last, the plant that had the news first was slow to pass it on.
fn slowest(spread: &Spread, origin: u32) -> (u32, &'static str) {
    if 5 * spread.half_us > 4 * spread.last_us { (origin, "passing on") } else { (spread.last_plant, "showing") }
}

fn laggards(mut endings: Vec<Ending>, costs: &Costs) -> Vec<Laggard> {
    endings.sort_by_key(|ending| std::cmp::Reverse(ending.delay_us));
    endings.truncate(endings.len().div_ceil(10));
    let mut groups = BTreeMap::<_, (usize, Usage)>::new();
    for Ending { due_us, delay_us, plant, phase } in &endings {
        let (count, usage) = groups.entry((Node::Plant(*plant), *phase)).or_default();
        *count += 1;
        costs.plants.get(&Node::Plant(*plant)).iter().for_each(|it| usage.add(&it.between(*due_us, due_us + delay_us)));
    }
    let laggard = |((plant, phase), (count, usage))| Laggard {
        plant,
        phase,
        share: count as f64 / endings.len() as f64,
        cause: cause(&usage),
    };
    let mut laggards = Vec::from_iter(groups.into_iter().map(laggard));
    laggards.sort_by(|one, other| other.share.total_cmp(&one.share));
    laggards
}

/// Everything that was short at a plant. If nothing was, the plant waited for other plants, an archive or a link.
fn cause(usage: &Usage) -> String {
    let (cores, disk_threads) = (usage.cores_with_pauses(), usage.mean(usage.all_threads().disk_us));
    let (stolen, idle, down) = (cores.share(cores.stolen_us), cores.share(cores.idle_us), usage.mean(usage.down_us));
    let busiest = usage.threads.iter().max_by_key(|(_, times)| times.cpu_us);
    let busiest = busiest.map(|(name, times)| format!(", and {name} took {:.2}", usage.mean(times.cpu_us)));
    let causes = [
        (usage.wall_us == 0, "it has no samples".to_owned()),
        (down > 0.1, format!("it was down for {:.0}%", down * 100.0)),
        (stolen > STOLEN_SHARE_MAX, format!("{:.0}% of its time was stolen", stolen * 100.0)),
        (usage.wall_us > 0 && idle < IDLE_SHARE_MIN, format!("its cores were full{}", busiest.unwrap_or_default())),
        (disk_threads > DISK_THREADS_MAX, format!("{disk_threads:.1} threads were on disk")),
    ];
    let causes = Vec::from_iter(causes.into_iter().filter(|(holds, _)| *holds).map(|(_, cause)| cause));
    if causes.is_empty() { format!("it waited, with its cores {:.0}% idle", idle * 100.0) } else { causes.join("; ") }
}

impl fmt::Display for Tails {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |phase: &Phase| {
            [phase.name.to_owned()].into_iter().chain(phase.seconds.map(|it| quantity(it, Unit::Seconds))).collect()
        };
        table(f, ["from when it was due until", "median", "90%", "99%", "last"], self.phases.iter().map(row))?;
        for (what, laggards) in [("shifts", &self.last_for_shifts), ("holds", &self.last_for_holds)] {
            if !laggards.is_empty() {
                writeln!(f, "Who ended the slowest tenth of the {what}:")?;
                for Laggard { plant, phase, share, cause } in laggards.iter().take(LAGGARDS_SHOWN) {
                    writeln!(f, "{:>5.0}%  {plant}, {phase}: {cause}", share * 100.0)?;
                }
                writeln!(f)?;
            }
        }
        Ok(())
    }
}
