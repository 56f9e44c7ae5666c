//! What a part's trail holds, and what has become of each result in it.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};

use jiff::Timestamp;
use serde::Deserialize;

use crate::earlier::Patch;
use crate::extremes::{self, Measured};
use crate::gauges::GAUGES_MAX;

/// A submission or a receipt.
#[derive(Deserialize)]
struct Order {
    order: String,
    at: Option<String>,
    verdict: Option<String>,
    #[serde(default)]
    steps: Vec<Step>,
    #[serde(default)]
    outcomes: Vec<Outcome>,
}

#[derive(Deserialize)]
struct Step {
    kind: String,
    verdict: Option<String>,
    gauge: Option<String>,
    #[serde(default)]
    measurements: Vec<String>,
}

#[derive(Deserialize)]
struct Outcome {
    finding: Option<String>,
}

#[derive(Default)]
pub(crate) struct Trail {
    pub patches: Vec<Patch>,
    submitted: HashMap<String, Vec<Step>>,
    /// Each disposed finding's id, and whether it was ever sent to rework or repair.
    disposed: HashMap<String, bool>,
    /// Where the withdrawals and fixes of each measurement stand in `patches`.
    corrections: HashMap<String, Vec<usize>>,
    /// The time of the last void that names each measurement.
    voided: HashMap<String, Option<i64>>,
    /// For the last void of each gauge, how many patches precede it, and its time.
    voided_gauges: HashMap<String, (usize, Option<i64>)>,
    /// Where the extremes of withdrawn values stand in `patches`. It is worked out after the last line.
    taken_back: OnceCell<HashSet<usize>>,
}

impl Trail {
    /// Takes the next line.
    pub fn see(&mut self, line: &str) {
        if let Some(mut patch) = Patch::parse(line) {
            patch.line = self.patches.len();
            patch.target.iter().for_each(|it| self.corrections.entry(it.clone()).or_default().push(patch.line));
            return self.patches.push(patch);
        }
        let Ok(order) = serde_json::from_str::<Order>(line) else { return };
        let steps = self.submitted.entry(order.order).or_default();
        if steps.is_empty() {
            *steps = order.steps;
        }
        if order.verdict.as_deref() != Some("accepted") {
            return;
        }
        let verdicts = steps.iter().filter(|step| step.kind == "dispose").filter_map(|step| step.verdict.as_deref());
        for (finding, verdict) in order.outcomes.into_iter().filter_map(|outcome| outcome.finding).zip(verdicts) {
            *self.disposed.entry(finding).or_default() |= matches!(verdict, "rework" | "repair");
        }
        let at = order.at.and_then(|at| at.parse().ok()).map(Timestamp::as_millisecond);
        for void in steps.iter().filter(|step| step.kind == "void") {
            self.voided.extend(void.measurements.iter().map(|id| (id.clone(), at)));
            self.voided_gauges.extend(void.gauge.clone().map(|gauge| (gauge, (self.patches.len(), at))));
        }
    }

    pub fn corrections(&self, of: &Patch) -> impl Iterator<Item = &Patch> {
        of.id.as_ref().and_then(|id| self.corrections.get(id)).into_iter().flatten().map(|&at| &self.patches[at])
    }

    /// Whether someone has said of this very value that it is wrong.
    pub fn is_disowned(&self, patch: &Patch) -> bool {
        self.corrections(patch).next().is_some() || patch.id.as_ref().is_some_and(|id| self.voided.contains_key(id))
    }

    /// Whether it may no longer count as it was recorded.
    pub fn is_struck(&self, patch: &Patch) -> bool {
        self.is_disowned(patch) || self.is_voided(patch) || self.is_taken_back(patch)
    }

    /// Whether it is a value of this tablet's that counts as it was recorded.
    pub fn stands(&self, patch: &Patch, writer: &str) -> bool {
        patch.kind() == "measure" && patch.is_by(writer) && !self.is_struck(patch)
    }

    fn is_withdrawn(&self, patch: &Patch) -> bool {
        self.corrections(patch).any(|it| it.gist()[1].is_none())
    }

    /// Whether it is an extreme or a companion whose row's value was withdrawn.
    fn is_taken_back(&self, patch: &Patch) -> bool {
        if self.corrections.is_empty() {
            return false;
        }
        let extremes = self.taken_back.get_or_init(|| {
            extremes::taken_back(self.patches.iter().filter(|it| it.kind() == "measure").map(|it| Measured {
                index: it.line,
                writer: it.writer.as_deref(),
                height: it.height,
                characteristic: it.characteristic().unwrap_or_default(),
                sample: it.sample(),
                taking: [it.gauge(), it.at.as_deref()],
                is_withdrawn: self.is_withdrawn(it),
            }))
        });
        if !patch.is_a_companion() {
            return extremes.contains(&patch.line);
        }
        let stem = patch.sample().and_then(|it| it.rsplit_once('/')).map(|it| it.0);
        let is_of_its_row = |it: &&Patch| {
            it.kind() == "measure"
                && (&it.source, it.instant, it.characteristic())
                    == (&patch.source, patch.instant, patch.characteristic())
        };
        let above = self.patches[patch.line..].iter().filter(|it| it.writer == patch.writer).take(GAUGES_MAX);
        let value = above.take_while(is_of_its_row).find(|it| it.sample() == stem);
        value.is_some_and(|value| self.is_withdrawn(value) || extremes.contains(&value.line))
    }

    fn is_voided(&self, patch: &Patch) -> bool {
        let void = patch.gauge().and_then(|gauge| self.voided_gauges.get(gauge));
        patch.id.as_ref().is_some_and(|id| self.voided.contains_key(id))
            || void.is_some_and(|&(place, at)| patch.line < place || patch.instant < at)
    }

    /// Whether a value of a file is not dated after the last void of its gauge.
    pub fn would_be_void(&self, own: &Patch) -> bool {
        own.gauge().and_then(|gauge| self.voided_gauges.get(gauge)).is_some_and(|&(_, at)| own.instant < at)
    }

    /// The voided measurements whose samples have no other.
    pub fn unreplaced(&self) -> Vec<&Patch> {
        let (mut voided, mut others, mut has_a_void_gauge) = (Vec::new(), Vec::new(), false);
        for value in self.patches.iter().filter(|it| it.kind() == "measure") {
            has_a_void_gauge |= self.is_voided(value);
            if !value.is_a_companion() {
                let list = if std::mem::take(&mut has_a_void_gauge) { &mut voided } else { &mut others };
                list.extend((!self.is_withdrawn(value) && !self.is_taken_back(value)).then_some(value));
            }
        }
        let measured = HashSet::<_>::from_iter(others.iter().map(|it| (it.characteristic(), it.sample())));
        voided.retain(|it| !measured.contains(&(it.characteristic(), it.sample())));
        voided
    }

    /// Whether `own` may be the struck `held`, with its sample, its digits or its time written in another way.
    ///
    /// Of some results in a machine's file, the first release kept only the verdict.
    pub fn may_revive(&self, own: &Patch, held: &Patch, is_of_a_machine: bool) -> bool {
        // An extreme goes by the withdrawal of its row's value.
        let row = if self.is_taken_back(held) { &self.patches[..held.line] } else { &[] };
        let row = row.iter().rev().filter(|it| it.writer == held.writer).take_while(|it| it.source == held.source);
        let fixes = row.chain([held]).flat_map(|it| self.corrections(it)).map(|it| it.instant);
        let void = held.id.as_ref().and_then(|id| self.voided.get(id)).copied();
        // A row that names a gauge meets that gauge's voids by itself.
        let of_gauge = held.gauge().filter(|_| own.gauge().is_none()).and_then(|it| self.voided_gauges.get(it));
        let mut strikes = fixes.chain(void).chain(of_gauge.map(|&(_, at)| at));
        strikes.any(|at| !own.is_clearly_after(at, held))
            && (is_of_a_machine && held.is_the_verdict_of(own)
                || self.corrections(held).chain([held]).any(|it| own.is_rounded_from(it) || it.is_rounded_from(own)))
    }

    /// Whether it, or a fix of it, has had a disposition.
    pub fn is_disposed(&self, patch: &Patch) -> bool {
        self.corrections(patch).chain([patch]).any(|it| it.id.as_ref().is_some_and(|id| self.disposed.contains_key(id)))
    }

    /// The id of each finding that was ever sent to rework or repair, with its flag or measurement.
    pub fn reworks(&self) -> impl Iterator<Item = (&str, &Patch)> {
        self.patches.iter().filter_map(|finding| {
            let id = finding.id.as_deref().filter(|&id| self.disposed.get(id) == Some(&true))?;
            let target =
                finding.target.as_ref().and_then(|id| self.patches.iter().find(|it| it.id.as_ref() == Some(id)));
            Some((id, target.unwrap_or(finding)))
        })
    }
}
