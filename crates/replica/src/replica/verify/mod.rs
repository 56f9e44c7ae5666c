//! Checks everything again from the log, believing neither the index nor the lane cache.
//!
//! The log is read once. Each pack is checked as an importer would, and a lane is checked when its first run comes up,
//! so no list of parts is kept.

mod lanes;
mod packs;

use super::Replica;
use crate::{Code, Error, Result};
use serde::Serialize;
use std::fmt::Display;
use std::ops::Range;
use twinlaw_archive::{Cold, Pins};
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// How many findings of each kind are spelt out. The rest are counted.
const LISTED_MAX: usize = 100;
/// Under a floor, so many lanes are fetched at once.
const FETCHED_LANES: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct VerifyProgress {
    pub stage: &'static str,
    /// Bytes of the log.
    pub done: u64,
    pub total: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Verification {
    pub packs: u64,
    pub runs: u64,
    pub entries: u64,
    pub lanes: u64,
    pub receipts: u64,
    /// Damaged or invalid bytes, missing causes, and disagreements between the index and the log.
    pub fault_count: u64,
    pub faults: Vec<String>,
    /// Receipts that the ordered law would not give.
    pub false_receipt_count: u64,
    pub false_receipts: Vec<String>,
    /// Receipts that rest on a lane that this node does not hold.
    pub unchecked_receipt_count: u64,
    pub unchecked_receipts: Vec<String>,
    /// What the node has lost before. That is no fault of the history which is left.
    pub losses: Vec<String>,
}

fn list(count: &mut u64, listed: &mut Vec<String>, finding: impl Display) {
    *count += 1;
    if listed.len() < LISTED_MAX {
        listed.push(finding.to_string());
    }
}

impl Verification {
    /// Whether nothing is wrong. Unchecked receipts are normal on a work-list node.
    pub fn is_sound(&self) -> bool {
        self.fault_count == 0 && self.false_receipt_count == 0
    }

    pub fn fault(&mut self, finding: impl Display) {
        list(&mut self.fault_count, &mut self.faults, finding);
    }

    /// Reports an error as a fault of the history, unless it is the disk that failed.
    fn unless_fault<T>(&mut self, place: impl Display, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if matches!(error.kind(), Code::Storage | Code::ArchiveStalled) => Err(error),
            result => Ok(result.inspect_err(|error| self.fault(format_args!("{place}: {error}"))).ok()),
        }
    }
}

/// A sum over places, by which the log's runs are compared with the index's without keeping either.
#[derive(Default, PartialEq)]
struct Tally(u64);

impl Tally {
    fn add(&mut self, place: &RunPlace) {
        let hash = std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::default(), place);
        self.0 = self.0.wrapping_add(hash);
    }
}

/// Gets blocks from the archive.
pub type Fetch<'a> = &'a dyn Fn(Cold) -> Result<Pins>;

fn check_log(
    snapshot: &Snapshot,
    range: Range<LogPosition>,
    fetch: Fetch<'_>,
    report: &mut Verification,
    progress: &mut dyn FnMut(LogPosition),
) -> Result<()> {
    let is_whole = range == (snapshot.floor_position()..snapshot.position());
    let (mut packs, mut lanes, mut roots) =
        (packs::Packs::new(snapshot), lanes::Lanes::new(snapshot, fetch), Vec::new());
    for pack in snapshot.packs_between(range) {
        let Some((position, bytes)) = report.unless_fault("the log", pack.map_err(Into::into))? else { break };
        if roots.is_empty() {
            progress(position);
        }
        report.packs += 1;
        let checked = packs.check(position, bytes, report);
        roots.extend(
            report.unless_fault(format_args!("byte {} of the log", position.0), checked)?.into_iter().flatten(),
        );
        if snapshot.floor().is_none() || roots.len() >= FETCHED_LANES {
            lanes.check_all(std::mem::take(&mut roots), report)?;
        }
    }
    lanes.check_all(roots, report)?;
    lanes.check_waiting(report)?;
    for part in &packs.unproven {
        let checked = lanes.check_vouching(part);
        report.unless_fault(format_args!("part {part:?}"), checked)?;
    }
    report.unless_fault("the index", snapshot.check_index().map_err(Into::into))?;
    // After another fault the sums differ anyway.
    if report.fault_count == 0 && is_whole {
        if packs.tally != lanes.tally
            || packs.tips_seen != snapshot.all_tips().map(|(_, tips)| tips.len()).sum::<usize>()
        {
            report.fault("the index and the log do not have the same runs and seals");
        } else if report.entries != snapshot.entries() && snapshot.floor().is_none() {
            report.fault(format!(
                "the index counts {} entries, and the log has {}",
                snapshot.entries(),
                report.entries
            ));
        }
    }
    Ok(())
}

impl Replica {
    /// Checks each hash, signature and cause in the log, that the index agrees with it, and each receipt by the
    /// ordered law. Of the shelf, the journal and the photos' files it checks that they can be read. History that arrives meanwhile is left out.
    ///
    /// Under a floor it checks the log, and reads from the archive only the lanes that the log's receipts rest on.
    pub fn verify(&self, progress: &mut dyn FnMut(VerifyProgress)) -> Result<Verification> {
        let fetch = |cold: Cold| {
            let none = || Error::new(Code::ArchiveStalled, "it rests on history in the archive, and none was given");
            let mut pins = Pins::default();
            self.store.fetch(&cold, self.archive().ok_or_else(none)?, &mut pins)?;
            Ok(pins)
        };
        self.verify_with(&fetch, progress)
    }

    /// The same, with another way to the archive.
    pub fn verify_with(&self, fetch: Fetch<'_>, progress: &mut dyn FnMut(VerifyProgress)) -> Result<Verification> {
        let (mut snapshot, mut report) = (self.store.snapshot(), Verification::default());
        let (start, end) = (snapshot.floor_position(), snapshot.position());
        let mut progress = |done: LogPosition| {
            progress(VerifyProgress { stage: "checking the log", done: done.0 - start.0, total: end.0 - start.0 });
        };
        if let Err(error) = self.disk.check_names() {
            report.fault(error);
            return Ok(report);
        }
        let mut next = start;
        loop {
            let range = next..end;
            let mut note = |at| {
                next = at;
                progress(at);
            };
            let Err(error) = check_log(&snapshot, range, fetch, &mut report, &mut note) else { break };
            self.await_rise();
            let floor = std::mem::replace(&mut snapshot, self.store.snapshot()).floor_position();
            // It goes on above a floor that has risen meanwhile, since a plant cannot stop dropping for as long as this takes.
            if !error.is_below_floor() || snapshot.floor_position() <= floor {
                return Err(error);
            }
            next = next.max(snapshot.floor_position());
        }
        if report.fault_count == 0
            && snapshot.position() == end
            && let Err(error) = self.store.renew_parity(&snapshot)
        {
            tracing::warn!(%error, "the parity of the log is not whole");
        }
        self.catalogue.lock().check();
        for id in self.store.photos().ids() {
            if self.store.photos().get(id)?.is_none() && !self.store.snapshot().is_photo_archived(id) {
                report.fault(format_args!("the file of photo {id} is damaged or gone"));
            }
        }
        for shelved in self.store.shelf().list() {
            report.unless_fault("the shelf", self.store.shelf().check(shelved.id).map_err(Into::into))?;
        }
        report
            .unless_fault("the journal", self.reader().journal().map_or(Ok(()), |journal| journal.check(&self.disk)))?;
        report.losses = self.losses()?.iter().map(super::describe_loss).collect();
        progress(end);
        Ok(report)
    }
}
