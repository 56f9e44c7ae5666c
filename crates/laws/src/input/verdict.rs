//! What a value comes to once it is recorded, for a program. A [`Warning`] says the same in words.

use super::warning::fixed;
use super::{Draft, Warning};
use crate::State;
use crate::state::{Examiner, Subject, Trial, breaks};
use serde::{Deserialize, Serialize};
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Action, Body, Decimal, Time};

/// The first that applies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Fail,
    /// It does not count: one of its gauges is voided or recalled, it was withdrawn, or it corrects a value that does not count.
    Void,
    /// It states another text for a field than the plan demands.
    Mismatched,
    /// It is not known to follow a rework that waits for it.
    Early,
    Pass,
    /// Nothing judges it, though something must.
    Unjudged,
    /// Its line has no limits, and is not required.
    Reference,
}

impl Verdict {
    fn of(trial: Trial, state: &State) -> Verdict {
        match trial {
            Trial { fails: true, .. } => Verdict::Fail,
            _ if trial.is_judged() => Verdict::Pass,
            _ if trial.is_unjudged(state.laws()) => Verdict::Unjudged,
            _ => Verdict::Reference,
        }
    }
}

/// A value that fails, or is void, mismatched or early.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Concern {
    /// Its place among the patches that were saved, from 0.
    pub index: u32,
    pub verdict: Verdict,
    pub part: String,
    /// None for a correction of a value that is not held.
    pub characteristic: Option<String>,
    pub sample: Option<String>,
    pub value: Option<String>,
    /// The limits that it breaks, or else the plan's, or else its own.
    pub lower: Option<String>,
    pub upper: Option<String>,
    pub detail: String,
}

/// Gives verdicts from a state into which their patches have been folded, so they cannot differ from its reading.
pub struct Verdicts<'a>(&'a State, Examiner<'a>);

impl State {
    /// The state of `part` once a plant has voided in it what `recalls` cover.
    pub fn once_voided(&self, part: &str, recalls: &State) -> State {
        let owed = recalls.steps_owed(part, self).into_iter();
        let voids = owed.filter(|(lane, step)| *lane == part && matches!(step, Action::Void { .. }));
        self.clone().once_paid(part, voids.map(|(_, void)| void).collect(), Time::default())
    }

    pub fn verdicts(&self) -> Verdicts<'_> {
        Verdicts(self, self.examiner())
    }
}

impl Verdicts<'_> {
    /// None unless it is a measurement or a fix. Only its `warning` tells that a value is early, since no reading does.
    pub fn of(&mut self, id: &EntryId, warning: Option<&Warning>) -> Option<Verdict> {
        let Verdicts(state, examiner) = self;
        let (evidence, subject) = (examiner.evidence, examiner.evidence.subject(id)?);
        let fails = match subject {
            Subject::Flag(_) => return None,
            Subject::Fix(index) => {
                let fix = &evidence.fixes[index as usize];
                (fix.value.is_some() || fix.verdict.is_some()).then(|| examiner.is_finding(subject))?
            }
            Subject::Measurement(_) => examiner.is_finding(subject),
        };
        let Some(row) = evidence.measurement(subject).map(|row| evidence.standing(state.laws(), row)) else {
            return Some(if fails { Verdict::Fail } else { Verdict::Unjudged });
        };
        let stated = evidence.statements.get(row.fields);
        let trial = match subject {
            Subject::Fix(index) => {
                let fix = &evidence.fixes[index as usize];
                examiner.examine(row, fix.value.or(evidence.corrected(state.laws(), row).0), fix.verdict, row.view)
            }
            _ => examiner.examine(row, row.value, row.verdict, row.view),
        };
        Some(match Verdict::of(trial, state) {
            _ if fails || trial.fails => Verdict::Fail,
            _ if !examiner.counts(row) => Verdict::Void,
            _ if state.decisions.mismatch(evidence.name(row.characteristic), stated).is_some() => Verdict::Mismatched,
            _ if matches!(warning, Some(Warning::BeforeRework { .. })) => Verdict::Early,
            verdict => verdict,
        })
    }
}

impl Draft {
    /// None unless its `verdict` gives the inspector a reason to act.
    pub fn concern(&self, state: &State, index: u32, verdict: Verdict, warning: Option<&Warning>) -> Option<Concern> {
        let fault = match verdict {
            Verdict::Fail => "fails a plan that it was measured under",
            Verdict::Void => "does not count",
            Verdict::Mismatched | Verdict::Early => "does not satisfy the plan",
            Verdict::Pass | Verdict::Unjudged | Verdict::Reference => return None,
        };
        let measure = match self.decoded().body {
            Body::Measure(measure) => Some(measure),
            Body::Correct(fix) => fixed(&fix, state),
            _ => None,
        };
        let limits = measure.map(|measure| {
            let (own, unit) = ((measure.lower, measure.upper), measure.unit.map(str::as_bytes));
            let revisions = state.decisions.revisions_that_can_fail(&[], &[]);
            let lines = revisions.filter_map(|revision| revision.plan.get(measure.characteristic));
            let planned = lines.map(|line| (breaks(state.laws(), line, measure.value, unit), (line.lower, line.upper)));
            let breaks_own = measure.value.is_some_and(|value| value.is_outside(own));
            planned.filter(|_| !breaks_own).min_by_key(|(is_broken, _)| !is_broken).map_or(own, |(_, limits)| limits)
        });
        let ((lower, upper), text) = (limits.unwrap_or_default(), |it: Option<Decimal>| it.map(|it| it.to_string()));
        let what = if matches!(self.decoded().body, Body::Correct(_)) { "corrected value" } else { "value" };
        let unwarned = || format!("part {:?}: the {what} {fault}", self.part);
        let explains = |warning: &&Warning| match warning {
            Warning::Fails { .. } => verdict == Verdict::Fail,
            Warning::VoidedGauge { .. } | Warning::WithdrawnTarget { .. } => verdict == Verdict::Void,
            _ => matches!(verdict, Verdict::Mismatched | Verdict::Early),
        };
        Some(Concern {
            index,
            verdict,
            part: self.part.clone(),
            characteristic: measure.map(|it| it.characteristic.to_owned()),
            sample: measure.and_then(|it| it.sample).map(str::to_owned),
            value: text(measure.and_then(|it| it.value)),
            lower: text(lower),
            upper: text(upper),
            detail: warning.filter(explains).map_or_else(unwarned, Warning::to_string),
        })
    }
}
