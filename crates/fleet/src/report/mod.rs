//! Merging the hosts' records into a verdict and a table of figures.

mod ageing;
mod breakdown;
mod check;
mod destruction;
mod faults;
mod figures;
mod photos;
mod plants;
mod plot;
mod tails;
pub mod targets;
#[cfg(test)]
mod tests;
mod text;
mod timings;
mod unanswered;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use self::ageing::Tenths;
use self::breakdown::Breakdown;
use self::check::pick;
pub use self::faults::Faults;
pub use self::figures::Unit;
use self::figures::{Figure, Measured};
use self::photos::PhotoTimes;
use self::plants::Costs;
use self::tails::Tails;
pub use self::text::quantity;
use self::timings::Timings;
use self::unanswered::Unanswered;
use crate::days::Rough;
use crate::plan::Plan;
use crate::records::{Answers, Record};
use crate::workload::{Shape, Workload};

/// Timers alone make an order up to 2 ms late.
const GENERATOR_LATE_S: f64 = 0.02;

/// How a report is given.
#[derive(clap::Args, Clone, Debug, Default)]
#[command(next_help_heading = "Report")]
pub struct Output {
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Draw catch-up and receipt times through the run into this SVG file
    #[arg(long, value_name = "FILE")]
    pub plot: Option<std::path::PathBuf>,
}

#[derive(Serialize)]
pub struct Report {
    shape: Shape,
    /// The cores of each host.
    hosts: BTreeMap<String, usize>,
    figures: Vec<Figure>,
    /// Every answer was right, and `unsound` is empty.
    pub sound: bool,
    /// The keys of the figures that are too long for sound service.
    unsound: Vec<String>,
    #[serde(flatten)]
    breakdown: Breakdown,
    #[serde(flatten)]
    tails: Tails,
    #[serde(flatten)]
    costs: Costs,
    tenths: Tenths,
    /// For each kind of order, how many were accepted and how many rejected.
    orders: BTreeMap<String, [u64; 2]>,
    history_hash: Option<String>,
    /// One part in so many was read back.
    checked_one_in: u32,
    /// What the checks covered, and whatever else bears on the figures.
    notes: Vec<String>,
    pub wrong: Vec<String>,
    #[serde(skip)]
    timings: Timings,
}

impl Report {
    pub fn new(plan: &Plan, records: &[Record], faults: &Faults) -> Report {
        let (workload, faults) = (Workload::new(plan.shape.clone()), &faults.with(&plan.rig));
        let unanswered = Unanswered::new(plan, &workload, records);
        let with_unanswered = [records, &unanswered.records].concat();
        let (mut timed, converged_us) = faults.sift(&workload, &with_unanswered);
        let nearest = faults.nearest_site.as_ref().map(|site| destruction::take_later_receipts(plan, site, &mut timed));
        let nearest_sites_receipts = nearest.unwrap_or_default();
        let (join, photos) = (
            |timed: &[Record]| Timings::join(&workload, timed, plan.patience_us()),
            PhotoTimes::new(plan, &workload, records),
        );
        let timings = Timings { converged_us, nearest_sites_receipts, photos, ..join(&timed) };
        let costs = Costs::new(&workload, &with_unanswered);
        let mut left_out = costs.robbed();
        left_out.extend(plan.rough().iter().flat_map(Rough::struck_plants));
        // Those of a lost plant too, which are not timed.
        let mut answers = Answers::default();
        for record in records {
            if let Record::Orders { answers: more, .. } = record {
                answers.merge(more);
            }
        }
        let tenths = Tenths::new(&plan.shape, &timings, records);
        let measured = Measured {
            timings: &timings,
            left_out: left_out.len(),
            others: &join(&faults::without(&left_out, &workload, &timed)),
            costs: &costs,
            answered_orders: answers.count(),
            unanswered_orders: unanswered.orders,
            records,
        };
        let mut figures = figures::figures(plan, faults, &measured);
        figures.extend(figures::of_ageing(&tenths, records));
        let (unsound, wrong) = (figures::unsound(&plan.shape, &figures), check::check(plan, &workload, records));
        Report {
            shape: plan.shape.clone(),
            hosts: pick(records, |record| match record {
                Record::Started { host, cores, .. } => Some((host.clone(), *cores)),
                _ => None,
            }),
            figures,
            sound: unsound.is_empty() && wrong.is_empty(),
            unsound,
            tenths,
            breakdown: Breakdown::new(&timings),
            tails: Tails::new(&workload, &timings, &costs),
            costs,
            orders: answers.kinds,
            history_hash: check::common_hash(plan, records),
            checked_one_in: plan.checked_one_in(),
            notes: unanswered.note().into_iter().chain(notes(plan, faults, &left_out, &timings, records)).collect(),
            wrong,
            timings,
        }
    }

    pub fn value(&self, key: &str) -> Option<f64> {
        self.figures.iter().find(|figure| figure.key == key).map(|figure| figure.value)
    }

    /// Prints and draws the report. A wrong answer is an error; a missed target is not.
    pub fn give(&self, output: &Output) -> Result<()> {
        if output.json {
            println!("{}", serde_json::to_string(self)?);
        } else {
            print!("{self}");
        }
        if let Some(path) = &output.plot {
            self.draw(path)?;
        }
        ensure!(self.wrong.is_empty(), "the run failed {} checks", self.wrong.len());
        Ok(())
    }

    fn draw(&self, path: &Path) -> Result<()> {
        std::fs::write(path, plot::svg(&self.timings, &self.tenths.0))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn notes(plan: &Plan, faults: &Faults, left_out: &BTreeSet<u32>, timings: &Timings, records: &[Record]) -> Vec<String> {
    let plants = plan.shape.plants;
    let thorough = plan.shape.survivors().filter(|&plant| plan.slices(plant).len() == plants as usize).count();
    let mut notes = vec![if thorough == plan.shape.survivors().count() {
        "Each plant's trails and readings were checked on every part that the run wrote to.".to_owned()
    } else if thorough == 0 {
        format!("Trails and readings of every part were checked at two plants, each of which took 2/{plants} of them.")
    } else {
        format!("Trails and readings were checked on every part at {thorough} plants, and on 2/{plants} at each other.")
    }];
    if let odds @ 2.. = plan.checked_one_in() {
        notes = vec![format!("Trails and readings of one part in {odds} were checked, each at two plants or more.")];
    }
    notes.push(match plan.tablet_sample_parts() {
        None => "Each tablet's readings were compared with its plant's on its whole work list.".to_owned(),
        Some(parts) => format!("Each tablet's readings were compared with its plant's on up to {parts} parts."),
    });
    let finished = records.iter().filter(|record| matches!(record, Record::Finished { .. })).count();
    if finished < plan.hosts.len() {
        notes = vec![format!("Only {finished} of {} hosts finished reading back.", plan.hosts.len())];
    }
    notes.extend(
        faults.lost_plant.map(|plant| format!("Times leave out plant {plant} and its holds, but not its tablets.")),
    );
    notes
        .extend(plan.rig.notes().into_iter().chain(plan.archives.note()).chain(plan.rough().as_ref().map(Rough::note)));
    if !left_out.is_empty() {
        let plants = Vec::from_iter(left_out.iter().map(u32::to_string)).join(", ");
        notes.push(format!(
            "The times \"without those\" leave out plants {plants}, with their holds and their tablets."
        ));
    }
    if photos::are_untimed(records) {
        notes.push("Photos were not timed, since the plants' program cannot say which it holds.".into());
    }
    notes.extend(plan.shape.destroy_s.map(|second| {
        let count = plan.shape.doomed_plants.len();
        format!("A site of {count} plants was destroyed at {second} s. From then on, its tablets are timed apart.")
    }));
    if timings.answers.sent_late.percentile_s(99) > Some(GENERATOR_LATE_S) {
        notes.push("The generator itself ran late, so its machine was short of cores.".into());
    }
    let retried = timings.catch_ups.iter().filter(|catch_up| catch_up.sync.retries > 0).count();
    if retried > 0 {
        notes.push(format!("{retried} reconnects took more than one try."));
    }
    notes.extend(pick::<_, Vec<_>>(records, |record| match record {
        Record::Started { host, late_us: late_us @ 1.., .. } => {
            Some(format!("{host} started {:.1} s late, which counts in its delays.", *late_us as f64 / 1e6))
        }
        _ => None,
    }));
    notes
}
