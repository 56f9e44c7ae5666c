//! What a stamp for a step would mean.

use super::explain;
use super::objections::Objections;
use super::steps::finding_named;
use crate::State;
use twinlaw_history::entry::{Action, Meaning};

impl State {
    /// Only a release can have an `operation`. The error says why the step cannot be stamped.
    pub fn meaning_of(&self, action: &Action, operation: Option<&str>) -> Result<Meaning, String> {
        match (action, operation) {
            // Such a stamp would vouch for no value, and none could make it stale.
            (Action::Release { .. }, Some(operation)) if self.values_of_operation(operation) == 0 => {
                Err(format!("none of its values has the field operation={operation}"))
            }
            (Action::Release { .. }, _) => Ok(Meaning::Release { operation: operation.map(str::to_owned) }),
            (_, Some(_)) => Err("only a release can be stamped for one operation".into()),
            (Action::Dispose { finding, verdict, .. }, _) => match finding_named(&Objections::First, self, finding) {
                Ok(finding) => Ok(Meaning::Dispose { finding, verdict: *verdict }),
                Err(blocked) => Err(format!("{}: {finding:?}", explain(blocked.at(0).reason))),
            },
            (Action::Revise { revision, plan, needs }, _) => {
                Ok(Meaning::Revise { revision: revision.clone(), plan: *plan, needs: needs.clone() })
            }
            _ => Err(format!("a {} takes no stamp: only a release, a dispose and a revise do", action.kind())),
        }
    }
}
