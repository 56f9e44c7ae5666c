//! Tablets' shifts as a function of their number, so that what a plant reads can be checked with nothing kept.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::io::Write;
use std::sync::atomic::{AtomicU32, Ordering};
use twinlaw_fleet::Api;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::inspection::{Inspector, Measurement};
use twinlaw_fleet::workload::{EPOCH_MS, Node, Part, Workload};
use twinlaw_history::entry::{Entry, Patch, Time};
use twinlaw_history::{Header, Identity, Item, Pack, Role, Run, RunBuilder, seal_suffix};

pub const SHIFT_PATCHES: u32 = 50_000;

/// Which of a shift's parts are read back.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Checked {
    FirstAndLast,
    All,
}

pub struct Shifts<'a> {
    pub workload: &'a Workload,
    pub count: u32,
    /// On each part. No two shifts share a part.
    pub patches: u32,
    /// Each part has one earlier measurement, by another tablet, which the shift builds on.
    pub has_earlier: bool,
}

impl Shifts<'_> {
    pub fn earlier_entries(&self) -> u64 {
        u64::from(self.has_earlier) * u64::from(self.count) * u64::from(SHIFT_PATCHES / self.patches)
    }

    /// In the order of their names, as in any pack.
    fn parts(&self, shift: u32) -> Vec<Part> {
        let parts = SHIFT_PATCHES / self.patches;
        let mut parts: Vec<_> = (shift * parts..(shift + 1) * parts).map(Part::Serial).collect();
        parts.sort_by_key(|part| part.family());
        parts
    }

    fn inspector(&self, shift: u32, is_earlier: bool) -> Inspector {
        let rng = self.workload.stream("imported shift", &[shift, is_earlier.into()]);
        Inspector::new(rng, shift, EPOCH_MS, self.workload.shape.failure_rate)
    }

    fn measure(&self, inspector: &mut Inspector, part: Part, patches: u32) -> Vec<Measurement<'_>> {
        (0..patches).map(|index| inspector.measure(self.workload.drawing(part), index)).collect()
    }

    fn runs(&self, shift: u32, tablet: &Identity, is_earlier: bool, parents: &[Run]) -> Result<Vec<Run>> {
        let mut inspector = self.inspector(shift, is_earlier);
        let run = |(index, part): (usize, Part)| {
            let parents = parents.get(index).map(Run::last).into_iter().collect();
            let header = Header { part: part.to_string(), nonce: [1; 8], parents, seen: Vec::new() };
            let mut run = RunBuilder::new(tablet.id(), &header);
            for taken in self.measure(&mut inspector, part, if is_earlier { 1 } else { self.patches }) {
                let at = Time::saturating_from_unix_ms(taken.at_ms);
                run.push(&Entry::Patch(Patch { by: Some(&inspector.name), ..Patch::new(at, taken.body()) }));
            }
            Ok(run.finish()?)
        };
        self.parts(shift).into_iter().enumerate().map(run).collect()
    }

    /// One shift's packs, or those of the history that it builds on.
    pub fn packs(&self, shift: u32, is_earlier: bool) -> Result<Vec<Pack>> {
        let keys = Keys::new(self.workload);
        let mut writer = keys.enrol(&format!("retired-{shift:04}"), Role::Tablet)?;
        let mut runs = if self.has_earlier { self.runs(shift, &writer, true, &[])? } else { Vec::new() };
        if !is_earlier {
            writer = keys.node(Node::Tablet(shift))?;
            runs = self.runs(shift, &writer, false, &runs)?;
        }
        Ok(seal_suffix(&writer, None, runs.into_iter().map(Item::Run).collect::<Vec<_>>(), false)?)
    }

    /// Calls `work` with each shift's number, on all cores.
    pub fn each(&self, work: impl Fn(u32) -> Result<()> + Sync) -> Result<()> {
        let (next, threads) = (AtomicU32::new(0), std::thread::available_parallelism()?.get());
        let numbers = || std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let share = || numbers().take_while(|shift| *shift < self.count).try_for_each(&work);
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(share)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
        })
    }

    /// Writes a line for each measurement: shift, part, characteristic, value, gauge, inspector and time.
    pub fn write_csv(&self, mut out: impl Write) -> Result<()> {
        for shift in 0..self.count {
            let mut inspector = self.inspector(shift, false);
            for part in self.parts(shift) {
                for taken in self.measure(&mut inspector, part, self.patches) {
                    let Measurement { characteristic, value, gauge, at_ms } = taken;
                    writeln!(out, "{shift},{part},{},{value},{gauge},{},{at_ms}", characteristic.name, inspector.name)?;
                }
            }
        }
        Ok(out.flush()?)
    }

    /// Reads some of a shift's parts, and compares each value with what was measured.
    pub async fn check(&self, plant: &Api, shift: u32, checked: Checked) -> Result<()> {
        let (mut inspector, parts) = (self.inspector(shift, false), self.parts(shift));
        for (index, &part) in parts.iter().enumerate() {
            let measured = self.measure(&mut inspector, part, self.patches);
            if checked == Checked::FirstAndLast && index > 0 && index + 1 < parts.len() {
                continue;
            }
            let reading: Value = plant.parse(&plant.reading(part, "").await?.context("a part is missing")?)?;
            ensure!(reading["entries"] == self.patches + u32::from(self.has_earlier), "{part} reads {reading}");
            for Measurement { characteristic, value, .. } in measured {
                let read = &reading["measurements"][&characteristic.name]["value"];
                ensure!(*read == value.to_string(), "{part} reads {read} for {}, not {value}", characteristic.name);
            }
        }
        Ok(())
    }
}
