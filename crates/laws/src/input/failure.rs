//! Tells the person who records a value that it fails, and why, while the part is still on the bench.

use crate::State;
use crate::state::{breaks, has_other_unit};
use std::fmt::Write;
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Decimal, Measure};

/// The measurement and what it breaks, if it fails by itself or by a plan. Its run has `saw`, and it follows the
/// ends of the releases in `ended`.
pub(super) fn describe(measure: &Measure<'_>, state: &State, [saw, ended]: [&[EffectId]; 2]) -> Option<String> {
    let (decisions, unit) = (&state.decisions, measure.unit.map(str::as_bytes));
    let revisions = decisions.revisions_that_can_fail(saw, ended);
    let lines = revisions.filter_map(|revision| revision.plan.get(measure.characteristic));
    let mut lines = lines.filter(|line| breaks(state.laws(), line, measure.value, unit)).peekable();
    if lines.peek().is_none() && !state.trial_of(measure).fails {
        return None;
    }
    let beyond = |whose: &str, lower: Option<Decimal>, upper: Option<Decimal>| {
        let value = measure.value?;
        let below = lower.filter(|_| value.is_outside((lower, None))).map(|limit| ("below", "lower", limit));
        let above = upper.filter(|_| value.is_outside((None, upper))).map(|limit| ("above", "upper", limit));
        below.or(above).map(|(way, side, limit)| format!("{value} is {way} {whose} {side} limit of {limit}"))
    };
    let by_a_plan = || {
        lines.find_map(|line| match (measure.unit, &line.unit) {
            (Some(own), Some(wanted)) if has_other_unit(state.laws(), line, Some(own.as_bytes())) => {
                Some(format!("it is in {own:?}, and the plan asks for {wanted:?}"))
            }
            _ => beyond("the plan's", line.lower, line.upper),
        })
    };
    let cause = beyond("its own", measure.lower, measure.upper).or_else(by_a_plan);
    let mut text = format!("{:?}", measure.characteristic);
    if let Some(sample) = measure.sample {
        let _ = write!(text, ", sample {sample:?},");
    }
    let _ = write!(text, " fails: {}", cause.as_deref().unwrap_or("its verdict is fail"));
    let mut judging = decisions.revisions_that_judge(saw).filter_map(|it| it.plan.get(measure.characteristic));
    if !state.trial_of(measure).fails && !judging.any(|line| breaks(state.laws(), line, measure.value, unit)) {
        text.push_str(
            ". That is the plan that the part was released under, and the value is not known to have been taken after the \
             new one was ordered. If it was, dispose of its finding as no-defect",
        );
    }
    Some(text)
}
