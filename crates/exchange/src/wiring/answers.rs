//! Answers a peer for each tip that it has shown or handed over, once that has been dealt with.

use crate::message::{ChainTip, Message, Outcome};
use crate::{Delay, Exchange, LinkId, Problem};
use twinlaw_history::WriterId;

impl Exchange {
    /// Notes a tip that this node lacks. False if the link has ended, as it does when the peer is past its limit.
    pub(super) fn owe(&mut self, id: LinkId, tip: ChainTip, asked: bool) -> bool {
        self.node.links.contains_key(&id)
            && self.owed.add(&mut self.node, id, tip, asked).map_err(|reason| self.close(id, reason)).is_ok()
    }

    /// Whether this node has shelved a tip that the peer hands over, and lacks a pack before it that the peer has.
    pub(super) fn has_gap(&self, link: LinkId, tip: ChainTip) -> bool {
        self.owed.floor(link, tip).is_some_and(|floor| self.held.has_gap(&self.node, tip, floor))
    }

    /// None while there is something to fetch from this peer.
    pub(super) fn outcome_for(&self, link: LinkId, (writer, tip): ChainTip) -> Option<Outcome> {
        self.held.outcome_for(&self.node, &self.safe, link, writer, tip).filter(|_| !self.has_gap(link, (writer, tip)))
    }

    /// Answers for each owed tip of `writer` that is now in the log or on the shelf.
    pub(super) fn settle_owed(&mut self, writer: WriterId) {
        for (tip, link) in self.owed.of(writer).collect::<Vec<_>>() {
            if let Some(outcome) = self.outcome_for(link, (writer, tip)) {
                self.conclude_owed(link, (writer, tip), outcome);
            }
        }
    }

    /// Gives up, for now, on a tip that was to come over this link.
    pub(super) fn fail_owed(&mut self, link: LinkId, tip: ChainTip, problem: &Problem) {
        self.conclude_owed(link, tip, Outcome::Problem(problem.clone()));
    }

    fn conclude_owed(&mut self, id: LinkId, tip: ChainTip, outcome: Outcome) {
        if let Some(asked) = self.owed.remove(&mut self.node, id, tip) {
            self.answer(id, tip, outcome, asked);
        }
    }

    /// Records how a peer's tip fared here, and tells the peer if it asked.
    pub(super) fn answer(&mut self, id: LinkId, tip: ChainTip, outcome: Outcome, asked: bool) {
        self.owed.clear_floor(id, tip);
        let may_change = match &outcome {
            Outcome::Shelved(problem) => problem.is_some(),
            // A download may be given up in the moment between a cause's coming and the admission of what waited for it.
            Outcome::Problem(problem) => {
                problem.delay() == Some(Delay::MissingCause) && self.held.awaits_retry(&self.node, tip.0)
            }
            Outcome::Held { .. } | Outcome::Adopting => false,
        };
        if may_change && self.node.links.get(&id).is_some_and(|link| !link.mesh) {
            return self.owed.postpone(id, tip, asked, self.node.now_ms());
        }
        self.answer_now(id, tip, outcome, asked);
    }

    /// Answers for deferred tips once nothing that came with them can still change the answer.
    pub(super) fn answer_postponed(&mut self) {
        for id in self.owed.postponed_links() {
            let opening = &self.node.links[&id].opening;
            let is_busy = opening.comparing || opening.owed > 0 || self.held.awaits_causes(&mut self.node, id);
            let is_retrying = |writer| self.held.awaits_retry(&self.node, writer);
            let tips = self.owed.take_postponed(id, is_busy, is_retrying, self.node.now_ms());
            for ((writer, tip), asked) in tips.into_iter().flatten() {
                let gone = match (self.held.missing(writer, tip), self.refusals.last_of(&self.node, id)) {
                    (Some(missing), _) => Problem::missing(missing),
                    (None, Some(reason)) => Problem::Refused(reason.to_owned()),
                    (None, None) => Problem::deferred("the suffix is no longer held here: offer it again"),
                };
                let outcome =
                    self.held.outcome_for(&self.node, &self.safe, id, writer, tip).unwrap_or(Outcome::Problem(gone));
                self.answer_now(id, (writer, tip), outcome, asked);
            }
        }
    }

    fn answer_now(&mut self, id: LinkId, (writer, tip): ChainTip, mut outcome: Outcome, asked: bool) {
        if let Outcome::Problem(problem) | Outcome::Shelved(Some(problem)) = &outcome {
            self.node.note_problem(id, problem);
            self.node.links.entry(id).and_modify(|link| link.behind.unadmitted(writer, tip, link.mesh));
        }
        if asked {
            // The history may have come over another link, or one that broke before its photos.
            if self.node.links.get(&id).is_some_and(|link| !link.mesh)
                && (self.node.snapshot().enrolment(writer).is_some() || self.held.shelf().is_shelved(writer, tip))
            {
                self.photos.expect(id, writer);
                outcome = self.photos.withhold(&mut self.node, &self.held, id, (writer, tip), outcome);
            }
            self.node.send(id, &Message::Outcome { writer, tip, outcome });
        }
        self.node.stir(id);
    }
}
