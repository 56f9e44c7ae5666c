//! How far the exchange on one link has come.

use super::{Gate, Sync};
use crate::message::ChainTip;
use crate::{Deferral, Problem};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(crate) struct Opening {
    pub sync: Option<Sync>,
    /// Until this plant is ready, on a link with a tablet.
    pub gate: Option<Gate>,
    pub comparing: bool,
    /// How many of the peer's tips are in [`Owed`](super::Owed).
    pub owed: usize,
    pub(super) handed: usize,
    /// This node's hand-overs that have no outcome yet.
    pub unanswered: BTreeSet<ChainTip>,
    /// The work list has been fetched on this link.
    pub followed: bool,
    pub refetches: u32,
    /// The peer should have the witness of what it handed over before the exchange ends.
    pub awaits_witness: bool,
    /// New entries that came over this link.
    pub entries: u64,
    /// The first thing that kept history from the peer out of this node.
    pub problem: Option<Problem>,
    asked_photos: bool,
    pub level_sent: bool,
    pub caught_up: bool,
    is_timed: bool,
    peer_level: Option<(u64, Option<Problem>)>,
    /// How often the peer has said so, less how often it has taken that back. The two can overtake each other.
    standing_levels: i64,
}

impl Opening {
    /// As [`Opening::is_peer_level`], and nothing has gone wrong here or been taken back there.
    pub fn is_still_level(&self) -> bool {
        self.is_peer_level() && self.standing_levels > 0 && self.problem.is_none()
    }

    /// Both ends have said how it went.
    pub fn is_over(&self) -> bool {
        self.level_sent && self.peer_level.is_some()
    }

    /// The peer has found more to deal with, and will say again when it is level.
    pub fn forget_peer_level(&mut self) {
        self.standing_levels -= 1;
    }

    /// The peer has admitted all that this node held when the link opened.
    pub fn is_peer_level(&self) -> bool {
        matches!(self.peer_level, Some((_, None)))
    }

    /// The peer has said that it is level, with the entries that were new to it.
    pub fn on_peer_level(&mut self, entries: u64, problem: Option<Problem>) {
        (self.peer_level, self.standing_levels) = (Some((entries, problem)), self.standing_levels + 1);
    }

    /// True only the first time.
    pub fn ask_for_photos(&mut self) -> bool {
        !std::mem::replace(&mut self.asked_photos, true)
    }

    /// True once, when both ends are level.
    pub fn take_level(&mut self) -> bool {
        self.level_sent && self.is_still_level() && !std::mem::replace(&mut self.is_timed, true)
    }

    /// Once the peer is level, the call that waits for this exchange, with the entries that were new to the peer.
    pub fn end_sync(&mut self, peer: &str) -> Option<(Sync, Result<u64, Problem>)> {
        let (sent, theirs) = self.peer_level.as_ref().filter(|_| self.standing_levels > 0)?;
        let sync = self.sync.take()?;
        let problem = match (self.problem.take(), theirs) {
            (_, Some(Problem::Refused(reason))) => Some(Problem::Refused(format!("by {peer}: {reason}"))),
            (None, Some(Problem::Deferred(Deferral { reason, .. }) | Problem::Unreachable(reason))) => {
                Some(Problem::deferred(format!("by {peer}: {reason}")))
            }
            (ours, _) => ours,
        };
        Some((sync, problem.map_or(Ok(*sent), Err)))
    }
}
