//! Keeps an old value from answering a rework.
//!
//! A value with no date answers each rework that its tablet has seen. So one from an old file would close
//! a rework that nobody has measured. The tablet itself judges a value that has a date.

use std::collections::HashMap;

use serde::Deserialize;

use crate::earlier::Patch;

/// A value that would answer a rework, if that is still open, and that may have been measured before it.
#[derive(Debug, PartialEq, Eq)]
pub struct Stale {
    pub part: String,
    /// The id of the finding that was sent to rework or repair.
    pub finding: String,
    /// Its line in [`Patches::json_lines`](crate::Patches), from 1.
    pub line: usize,
    /// The part has this result already.
    pub is_repeat: bool,
    patch: Patch,
}

impl Stale {
    /// Whether the plan in its part's reading fails it, so that it answers nothing.
    pub fn fails(&self, reading: &serde_json::Value) -> bool {
        self.patch.fails_the_plan(reading)
    }
}

/// A submission or a receipt in a trail.
#[derive(Deserialize)]
struct Order {
    order: String,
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
}

#[derive(Deserialize)]
struct Outcome {
    finding: Option<String>,
}

/// The reworks and repairs in one part's trail.
#[derive(Default)]
pub(crate) struct Reworks {
    /// The verdicts of each order's dispositions.
    verdicts: HashMap<String, Vec<String>>,
    /// Each disposed finding's id, and whether it was ever sent to rework or repair.
    disposed: HashMap<String, bool>,
}

impl Reworks {
    /// Takes the next line of the trail that is no patch.
    pub fn see(&mut self, line: &str) {
        let Ok(order) = serde_json::from_str::<Order>(line) else { return };
        let disposals = order.steps.into_iter().filter(|step| step.kind == "dispose");
        let verdicts = self.verdicts.entry(order.order).or_default();
        if verdicts.is_empty() {
            verdicts.extend(disposals.filter_map(|step| step.verdict));
        }
        let findings = order.outcomes.into_iter().filter_map(|outcome| outcome.finding);
        for (finding, verdict) in findings.zip(&*verdicts).filter(|_| order.verdict.as_deref() == Some("accepted")) {
            *self.disposed.entry(finding).or_default() |= matches!(&**verdict, "rework" | "repair");
        }
    }

    pub fn is_disposed(&self, patch: &Patch) -> bool {
        patch.id.as_ref().is_some_and(|id| self.disposed.contains_key(id))
    }

    /// Those of `own` that would answer a rework in `held`, and have no date.
    pub fn stale(&self, own: &[Patch], held: &[Patch]) -> Vec<Stale> {
        let mut stale = Vec::new();
        for finding in held {
            let Some((id, true)) = finding.id.as_ref().and_then(|id| self.disposed.get_key_value(id)) else {
                continue;
            };
            let target = finding.target.as_ref().and_then(|id| held.iter().find(|it| it.id.as_ref() == Some(id)));
            let finding = target.unwrap_or(finding);
            stale.extend(own.iter().filter(|it| it.would_answer(finding) && it.instant().is_none()).map(|patch| {
                let is_repeat = held.iter().any(|it| patch.repeats(it));
                Stale {
                    part: patch.part.clone(),
                    finding: id.clone(),
                    line: patch.line,
                    is_repeat,
                    patch: patch.clone(),
                }
            }));
        }
        stale
    }
}
