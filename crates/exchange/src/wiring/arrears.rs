//! Connects the arrears to links and the history.

use crate::arrears::{Arrears, Lack, Word};
use crate::message::Message;
use crate::{Class, Commit, Exchange, note};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId};

/// Tallies are this far apart for each linked plant, so a large fleet's cost a plant no more than a small one's.
const GAP_MS_PER_PLANT: u64 = 50;
/// The plants that have long been behind, each with since when by the wall clock, and the entries that there were then.
const NOTE: &str = "behind";

impl Exchange {
    pub(super) fn start_arrears(&mut self) {
        let tips_of = |writer| self.node.view.tips(writer).into_iter().map(move |tip| (writer, tip));
        let tips = self.node.view.enrolments().flat_map(|enrolment| tips_of(enrolment.id()));
        let (now, entries) = (self.node.now, self.node.view.entries());
        let behind: Vec<(WriterId, (u64, u64))> = note::read(&*self.node.host, NOTE).unwrap_or_default();
        let age_ms = |since_ms| u64::try_from(now.wall_ms).unwrap_or(0).saturating_sub(since_ms);
        let behind = behind.into_iter().map(|(plant, (since_ms, before))| (plant, age_ms(since_ms), before));
        let is_plant = self.node.role == Role::Plant;
        self.arrears = is_plant.then(|| Box::new(Arrears::new(tips, entries, behind, now.steady_ms)));
    }

    pub(super) fn tell_arrears(&mut self, commit: &Commit) {
        if let Some(arrears) = &mut self.arrears {
            let seals = commit.suffix.seals().iter().map(|seal| (seal.writer, seal.tip));
            arrears.on_commit(seals, commit.new_entries, self.node.now.steady_ms);
        }
    }

    pub(super) fn tally_gap_ms(&self) -> u64 {
        GAP_MS_PER_PLANT * self.node.mesh.len().max(4) as u64
    }

    pub(super) fn sweep_arrears(&mut self) {
        let gap_ms = self.tally_gap_ms();
        let Some(arrears) = &mut self.arrears else { return };
        let mut words = arrears.take_confirmations(|tip| self.node.has_seen(tip).is_yes());
        words.extend(arrears.take_tallies(|writer| self.node.view.tips(writer), gap_ms, self.node.now.steady_ms));
        if let Some(behind) = arrears.take_unsaved(self.roster.others().keys().copied(), self.node.now.steady_ms) {
            let since_ms = |age_ms| u64::try_from(self.node.now.wall_ms).unwrap_or(0).saturating_sub(age_ms);
            let behind =
                Vec::from_iter(behind.into_iter().map(|(plant, age_ms, before)| (plant, (since_ms(age_ms), before))));
            // If this fails, the next start only counts from itself.
            self.job(Class::Urgent, move |host| drop(host.set_note(NOTE, &behind.to_cbor())), |_, ()| {});
        }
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
