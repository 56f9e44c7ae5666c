//! Connects the arrears to links and the history.

use crate::arrears::{Arrears, Lack, Word};
use crate::message::Message;
use crate::{Commit, Exchange};
use twinlaw_history::{Role, WriterId};

/// Tallies are this far apart for each linked plant, so a large fleet's cost a plant no more than a small one's.
const GAP_MS_PER_PLANT: u64 = 50;

impl Exchange {
    pub(super) fn start_arrears(&mut self) {
        let tips_of = |writer| self.node.view.tips(writer).into_iter().map(move |tip| (writer, tip));
        let tips = self.node.view.enrolments().flat_map(|enrolment| tips_of(enrolment.id()));
        self.arrears = (self.node.role == Role::Plant).then(|| Box::new(Arrears::new(tips, self.node.now.steady_ms)));
    }

    pub(super) fn tell_arrears(&mut self, commit: &Commit) {
        if let Some(arrears) = &mut self.arrears {
            let seals = commit.suffix.seals().iter().map(|seal| (seal.writer, seal.tip));
            arrears.on_commit(seals, commit.new_entries, self.node.now.steady_ms);
        }
    }

    pub(super) fn sweep_arrears(&mut self) {
        let Some(arrears) = &mut self.arrears else { return };
        let gap_ms = GAP_MS_PER_PLANT * self.node.mesh.len().max(4) as u64;
        let mut words = arrears.take_confirmations(|tip| self.node.has_seen(tip));
        words.extend(arrears.take_tallies(|writer| self.node.view.tips(writer), gap_ms, self.node.now.steady_ms));
        for (link, word) in words {
            match word {
                Word::Tally(tally) => self.node.send(link, &Message::Tally(tally)),
                Word::Confirm(tallies) => self.node.send(link, &Message::Confirm(tallies)),
            }
        }
    }

    /// What this plant holds and another is not known to.
    pub(super) fn lack_of(&self, plant: WriterId) -> Option<Lack> {
        self.arrears.as_ref()?.lack(plant, self.node.now.steady_ms)
    }
}
