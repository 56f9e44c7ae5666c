//! Which of the runs that are still spreading an order really waits for.
//!
//! A busy lane may have runs from hundreds of spreading shifts, and one failure among them is enough to change a
//! verdict. Hurrying all of them would hurry none.

use std::collections::BTreeSet;
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Blocker, Outcome};
use twinlaw_laws::Judgement;

/// What the judgement on all that the plant holds rests on.
#[derive(Default)]
pub(super) struct Grounds {
    /// Any one of these entries most likely decides it.
    pub entries: BTreeSet<EntryId>,
    /// Components, or other names that stand in the way.
    pub names: BTreeSet<String>,
}

impl Grounds {
    pub fn of(judgement: &Judgement) -> Grounds {
        let mut grounds = Grounds::default();
        for blocker in judgement.answer.rejection.iter().flat_map(|rejection| &rejection.blocked_by) {
            match blocker {
                Blocker::Id(id) => grounds.entries.insert(EntryId(*id)),
                Blocker::Name(name) => grounds.names.insert(name.clone()),
            };
        }
        for outcome in judgement.writes.iter().flat_map(|write| &write.receipt.outcomes) {
            if let Outcome::Disposed { finding, .. } = outcome {
                grounds.entries.insert(*finding);
            }
        }
        grounds
    }
}
