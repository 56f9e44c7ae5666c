//! What a peer is told of a tip that it hands over, and what it is offered from the shelf.

use crate::message::{ChainTip, Outcome};
use crate::{Exchange, LinkId, Problem};
use std::collections::BTreeSet;
use twinlaw_history::{Role, Tip, WriterId};

/// The tablets that are remembered not to have the packs of one gap. One that is forgotten is asked again.
const UNFILLED_MAX: usize = 32;

impl Exchange {
    /// The ends of a plant's ticks that are on the shelf here, and go on from the log with no gap.
    pub(crate) fn kept_for(&self, plant: WriterId) -> Vec<ChainTip> {
        let mut kept: Vec<_> = self.gapless(plant, true).tips().collect();
        // The runs of one that was adopted come with the rest of the history.
        kept.retain(|tip| !self.held.room.is_adopted(plant, *tip));
        let followed: BTreeSet<_> = kept.iter().filter_map(|tip| self.held.shelf.previous(plant, *tip)).collect();
        kept.iter().filter(|tip| !followed.contains(tip)).map(|tip| (plant, *tip)).collect()
    }

    /// How a tip stands here, unless it has yet to be fetched.
    pub(crate) fn outcome_of(&self, writer: WriterId, tip: Tip) -> Option<Outcome> {
        if self.holds(writer, tip) {
            return Some(Outcome::Held { safe: self.safe_through(writer, tip) });
        }
        if !self.held.shelf.is_shelved(writer, tip) {
            let released = !self.is_whole() && self.held.shelf.released(writer).any(|released| released == tip);
            return released.then_some(Outcome::Held { safe: None });
        }
        match self.held.room.missing(writer, tip) {
            // Only a work-list tablet carries. Elsewhere, what does not wait under this tip may never be admitted.
            None => (!self.is_whole()).then_some(Outcome::Shelved(None)),
            Some(_) if self.held.room.is_adopted(writer, tip) => Some(Outcome::Shelved(None)),
            Some(missing) if self.gapless(writer, true).contains(tip) => {
                Some(Outcome::Shelved(Some(Problem::missing(missing))))
            }
            // There is a gap before it, which the peer may be able to fill.
            Some(_) => None,
        }
    }

    /// As [`Exchange::outcome_of`], for one peer.
    pub(crate) fn outcome_for(&self, id: LinkId, writer: WriterId, tip: Tip) -> Option<Outcome> {
        match self.outcome_of(writer, tip)? {
            Outcome::Shelved(None) if self.may_fill_gap(id, (writer, tip)) => None,
            Outcome::Shelved(Some(_)) if self.is_given_up_for_plant(id, (writer, tip)) => Some(Outcome::Shelved(None)),
            Outcome::Shelved(Some(problem)) if self.was_left_unsupported(id, writer, tip) => {
                // A tablet that carries a suffix without its causes must not have every sync fail for ever.
                Some(if self.is_beyond_help(id, (writer, tip)) {
                    Outcome::Shelved(None)
                } else {
                    Outcome::Problem(problem)
                })
            }
            outcome => Some(outcome),
        }
    }

    /// A writer that has kept its disk has its whole chain, and can fill a gap that an adoption went round. A tablet
    /// that only carries the chain offers its end, and may or may not have the rest. So each start is asked once.
    fn may_fill_gap(&self, id: LinkId, tip: ChainTip) -> bool {
        let Some(start) = self.filler(id, tip.0) else { return false };
        self.held.room.get(&tip).is_some_and(|waiting| !waiting.unfilled_by.contains(&start))
    }

    /// The peer's start, if it is one to ask about a gap in this writer's chain.
    fn filler(&self, id: LinkId, writer: WriterId) -> Option<u64> {
        let link = self.links.get(&id)?;
        (link.peer.id() == writer || link.peer.role() == Role::Tablet).then_some(link.peer_start)
    }

    /// The peer has sent all that it has of this chain.
    pub(crate) fn note_unfilled(&mut self, id: LinkId, writer: WriterId, tips: &[Tip]) {
        let Some(start) = self.filler(id, writer) else { return };
        for tip in tips {
            if let Some(waiting) = self.held.room.get_mut(&(writer, *tip)).filter(|it| !it.unfilled_by.contains(&start))
            {
                waiting.unfilled_by.insert(0, start);
                waiting.unfilled_by.truncate(UNFILLED_MAX);
            }
        }
    }
}
