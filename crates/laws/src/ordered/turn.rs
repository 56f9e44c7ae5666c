//! The order in which stored receipts are cheapest to check.
//!
//! Receipts are checked lane by lane. But the release of an assembly reads its components' patches, and a state with
//! patches can only be taken forwards. A part that has been in many assemblies would be folded again for each of them.

use crate::state::order_of;
use twinlaw_history::entry::{Action, Time};
use twinlaw_history::{Height, Run};

/// A lane that is lower than this has been in few assemblies.
const LONG_HEIGHT: Height = Height(64);

/// Orders one plant's receipts as it wrote them, unless its clock was set back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(Time, Height);

/// Receipts that have a turn are best checked after the others, in ascending order. No verdict depends on that.
pub fn turn_of(run: &Run) -> Option<Turn> {
    let highest = run.summary().named.iter().map(|(_, basis)| basis.next_height()).max();
    let highest = highest.filter(|height| *height >= LONG_HEIGHT)?;
    let (submission, receipt) = order_of(run)?;
    let is_release = submission.steps.iter().any(|step| matches!(step.action, Action::Release { .. }));
    is_release.then_some(Turn(receipt.at, highest))
}
