//! What a call is told of the values that it has saved.

use super::Recorded;
use std::collections::BTreeMap;
use twinlaw_history::EntryId;
use twinlaw_laws::{Concern, Draft, State, Verdict, Warning};

/// The most different warnings that one answer lists.
const WARNINGS_MAX: usize = 100;

#[derive(Default)]
pub(super) struct Report {
    verdicts: Vec<Option<Verdict>>,
    concerns: Vec<Concern>,
    /// Each with the first line that gave it.
    warnings: BTreeMap<Warning, usize>,
}

impl Report {
    pub fn new(patches: usize) -> Report {
        Report { verdicts: vec![None; patches], ..Report::default() }
    }

    /// Notes one part's patches, each with its index in the call, which has saved `ids`. `state` has them all.
    pub fn add<'a>(
        &mut self,
        (part, state): (&str, &State),
        recalls: &State,
        ids: &[EntryId],
        patches: impl Iterator<Item = (&'a (usize, &'a Draft), Option<Warning>)>,
    ) {
        let state = state.once_voided(part, recalls);
        let mut verdicts = state.verdicts();
        for (&(index, draft), warning) in patches {
            let verdict = verdicts.of(&ids[index], warning.as_ref());
            self.verdicts[index] = verdict;
            self.concerns.extend(verdict.and_then(|it| draft.concern(&state, index as u32, it, warning.as_ref())));
            if let Some(warning) = warning {
                self.warnings.entry(warning).or_insert(draft.line);
            }
        }
    }

    pub fn passes(&self, index: usize) -> bool {
        self.verdicts[index] == Some(Verdict::Pass)
    }

    pub fn finish(self, ids: Vec<EntryId>, repeated: bool) -> Recorded {
        let Report { verdicts, mut concerns, warnings } = self;
        concerns.sort_unstable_by_key(|concern| concern.index);
        Recorded { ids, verdicts, concerns, warnings: listed(warnings), repeated }
    }
}

fn listed(warnings: BTreeMap<Warning, usize>) -> Vec<String> {
    let mut warnings = Vec::from_iter(warnings);
    // Values that fail come first, so that other warnings do not push them off the list.
    warnings.sort_by_key(|(warning, line)| (!matches!(warning, Warning::Fails { .. }), *line));
    let rest = warnings.len().saturating_sub(WARNINGS_MAX);
    let first = warnings.iter().take(WARNINGS_MAX).map(|(warning, line)| format!("line {line}: {warning}"));
    first.chain((rest > 0).then(|| format!("and {rest} more warnings"))).collect()
}
