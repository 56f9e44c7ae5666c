//! Where the time went, window by window.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::timings::{CatchUp, Timings};
use crate::records::{Answers, Histogram};

const WINDOW_S: u32 = 10;
/// The text has this many of the first windows and of the worst other ones.
const ROWS_SHOWN: usize = 6;

#[derive(Serialize)]
pub struct Breakdown {
    whole_run: Window,
    /// By the second at which each begins.
    windows: BTreeMap<u32, Window>,
}

/// What fell due in a stretch of the run. Each time is a median and a p99, in seconds.
#[derive(Serialize)]
struct Window {
    tablets: usize,
    catch_up: Option<[f64; 2]>,
    saved: Option<[f64; 2]>,
    /// These two run side by side, and count from the moment that the shift was saved.
    then_spread: Option<[f64; 2]>,
    then_worklist: Option<[f64; 2]>,
    receipt: Option<[f64; 2]>,
    hold: Option<[f64; 2]>,
    refused: u64,
}

impl Window {
    fn new(timings: &Timings, seconds: std::ops::Range<u32>) -> Window {
        let within = |catch_up: &&CatchUp| seconds.contains(&((catch_up.due_us / 1_000_000) as u32));
        let catch_ups: Vec<&CatchUp> = timings.catch_ups.iter().filter(within).collect();
        let pair = |times: &Histogram| Some([times.percentile_s(50)?, times.percentile_s(99)?]);
        let of = |time: fn(&CatchUp) -> i64| pair(&catch_ups.iter().copied().map(time).collect());
        let (mut answers, mut holds) = (Answers::default(), Histogram::default());
        timings.seconds.range(seconds.clone()).for_each(|(_, more)| answers.merge(more));
        timings.hold_seconds.range(seconds.clone()).for_each(|(_, more)| holds.merge(more));
        Window {
            tablets: catch_ups.len(),
            catch_up: of(CatchUp::delay_us),
            saved: of(|c| c.sync.saved_us),
            then_spread: of(|c| c.spread.last_us - c.sync.saved_us),
            then_worklist: of(|c| c.sync.readable_us - c.sync.saved_us),
            receipt: pair(&answers.prompt),
            hold: pair(&holds),
            refused: answers.refused,
        }
    }

    fn cells(&self) -> [String; 6] {
        let cell = |[median, p99]: [f64; 2]| format!("{:.0}/{:.0}", median * 1e3, p99 * 1e3);
        [self.catch_up, self.saved, self.then_spread, self.then_worklist, self.receipt, self.hold]
            .map(|times| times.map(cell).unwrap_or_default())
    }

    fn longest_ms(&self) -> u64 {
        (self.catch_up.or(self.hold).map_or(0.0, |[_, p99]| p99) * 1e3) as u64
    }
}

impl Breakdown {
    pub fn new(timings: &Timings) -> Breakdown {
        let reconnects = timings.catch_ups.iter().map(|catch_up| (catch_up.due_us / 1_000_000) as u32);
        let last_s = reconnects.chain(timings.seconds.keys().copied()).max().unwrap_or(0);
        let window = |from_s| (from_s, Window::new(timings, from_s..from_s + WINDOW_S));
        Breakdown {
            whole_run: Window::new(timings, 0..u32::MAX),
            windows: (0..=last_s).step_by(WINDOW_S as usize).map(window).collect(),
        }
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = ["catch-up", "saved", "then spread", "then list", "receipt", "hold"];
        row(f, "median/p99, ms", heads.map(String::from))?;
        row(f, "whole run", self.whole_run.cells())?;
        let mut shown: Vec<_> = self.windows.iter().filter(|_| self.windows.len() > 1).collect();
        if shown.len() > 2 * ROWS_SHOWN {
            shown[ROWS_SHOWN..].sort_by_key(|(_, window)| std::cmp::Reverse(window.longest_ms()));
            shown.truncate(2 * ROWS_SHOWN);
            shown.sort_by_key(|(from_s, _)| **from_s);
        }
        shown.into_iter().try_for_each(|(from_s, window)| row(f, &format!("from {from_s} s"), window.cells()))
    }
}

pub fn row<const N: usize>(f: &mut fmt::Formatter<'_>, name: &str, cells: [String; N]) -> fmt::Result {
    writeln!(f, "{name:<18}{}", cells.map(|cell| format!("{cell:>14}")).concat().trim_end())
}
