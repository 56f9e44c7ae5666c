//! When a tablet seals its patches: before it greets a peer, and every so often while a link streams.
//!
//! A seal costs every plant some hundred bytes for good, so values that are known to pass wait a little to share one.

use crate::{Node, Tuning};
use twinlaw_history::Role;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    /// A link waits for the patches that were saved before it opened.
    Owed,
    /// No link waits for the seal that is under way.
    Sealing,
    SealingOwed,
    /// A link opened after the seal that is under way began, which may have missed its patches.
    SealingTooEarly,
}

#[derive(Debug, Default)]
pub(crate) struct Sealer {
    state: State,
    sealed_ms: Option<u64>,
    /// When the last seal began, no link waited for it, and all its values were known to pass.
    began_with_passes: bool,
}

impl Sealer {
    /// Whether hellos must wait for a seal.
    pub fn is_owed(&self) -> bool {
        !matches!(self.state, State::Idle | State::Sealing)
    }

    /// Whether the last seal is sure to have only values that are known to pass. More may have been recorded as it began.
    pub fn has_only_passes(&self, node: &Node) -> bool {
        self.began_with_passes && !node.host().is_seal_pressing()
    }

    /// Seals without waiting, for an exchange that is about to begin.
    pub fn hurry(&mut self, node: &Node) {
        if node.host().needs_seal() {
            self.state =
                if matches!(self.state, State::Idle | State::Owed) { State::Owed } else { State::SealingTooEarly };
        }
    }

    /// If true, the caller seals, and then calls [`Sealer::on_sealed`].
    pub fn begin_if_due(&mut self, node: &Node) -> bool {
        let Tuning { seal_gap_ms, passing_gap_ms, .. } = *node.tuning();
        let gap_ms = || if node.host().is_seal_pressing() { seal_gap_ms } else { passing_gap_ms };
        let has_rested = || self.sealed_ms.is_none_or(|ms| node.now_ms() >= ms + gap_ms());
        let is_streaming = || node.links().values().any(|link| link.spoke && !link.once) && node.host().needs_seal();
        self.state = match self.state {
            _ if node.role() != Role::Tablet => return false,
            State::Owed => State::SealingOwed,
            State::Idle if has_rested() && is_streaming() => State::Sealing,
            _ => return false,
        };
        self.sealed_ms = Some(node.now_ms());
        self.began_with_passes = self.state == State::Sealing && !node.host().is_seal_pressing();
        true
    }

    pub fn on_sealed(&mut self, node: &mut Node, has_worked: bool) {
        let is_owed = self.state == State::SealingTooEarly && has_worked && node.host().needs_seal();
        self.state = if is_owed { State::Owed } else { State::Idle };
        self.began_with_passes = false;
        node.stir_silent_links();
    }
}
