//! What a peer is told of a tip that it hands over, and what it is offered from the shelf.

use super::Held;
use super::room::Waiting;
use crate::message::{ChainTip, Floor, Outcome};
use crate::safe::Safe;
use crate::{LinkId, Node, Problem};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::Verified;

/// The tablets that are remembered not to have the packs of one gap. One that is forgotten is asked again.
const UNFILLED_MAX: usize = 32;

/// The latest of the suffixes held unadmitted that a locator names.
const UNADMITTED_MAX: usize = 8;

impl Held {
    /// What this node holds unadmitted of a chain, next after its log. With
    /// `durable`, what it holds only in memory is asked for again. A carrier leaves out what has a gap above the `floor`
    /// from which the peer would send.
    pub fn unadmitted(&self, node: &Node, writer: WriterId, durable: bool, floor: Floor) -> Vec<Tip> {
        // The root's chain is admitted and not carried, so a pack after a gap says nothing of those before it.
        if node.is_whole() || node.is_root(writer) || self.has_writer(writer) {
            self.gapless(node, writer, durable).tips().rev().take(UNADMITTED_MAX).collect()
        } else {
            let shelved = self.shelf().tips(Some(writer)).into_iter().map(|(_, tip)| tip);
            let shelved = shelved.filter(|tip| !self.has_gap(node, (writer, *tip), floor));
            self.shelf().released(writer).chain(shelved).rev().take(UNADMITTED_MAX).collect()
        }
    }

    /// Whether a tip is on the shelf, and a pack before it with a number above `floor` is not here.
    pub fn has_gap(&self, node: &Node, (writer, tip): ChainTip, floor: Floor) -> bool {
        // The store drops a suffix that it finds damaged.
        let is_saved = |tip: &Tip| self.shelf.ids(writer, *tip).any(|id| node.host().store().shelf().contains(id));
        let first = self.shelf.stretch(writer, tip).take_while(is_saved).last();
        let before = first.map_or(Some(tip), |first| self.shelf.previous(writer, first));
        let is_lacking =
            |before: Tip| !node.holds(writer, before).is_yes() && !self.shelf.released(writer).any(|it| it == before);
        self.shelf.is_shelved(writer, tip)
            && before.is_some_and(|before| Some(before.number) > floor && is_lacking(before))
    }

    /// The ends of a plant's ticks that are on the shelf here, and go on from the log with no gap.
    pub fn kept_for(&self, node: &Node, plant: WriterId) -> Vec<ChainTip> {
        let mut kept: Vec<_> = self.gapless(node, plant, true).tips().collect();
        // The runs of one that was adopted come with the rest of the history.
        kept.retain(|tip| !self.room.is_adopted(plant, *tip));
        let followed: BTreeSet<_> = kept.iter().filter_map(|tip| self.shelf.previous(plant, *tip)).collect();
        kept.iter().filter(|tip| !followed.contains(tip)).map(|tip| (plant, *tip)).collect()
    }

    /// The plant's other ticks on the shelf. A seal that is only in the archive counts as a gap here.
    pub(super) fn kept_beyond_gaps(&self, node: &Node, plant: WriterId) -> impl Iterator<Item = &Arc<Verified>> {
        let gapless = self.gapless(node, plant, true);
        let beyond = self.room.of(plant).filter(move |((_, tip), it)| it.is_open() && !gapless.contains(*tip));
        beyond.map(|(_, waiting)| waiting.suffix())
    }

    /// How a tip stands here, unless it has yet to be fetched.
    pub fn outcome_of(&self, node: &Node, safe: &Safe, writer: WriterId, tip: Tip) -> Option<Outcome> {
        if node.holds(writer, tip).is_yes() {
            return Some(Outcome::Held { safe: safe.through(node, writer, tip) });
        }
        if !self.shelf.is_shelved(writer, tip) {
            let released = !node.is_whole() && self.shelf.released(writer).any(|released| released == tip);
            return released.then_some(Outcome::Held { safe: None });
        }
        match self.room.missing(writer, tip) {
            // Only a work-list tablet carries. Elsewhere, what does not wait under this tip may never be admitted.
            None => (!node.is_whole()).then_some(Outcome::Shelved(None)),
            Some(_) if self.room.is_adopted(writer, tip) => Some(Outcome::Shelved(None)),
            Some(missing) if self.gapless(node, writer, true).contains(tip) => {
                Some(Outcome::Shelved(Some(Problem::missing(missing))))
            }
            // There is a gap before it, which the peer may be able to fill.
            Some(_) => None,
        }
    }

    /// As [`Held::outcome_of`], for one peer.
    pub fn outcome_for(&self, node: &Node, safe: &Safe, id: LinkId, writer: WriterId, tip: Tip) -> Option<Outcome> {
        let (outcome, room) = (self.outcome_of(node, safe, writer, tip), &self.room);
        let is_held = matches!(outcome, Some(Outcome::Held { .. }));
        let Some(waiting) = room.get(&(writer, tip)).filter(|it| it.is_shelved() && !is_held) else { return outcome };
        let is_after_gap = !matches!(outcome, Some(Outcome::Shelved(Some(_))));
        // A writer that has kept its disk has its whole chain. A tablet that only carries the chain offers its end, and
        // may or may not have the rest. So each start of either is asked once.
        if is_after_gap && self.filler(node, id, writer).is_some_and(|start| !waiting.unfilled_by.contains(&start)) {
            return None;
        }
        let (line, problem) = (|| room.line((writer, tip)), Problem::missing(waiting.missing()));
        let Some((tablet, link)) = node.tablet_at(id).zip(node.link(id)) else {
            return outcome.map(|it| if line().all(Waiting::is_given_up) { Outcome::Shelved(None) } else { it });
        };
        let is_unasked = |it: &Waiting| it.lacks_support() && it.is_unasked(link, 0);
        let has_lost_some = is_after_gap || line().any(Waiting::lacks_support);
        // Its gap is gone for good, so it will be adopted as those before it were.
        let is_next = room.follows_adoption((writer, tip)) && line().all(|it| it.is_shelved() && !it.lacks_support());
        let may_be_filled = || line().last().is_some_and(|first| self.is_empty_after_an_open_gap(node, writer, first));
        let is_given_up = line().all(Waiting::is_given_up) && !(line().all(Waiting::is_adopted) && may_be_filled());
        let is_over = is_next || is_given_up || (has_lost_some && node.role() == Role::Tablet);
        Some(if line().any(is_unasked) {
            // This is put off until the tablet has been asked for the causes, and then worked out again.
            Outcome::Shelved(Some(problem))
        } else if has_lost_some && self.causes.has_failed(id) {
            Outcome::Problem(problem)
        } else if node.role() == Role::Plant && (tablet != writer || is_over) && room.follows_adoption((writer, tip)) {
            Outcome::Adopting
        } else if tablet != writer || is_over {
            // It can do no more, and its syncs must not fail for as long as another node is awaited.
            Outcome::Shelved(None)
        } else if has_lost_some {
            Outcome::Problem(problem)
        } else {
            Outcome::Shelved(Some(problem))
        })
    }

    /// Whether the suffix that ends with this seal is saved, and no wait will make more of it readable.
    pub fn is_given_up(&self, key: (WriterId, Tip)) -> bool {
        self.room.get(&key).is_some() && self.room.line(key).all(Waiting::is_given_up)
    }

    /// The peer's start, if it is one to ask about a gap in this writer's chain.
    fn filler(&self, node: &Node, id: LinkId, writer: WriterId) -> Option<u64> {
        let link = node.link(id)?;
        (link.peer.id() == writer || link.peer.role() == Role::Tablet).then_some(link.peer_start)
    }

    /// The peer has sent all that it has of this chain.
    pub fn note_unfilled(&mut self, node: &Node, id: LinkId, writer: WriterId, tips: &[Tip]) {
        let Some(start) = self.filler(node, id, writer) else { return };
        for tip in tips {
            if let Some(waiting) = self.room.get_mut(&(writer, *tip)).filter(|it| !it.unfilled_by.contains(&start)) {
                waiting.unfilled_by.insert(0, start);
                waiting.unfilled_by.truncate(UNFILLED_MAX);
            }
        }
    }
}
