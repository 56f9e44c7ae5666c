//! An order that takes long to judge is judged by its trial alone, since holds and imports would wait for a tick that did so.
//!
//! The trial makes the order's runs too. A tick takes them if nothing that they rest on has changed since. Otherwise the order is
//! tried again.

use super::{Bench, Judged};
use crate::WaitingOrder;
use crate::plant::budget::needs_warming;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Hash, Run, SealNumber};
use twinlaw_laws::Answer;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{Appended, LogPosition};

/// About a third of a second of judging.
const TICK_READS_MAX: usize = 1 << 18;
/// What it costs to open a lane.
const READS_PER_LANE: usize = 8;
/// A step that walks through no assemblies reads no more.
const PLAIN_STEP_READS: usize = 4;
const TRIALS_MAX: u32 = 3;

pub(in crate::plant) struct Trial {
    /// Every lane that it opened.
    lanes: BTreeSet<String>,
    position: LogPosition,
    appended: Appended,
    setting: Setting,
    /// Where its input's unsettled ranges start.
    unsettled: Vec<LogPosition>,
    /// The order costs no more than its size, and only a release is safe to refuse. So a tick may judge it after all.
    is_plain: bool,
    /// None once a tick has taken it.
    outcome: Mutex<Option<Result<Judged>>>,
}

impl Trial {
    pub fn lanes(&self) -> impl Iterator<Item = &str> {
        self.lanes.iter().map(String::as_str)
    }
}

/// What a judgement rests on, apart from its lanes' runs in the log.
#[derive(PartialEq)]
struct Setting {
    floor: LogPosition,
    root: Option<SealNumber>,
    revoked: usize,
    /// The deferred suffixes that write to those lanes, each with whether it is stuck.
    deferred: BTreeSet<(Hash, bool)>,
}

pub(in crate::plant) struct Written {
    answer: Answer,
    own_runs: Vec<Arc<Run>>,
    /// With the voids, holds and joins that go with them.
    all_runs: Vec<Arc<Run>>,
}

impl Bench<'_> {
    fn setting(&self, lanes: &BTreeSet<String>) -> Setting {
        let (snapshot, deferred) = (&self.moment.snapshot, &self.input.deferred);
        let suffixes = lanes.iter().flat_map(|part| deferred.touching(part));
        Setting {
            floor: snapshot.floor_position(),
            root: self.moment.replica.root_seal(),
            revoked: snapshot.revoked().count(),
            deferred: suffixes.map(|suffix| (suffix.id(), deferred.is_stuck(&suffix))).collect(),
        }
    }

    /// For a bench that has judged this order alone. None if a tick is to do so again.
    pub fn end_trial(&mut self, waiting: &WaitingOrder, judged: Result<Judged>) -> Option<Trial> {
        if self.reads + self.lanes.len() * READS_PER_LANE <= TICK_READS_MAX {
            return None;
        }
        let is_plain = !waiting.releases() && self.reads <= waiting.order.steps().len() * PLAIN_STEP_READS;
        let outcome = judged.and_then(|judged| {
            let Judged::Now(judgement) = judged else { return Ok(judged) };
            let (answer, own_runs) = (judgement.answer.clone(), self.write(&waiting.order, judgement)?);
            self.settle_provisional();
            Ok(Judged::Already(Written { answer, own_runs, all_runs: std::mem::take(&mut self.runs) }))
        });
        // A run that ends a release names the seal before its tick, which only that tick knows.
        if let Ok(Judged::Already(written)) = &outcome
            && written.all_runs.iter().any(|run| !run.header().seen.is_empty())
        {
            return None;
        }
        let lanes = self.lanes.keys().cloned().collect();
        Some(Trial {
            position: self.moment.snapshot.position(),
            appended: self.moment.snapshot.appended(),
            setting: self.setting(&lanes),
            lanes,
            unsettled: self.input.unsettled.iter().map(|range| range.start).collect(),
            is_plain: is_plain || waiting.is_hold(),
            outcome: Mutex::new(Some(outcome)),
        })
    }

    /// As [`Bench::judge_after_recalls`], for an order with a trial.
    pub fn judge_by(&mut self, trial: &Trial, waiting: &WaitingOrder) -> Result<Judged> {
        let outcome = trial.outcome.lock().take();
        let outcome = if self.is_as_at(trial)? { outcome.and_then(|it| self.renumbered(trial, it)) } else { None };
        match outcome {
            Some(outcome) => outcome,
            None if trial.is_plain => self.judge_after_recalls(waiting),
            None if waiting.lost_trials + 1 < TRIALS_MAX => Err(needs_warming()),
            None => {
                let detail = format!(
                    "this order reads {} parts, and some changed each time that it was being judged: send it again under its \
                     key, or split it into several orders",
                    trial.lanes.len()
                );
                Err(Error::new(Code::Deferred, detail))
            }
        }
    }

    fn is_as_at(&self, trial: &Trial) -> Result<bool> {
        if trial.appended.is_undone() || self.setting(&trial.lanes) != trial.setting {
            return Ok(false);
        }
        let logged = self.moment.snapshot.parts_between(trial.position..self.moment.snapshot.position())?;
        let mut changed = logged.iter().map(String::as_str).chain(self.runs.iter().map(|run| run.part()));
        Ok(!changed.any(|part| trial.lanes.contains(part)))
    }

    /// With this tick's numbers for the ranges that it waits for. None if one of those has settled.
    fn renumbered(&self, trial: &Trial, mut outcome: Result<Judged>) -> Option<Result<Judged>> {
        if let Ok(Judged::Waits { unsettled, .. }) = &mut outcome {
            for index in unsettled {
                *index = self.input.unsettled.iter().position(|range| range.start == trial.unsettled[*index])?;
            }
        }
        Some(outcome)
    }

    /// Adds a trial's runs to the tick, and gives the order's answer and its own runs.
    pub fn write_tried(&mut self, Written { answer, own_runs, all_runs }: Written) -> (Answer, Vec<Arc<Run>>) {
        self.closed.extend(all_runs.iter().map(|run| run.part().to_owned()));
        self.runs.extend(all_runs);
        (answer, own_runs)
    }
}
