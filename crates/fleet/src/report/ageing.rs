//! Whether a long run slows down or grows.

use std::fmt;

use serde::Serialize;

use super::figures::Unit;
use super::text::quantity;
use super::timings::{CatchUp, Timings};
use crate::records::{Growth, Histogram, Record};
use crate::workload::Shape;

/// A tenth of a run's shift changes. Each size is the greatest at any plant.
#[derive(Serialize)]
pub struct Tenth {
    pub catch_up_p99: Option<f64>,
    pub receipt_p99: Option<f64>,
    pub history_bytes: u64,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    eras: u64,
    /// A plant's mean processor time for a shift change with the gap before it, in seconds.
    cpu: Option<f64>,
}

/// It is empty for a run of under ten shift changes.
#[derive(Serialize)]
pub struct Tenths(pub Vec<Tenth>);

impl Tenths {
    pub fn new(shape: &Shape, timings: &Timings, records: &[Record]) -> Tenths {
        let tenth = |number: u32| {
            let is_in = |shift: u32| u64::from(shift) * 10 / u64::from(shape.shifts) == u64::from(number);
            let catch_ups = timings.catch_ups.iter().filter(|it| is_in(it.sync.shift)).map(CatchUp::delay_us);
            let mut receipts = Histogram::default();
            let seconds =
                timings.seconds.iter().filter(|(second, _)| is_in(**second / (shape.duration_s + shape.gap_s)));
            seconds.for_each(|(_, answers)| receipts.merge(&answers.prompt));
            let grown = Vec::from_iter(records.iter().filter_map(|record| match record {
                Record::Grown(growth) if is_in(growth.shift) => Some(growth),
                _ => None,
            }));
            let most = |of: fn(&Growth) -> u64| grown.iter().map(|it| of(it)).max().unwrap_or(0);
            let cpu_us: u64 = grown.iter().map(|it| it.cpu_us).sum();
            Tenth {
                catch_up_p99: Histogram::from_iter(catch_ups).percentile_s(99),
                receipt_p99: receipts.percentile_s(99),
                history_bytes: most(|it| it.history_bytes),
                disk_bytes: most(|it| it.disk_bytes),
                memory_bytes: most(|it| it.memory_bytes),
                eras: most(|it| it.eras),
                cpu: (cpu_us > 0).then(|| cpu_us as f64 / 1e6 / grown.len() as f64),
            }
        };
        Tenths((0..10).filter(|_| shape.is_long()).map(tenth).collect())
    }

    /// The last tenth over the second. The first is left out, since caches fill in it.
    pub fn ratio(&self, of: fn(&Tenth) -> Option<f64>) -> Option<f64> {
        Some(of(self.0.last()?)? / of(&self.0[1])?)
    }
}

impl fmt::Display for Tenths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let heads = ["catch-up, p99", "receipt, p99", "processor", "history", "disk", "memory", "eras"];
        super::breakdown::row(f, "tenth", heads.map(String::from))?;
        for (number, it) in (1..).zip(&self.0) {
            let time = |seconds: Option<f64>| seconds.map(|it| quantity(it, Unit::Seconds)).unwrap_or_default();
            let [history, disk, memory] =
                [it.history_bytes, it.disk_bytes, it.memory_bytes].map(|bytes| quantity(bytes as f64, Unit::Bytes));
            let cells =
                [time(it.catch_up_p99), time(it.receipt_p99), time(it.cpu), history, disk, memory, it.eras.to_string()];
            super::breakdown::row(f, &format!("{number}"), cells)?;
        }
        writeln!(f)
    }
}
