//! How the exchange drives [`Watches`](super::Watches).

use super::message::{Ending, Question, Response};
use super::{Action, Asker};
use crate::link::encode;
use crate::message::Message;
use crate::{Channel, Commit, Exchange, LinkId};

impl Exchange {
    pub(crate) fn mark_watches(&mut self, commit: &Commit) {
        // A tablet is not told of a pack of its own that it has just offered.
        let mut sources = Vec::new();
        if let [seal] = commit.suffix.seals() {
            let holders = self.fetch.wants.holders((seal.writer, seal.tip)).map(|(link, _)| link);
            sources.extend(holders.filter(|link| self.node.tablet_at(*link) == Some(seal.writer)));
        }
        self.watches.mark(commit, &sources);
    }

    pub(crate) fn on_question(&mut self, id: LinkId, question: Question) -> Result<(), &'static str> {
        self.take_commits();
        let Some(link) = self.node.links.get_mut(&id) else { return Ok(()) };
        if matches!(question, Question::Ask(_) | Question::Restated) {
            link.asked_hops = link.hops;
        }
        if matches!(question, Question::Ask(_)) {
            link.unserved.on_asked();
        }
        let (owner, now_ms) = ((link.peer.id(), link.peer_start), self.node.now.steady_ms);
        self.watches
            .on_question(&Asker { link: id, owner, listens: !link.once, view: &self.node.view, now_ms }, question)?;
        self.act_on_watches();
        Ok(())
    }

    pub(crate) fn sweep_watches(&mut self) {
        self.watches.trim();
    }

    pub(crate) fn advance_watches(&mut self) {
        self.act_on_watches();
        while let Some((class, task)) = self.watches.next_task() {
            self.job(class, |host| task.run(host), |exchange, stepped| exchange.watches.on_step(stepped));
        }
    }

    fn act_on_watches(&mut self) {
        for action in self.watches.take_actions() {
            match action {
                Action::Send(id, Response::Changed) => {
                    self.node.links.entry(id).and_modify(|link| link.unserved.on_changed(self.node.now.steady_ms));
                    self.node.send(id, &Message::Response(Response::Changed));
                }
                Action::Send(id, response) => {
                    if matches!(response, Response::End(Ending::Level(_))) {
                        self.node.links.entry(id).and_modify(|link| link.unserved.on_answered());
                    }
                    // An answer counts as following its question, whatever else has come since.
                    let hops = self.node.links.get(&id).map_or(0, |link| link.asked_hops + 1);
                    self.node.send_bytes(id, Channel::Bulk, encode(hops, &Message::Response(response)));
                }
                Action::Close(id, reason) => self.close(id, reason),
                Action::Ahead(id, lanes) => self.on_lanes_ahead(id, lanes),
            }
        }
    }
}
