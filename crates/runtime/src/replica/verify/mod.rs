//! Checks everything again from the log, believing neither the index nor the lane cache.
//!
//! The log is read once. Each pack is checked as an importer would, and a lane is checked when its first run comes up,
//! so no list of parts is kept.

mod lanes;
mod packs;

use super::Replica;
use crate::{Code, Result};
use serde::Serialize;
use std::fmt::Display;
use twinlaw_store::{LogPosition, RunPlace};

/// How many findings of each kind are spelt out. The rest are counted.
const LISTED_MAX: usize = 100;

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

    pub(crate) fn fault(&mut self, finding: impl Display) {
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

impl Replica {
    /// Checks each hash, signature and cause in the log, that the index agrees with it, and each receipt by the
    /// ordered law. Of the shelf and the journal it checks that they can be read. History that arrives meanwhile is left out.
    pub fn verify(&self, progress: &mut dyn FnMut(VerifyProgress)) -> Result<Verification> {
        let snapshot = self.store.snapshot();
        let mut report = Verification::default();
        let (mut packs, mut lanes) = (packs::Packs::new(&snapshot), lanes::Lanes::new(&snapshot));
        let mut progress = |done: LogPosition| {
            progress(VerifyProgress { stage: "checking the log", done: done.0, total: snapshot.log_bytes() });
        };
        if let Err(error) = self.disk.check_names() {
            report.fault(error);
            return Ok(report);
        }
        for pack in snapshot.scan() {
            let Some((position, bytes)) = report.unless_fault("the log", pack.map_err(Into::into))? else { break };
            progress(position);
            report.packs += 1;
            let roots = packs.check(position, bytes, &mut report);
            let roots = report.unless_fault(format_args!("byte {} of the log", position.0), roots)?;
            for (part, place) in roots.into_iter().flatten() {
                let checked = lanes.check(&part, place, &mut report);
                report.unless_fault(format_args!("part {part:?}"), checked)?;
            }
        }
        lanes.check_waiting(&mut report)?;
        for part in &packs.unproven {
            let checked = lanes.check_vouching(part);
            report.unless_fault(format_args!("part {part:?}"), checked)?;
        }
        report.unless_fault("the index", snapshot.check_index().map_err(Into::into))?;
        // After another fault the sums differ anyway.
        if report.fault_count == 0 {
            if packs.tally != lanes.tally
                || packs.tips_seen != snapshot.all_tips().map(|(_, tips)| tips.len()).sum::<usize>()
            {
                report.fault("the index and the log do not have the same runs and seals");
            } else if report.entries != snapshot.entries() {
                report.fault(format!(
                    "the index counts {} entries, and the log has {}",
                    snapshot.entries(),
                    report.entries
                ));
            }
        }
        if report.fault_count == 0
            && let Err(error) = self.store.renew_parity(&snapshot)
        {
            tracing::warn!(%error, "the parity of the log is not whole");
        }
        for shelved in self.store.shelf().list() {
            report.unless_fault("the shelf", self.store.shelf().check(shelved.id).map_err(Into::into))?;
        }
        report
            .unless_fault("the journal", self.reader().journal().map_or(Ok(()), |journal| journal.check(&self.disk)))?;
        report.losses = self.losses()?.iter().map(super::describe_loss).collect();
        progress(snapshot.position());
        Ok(report)
    }
}
