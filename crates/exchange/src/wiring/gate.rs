//! Keeps tablets from taking a plant's word before it has caught up.

use crate::level::Gate;
use crate::message::Message;
use crate::watch::message::{Ending, Question, Response};
use crate::{Exchange, LinkId, Problem};

fn not_ready() -> Problem {
    Problem::deferred(
        "the plant has not caught up, and its status says what it waits for. Sync again then, or with another plant",
    )
}

impl Exchange {
    /// Gives the question back unless it must wait.
    pub(super) fn put_off_question(&mut self, id: LinkId, question: Question) -> Option<Question> {
        let Some(gate) = self.node.links.get_mut(&id).and_then(|link| link.opening.gate.as_mut()) else {
            return Some(question);
        };
        match question {
            Question::Ask(ask) => gate.ask = Some(ask),
            Question::Cancel => self.refuse_ask(id),
            _ => return Some(question),
        }
        None
    }

    fn refuse_ask(&mut self, id: LinkId) {
        let gate = self.node.links.get_mut(&id).and_then(|link| link.opening.gate.as_mut());
        if gate.and_then(|gate| gate.ask.take()).is_some() {
            self.watches.forget_link(id);
            self.node.send(id, &Message::Response(Response::End(Ending::Failed(not_ready()))));
        }
    }

    pub(super) fn sweep_gates(&mut self) {
        let now_ms = self.node.now_ms();
        for id in self.node.link_ids(|link| link.opening.gate.is_some()) {
            let Some(link) = self.node.links.get_mut(&id) else { continue };
            let opening = &mut link.opening;
            if !self.node.host.is_ready() {
                if opening.gate.as_ref().is_some_and(|gate| gate.until_ms <= now_ms) {
                    // A link that stays open goes on waiting.
                    opening.problem = opening.problem.take().or(link.once.then(not_ready));
                    self.refuse_ask(id);
                    self.node.stir(id);
                } else if !link.is_referred && opening.gate.as_ref().is_some_and(|gate| gate.may_be_referred) {
                    // The tablet may have come before this plant had found any mate.
                    self.refer(id, crate::referral::Willing::Barely);
                }
            } else if let Some(Gate { ask, wants_neighbours, .. }) = opening.gate.take_if(|_| !opening.comparing) {
                if link.peer_whole {
                    // The first comparison was with the old log.
                    opening.comparing = true;
                    self.fetch.compare_again(&mut self.node, id);
                }
                self.tell_neighbours(wants_neighbours.then_some(id));
                ask.into_iter().for_each(|ask| self.handle(id, Message::Question(Question::Ask(ask))));
                self.node.stir(id);
            }
        }
    }

    /// Whether the exchange on this link may not end yet.
    pub(super) fn is_gated(&self, id: LinkId) -> bool {
        let link = self.node.link(id);
        link.is_some_and(|link| link.opening.gate.is_some() && !(link.once && link.opening.problem.is_some()))
    }
}
