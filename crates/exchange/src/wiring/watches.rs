//! Joins the serving of work lists to the other parts.

use crate::watch::Event;
use crate::watch::message::Question;
use crate::{Commit, Exchange, LinkId};
use twinlaw_history::Role;

impl Exchange {
    pub(super) fn mark_watches(&mut self, commit: &Commit) {
        // A tablet is not told of a pack of its own that it has just offered.
        let mut sources = Vec::new();
        if let [seal] = commit.suffix.seals() {
            let holders = self.fetch.wants.holders((seal.writer, seal.tip)).map(|(link, _)| link);
            sources.extend(holders.filter(|link| self.node.tablet_at(*link) == Some(seal.writer)));
        }
        self.watches.mark(commit, &sources);
        if commit.suffix.seals().last().is_some_and(|seal| seal.role == Role::Tablet) {
            self.loads.on_patches(commit.new_entries, self.node.now_ms());
        }
    }

    pub(super) fn on_question(&mut self, id: LinkId, question: Question) -> Result<(), &'static str> {
        self.take_commits();
        self.watches.hear(&mut self.node, id, question, self.follower.closed_list(), &self.held.deferred_by_part())?;
        self.act_on_watches();
        Ok(())
    }

    pub(super) fn advance_watches(&mut self) {
        if self.watches.is_slice_due() {
            self.take_commits();
            self.watches.take_a_slice(&self.node, self.follower.closed_list(), &self.held.deferred_by_part());
        }
        self.act_on_watches();
        for tablet in self.held.forget_heads(&self.node) {
            self.watches.forget_tablet(tablet);
            for id in self.node.link_ids(|link| link.peer.id() == tablet) {
                self.close(id, "too many lanes that only tablets have wait to be saved here; try again later");
            }
        }
        self.watches.start_steps(&mut self.node);
    }

    fn act_on_watches(&mut self) {
        while let Some(event) = self.watches.act(&mut self.node) {
            match event {
                Event::Close(id, reason) => self.close(id, reason),
                Event::Refused(id, mut problem) => self.note_refused_contact(id, problem.reason_mut()),
                Event::Ahead(id, lanes) => self.held.on_lanes_ahead(&mut self.node, id, lanes),
            }
        }
    }
}
