//! What a value comes to as it is recorded, for a program. A [`Warning`] says the same in words.

use super::warning::fixed;
use super::{Draft, Warning};
use crate::State;
use crate::state::{Trial, breaks};
use serde::{Deserialize, Serialize};
use twinlaw_history::entry::{Body, Correction, Decimal};

/// The first that applies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Fail,
    /// It does not count: its gauge is voided or recalled, or it corrects a value that does not count.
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

fn of_a_fix(fix: &Correction<'_>, state: &State) -> Verdict {
    let evidence = &*state.evidence;
    let Some((index, measure)) = evidence.row_of(&fix.target).zip(fixed(fix, state)) else { return Verdict::Unjudged };
    let (row, mut examiner) = (evidence.standing(state.laws(), evidence.row(index)), state.examiner());
    // A corrected value is also held to the plans that its target saw.
    match Verdict::of(examiner.examine(row, measure.value, measure.verdict, row.view), state) {
        _ if !examiner.counts(row) => Verdict::Void,
        Verdict::Fail => Verdict::Fail,
        _ if state.decisions.mismatch(measure.characteristic, evidence.statements.get(row.fields)).is_some() => {
            Verdict::Mismatched
        }
        verdict => verdict,
    }
}

impl Draft {
    /// None unless it is a measurement or a fix. `warning` is from [`Draft::check`] or [`Draft::check_saved`].
    pub fn verdict(&self, state: &State, warning: Option<&Warning>) -> Option<Verdict> {
        Some(match (warning, self.decoded().body) {
            (Some(Warning::Fails { .. }), _) => Verdict::Fail,
            (Some(Warning::VoidedGauge { .. }), _) => Verdict::Void,
            (Some(Warning::Mismatched { .. }), _) => Verdict::Mismatched,
            (Some(Warning::BeforeRework { .. }), _) => Verdict::Early,
            (_, Body::Measure(measure)) => Verdict::of(state.trial_of(&measure), state),
            (_, Body::Correct(fix)) if !fix.is_withdrawal() => of_a_fix(&fix, state),
            _ => return None,
        })
    }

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
        let of_a_fix = || format!("part {:?}: the corrected value {fault}", self.part);
        Some(Concern {
            index,
            verdict,
            part: self.part.clone(),
            characteristic: measure.map(|it| it.characteristic.to_owned()),
            sample: measure.and_then(|it| it.sample).map(str::to_owned),
            value: text(measure.and_then(|it| it.value)),
            lower: text(lower),
            upper: text(upper),
            detail: warning.map_or_else(of_a_fix, Warning::to_string),
        })
    }
}
