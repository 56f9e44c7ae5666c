//! A fleet's capacity: the greatest multiple of both rates at which service stays sound.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::commands::{Folders, on_this_machine};
use crate::host::Interrupted;
use crate::plan::Plan;
use crate::report::targets::{CAPACITY, OVERLOADED_HOLD, Target};
use crate::report::{Report, Unit, quantity};
use crate::scratch::Scratch;
use crate::workload::Shape;

/// The search ends once a sound and an unsound factor are this close.
const RATIO_MAX: f64 = 1.2;
const FACTOR_MIN: f64 = 0.125;
/// A shorter run ends before a queue that grows without bound has shown.
const DURATION_MIN_S: f64 = 5.0;
const COLUMNS: [(&str, &str, Unit); 5] = [
    ("catch_up_p99", "catch-up", Unit::Seconds),
    ("receipt_p99", "receipt", Unit::Seconds),
    ("hold_p99", "hold", Unit::Seconds),
    ("refused_share", "refused", Unit::Share),
    ("goodput", "goodput", Unit::PerSecond),
];

/// The greatest factor that was sound, and the least that was not.
#[derive(Default, Serialize)]
struct Bounds {
    capacity: Option<f64>,
    unsound_at: Option<f64>,
}

impl Bounds {
    /// Doubles or halves until both are known, and then bisects.
    fn next(&self, factor_max: f64) -> Option<f64> {
        match (self.capacity, self.unsound_at) {
            (None, None) => Some(1.0),
            (Some(sound), None) => (sound < factor_max).then_some(factor_max.min(sound * 2.0)),
            (None, Some(unsound)) => (unsound > FACTOR_MIN).then_some(unsound / 2.0),
            (Some(sound), Some(unsound)) => (unsound > sound * RATIO_MAX).then_some((sound + unsound) / 2.0),
        }
    }

    fn note(&mut self, factor: f64, is_sound: bool) {
        *if is_sound { &mut self.capacity } else { &mut self.unsound_at } = Some(factor);
    }
}

#[derive(Serialize)]
struct Run {
    factor: f64,
    report: Option<Report>,
    /// What ended the run early, or its first wrong answer.
    failure: Option<String>,
}

#[derive(Default, Serialize)]
struct Search {
    #[serde(flatten)]
    bounds: Bounds,
    /// At twice the capacity, in seconds.
    overloaded_hold_p99: Option<f64>,
    runs: Vec<Run>,
}

/// Every run starts from a copy of one prepared folder, and has every answer checked.
pub fn find(plan: &Plan, binary: &Path, prepared: Option<PathBuf>, json: bool) -> Result<()> {
    let factor_max = f64::from(plan.shape.duration_s) / DURATION_MIN_S;
    ensure!(factor_max >= 1.0, "--find-capacity needs a --duration-s of at least {DURATION_MIN_S}");
    let scratch = Scratch::new()?;
    let prepared = prepared.unwrap_or_else(|| scratch.path().join("prepared"));
    let mut search = Search::default();
    while let Some(factor) = search.bounds.next(factor_max) {
        let run = play(plan, binary, &prepared, factor)?;
        search.bounds.note(factor, run.report.as_ref().is_some_and(|report| report.sound));
        search.runs.push(run);
    }
    let is_bounded = search.bounds.unsound_at.is_some();
    if let Some(twice) = search.bounds.capacity.map(|factor| 2.0 * factor).filter(|f| is_bounded && *f <= factor_max) {
        if search.runs.iter().all(|run| run.factor != twice) {
            search.runs.push(play(plan, binary, &prepared, twice)?);
        }
        let run = search.runs.iter().find(|run| run.factor == twice);
        search.overloaded_hold_p99 = run.and_then(|run| run.report.as_ref()?.value("hold_p99"));
    }
    search.runs.sort_by(|one, other| one.factor.total_cmp(&other.factor));
    if json {
        println!("{}", serde_json::to_string(&search)?);
    } else {
        search.print();
    }
    let failed = search.runs.iter().filter(|run| run.failure.is_some()).count();
    ensure!(failed == 0, "{failed} of the runs failed");
    Ok(())
}

fn play(plan: &Plan, binary: &Path, prepared: &Path, factor: f64) -> Result<Run> {
    eprintln!("at {factor} times both rates:");
    let plan = Plan { shape: Shape { rate_factor: Some(factor), ..plan.shape.clone() }.scaled()?, ..plan.clone() };
    let folders = Folders { prepared: Some(prepared.into()), ..Folders::default() };
    // On a thread of its own, since a run pins its thread to the cores that the plants leave.
    let play = || on_this_machine(plan, binary, folders, async |_, report| Ok(report));
    match std::thread::scope(|scope| scope.spawn(play).join()).expect("the run does not panic") {
        Ok(report) => Ok(Run { factor, failure: report.wrong.first().cloned(), report: Some(report) }),
        // The first run has the plan's own rates, so its failure is no matter of capacity.
        Err(error) if error.is::<Interrupted>() || factor == 1.0 => Err(error),
        Err(error) => Ok(Run { factor, report: None, failure: Some(format!("{error:#}")) }),
    }
}

impl Search {
    fn print(&self) {
        println!("\nfactor{}   (times are p99s)", COLUMNS.map(|(_, head, _)| format!("{head:>12}")).concat());
        for Run { factor, report, failure } in &self.runs {
            let cell = |(key, _, unit)| report.as_ref().and_then(|it| it.value(key)).map(|value| quantity(value, unit));
            let cells = COLUMNS.map(|column| format!("{:>12}", cell(column).unwrap_or_default())).concat();
            let verdict = if report.as_ref().is_some_and(|report| report.sound) { "sound" } else { "not sound" };
            println!("{factor:<6.2}{cells}   {}", failure.as_deref().unwrap_or(verdict));
        }
        let aims = |Target { must, goal, .. }, unit: &str| {
            format!("must reach {}{unit}, goal {}{unit}", must.unwrap_or_default(), goal.unwrap_or_default())
        };
        match self.bounds {
            Bounds { capacity: None, .. } => println!("\nService was not sound at any factor down to {FACTOR_MIN}."),
            Bounds { capacity: Some(factor), unsound_at: None } => {
                println!("\nCapacity is at least {factor:.2}. A longer --duration-s lets the search go higher.");
            }
            Bounds { capacity: Some(factor), .. } => {
                println!("\nCapacity is {factor:.2} (the reference fleet {}).", aims(CAPACITY, ""));
            }
        }
        if let Some(hold_s) = self.overloaded_hold_p99 {
            let (hold, aims) = (quantity(hold_s, Unit::Seconds), aims(OVERLOADED_HOLD, " s"));
            println!("At twice that, the p99 of holds is {hold} ({aims}).");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(truth: f64) -> (Bounds, usize) {
        let (mut bounds, mut runs) = (Bounds::default(), 0);
        while let Some(factor) = bounds.next(12.0) {
            bounds.note(factor, factor <= truth);
            runs += 1;
        }
        (bounds, runs)
    }

    #[test]
    fn the_search_ends_just_below_the_truth_or_says_that_it_found_no_bound() {
        for truth in [0.2, 0.99, 1.0, 2.9, 6.0, 11.0] {
            let (bounds, runs) = search(truth);
            assert!((truth / RATIO_MAX..=truth).contains(&bounds.capacity.unwrap()) && runs <= 8, "{truth}: {runs}");
        }
        assert!(matches!(search(50.0).0, Bounds { capacity: Some(12.0), unsound_at: None }));
        assert!(search(0.01).0.capacity.is_none());
    }
}
