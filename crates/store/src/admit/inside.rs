//! Looking for causes in the middle of runs, where only a run's bytes can show them.

use crate::snapshot::{inside, spans};
use crate::suffix::RunFacts;
use crate::{Result, RunPlace, Snapshot, Verified};
use foldhash::HashMap;
use std::collections::BTreeMap;
use twinlaw_history::Position;

/// The runs of a suffix that are in memory at once.
const LOADED_RUNS: usize = 1_024;

/// The entries of one lane that are looked for in the middle of runs. That is done for all at once, so that each run is
/// loaded once.
#[derive(Default)]
pub(super) struct Search<'a> {
    /// They ascend.
    pub entries: Vec<Position>,
    /// The runs of the suffix that have each, with whether they are orders'.
    in_suffix: Option<HashMap<Position, Vec<(&'a RunFacts, bool)>>>,
    /// Those that a held run has, with whether it is an order's.
    in_log: Option<BTreeMap<Position, (RunPlace, bool)>>,
}

impl<'a> Search<'a> {
    pub fn in_suffix(
        &mut self,
        suffix: &'a Verified,
        part: &str,
        sought: Position,
    ) -> Result<Vec<(&'a RunFacts, bool)>> {
        if self.in_suffix.is_none() {
            let (lane, mut found) = (suffix.facts().lane(part), HashMap::<_, Vec<_>>::default());
            let mut spanning = Vec::from_iter(lane.iter().filter(|run| spans(&run.row, &self.entries)));
            spanning.sort_unstable_by_key(|run| run.place());
            for some in spanning.chunks(LOADED_RUNS) {
                for (run, facts) in suffix.load(some.to_vec())?.iter().zip(some) {
                    for entry in inside(run, &self.entries) {
                        // Of one member's runs, the first serves all that any does.
                        let (runs, packs) = (found.entry(entry).or_default(), &suffix.facts().packs);
                        if runs.last().is_none_or(|(last, _): &(&RunFacts, _)| {
                            packs[last.pack()].member != packs[facts.pack()].member
                        }) {
                            runs.push((*facts, run.summary().key.is_some()));
                        }
                    }
                }
            }
            self.in_suffix = Some(found);
        }
        Ok(self.in_suffix.as_ref().and_then(|found| found.get(&sought)).cloned().unwrap_or_default())
    }

    pub fn in_log(&mut self, held: &Snapshot, part: &str, sought: Position) -> Result<Option<bool>> {
        if self.in_log.is_none() {
            self.in_log = Some(held.find_inside(part, &self.entries)?);
        }
        Ok(self.in_log.as_ref().and_then(|found| Some(found.get(&sought)?.1)))
    }
}
