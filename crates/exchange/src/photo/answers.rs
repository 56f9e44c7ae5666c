//! Answers that wait for photos: a plant's outcome to a tablet, and its word to a plant that wants a second copy.

use crate::message::{ChainTip, Message, Outcome};
use crate::{Commit, Exchange, LinkId};
use twinlaw_history::{PhotoId, Role, Tip, WriterId};

/// A plant that lacks more of one writer's photos than this does not count as their second copy.
const LACKED_MAX: usize = 4_096;
/// Questions from other plants that wait for their packs. One past this is dropped, and is asked again.
const QUESTIONS_MAX: usize = 20_000;

impl Exchange {
    /// Limits an outcome for a tablet to what is also true of the photos. If this node has yet to ask the tablet for
    /// some, it says so, and answers again when it has.
    pub(crate) fn withhold(&mut self, link: LinkId, (writer, tip): ChainTip, outcome: Outcome) -> Outcome {
        let Outcome::Held { safe } = outcome else { return outcome };
        if self.node.role != Role::Plant {
            return outcome;
        }
        if self.node.host.store().snapshot().wanted_photos_of(writer).next().is_none() {
            return Outcome::Held { safe: self.safe_with_photos(writer, tip, safe) };
        }
        self.photos.withheld.entry(link).or_default().insert((writer, tip));
        self.node.send(link, &Message::AwaitsPhotos { writer, tip });
        Outcome::Held { safe: None }
    }

    /// The peer has been asked for all the photos that it may have.
    pub(super) fn answer_withheld(&mut self, link: LinkId) {
        let is_mesh = self.node.links.get(&link).is_some_and(|link| link.mesh);
        for (writer, tip) in self.photos.withheld.remove(&link).into_iter().flatten() {
            if is_mesh {
                let snapshot = self.node.host.store().snapshot();
                let lacked: Vec<_> = snapshot.wanted_photos_of(writer).take(LACKED_MAX + 1).collect();
                if lacked.len() <= LACKED_MAX {
                    self.node.send(link, &Message::CopiedPhotos { writer, tip, lacked });
                }
            } else {
                let safe = self.safe_with_photos(writer, tip, self.safe_through(writer, tip));
                self.node.send(link, &Message::Outcome { writer, tip, outcome: Outcome::Held { safe } });
            }
        }
    }

    /// Cuts `safe` back to where a second plant has the photos too, and asks one to copy the rest. The tablet learns the
    /// answer when it next offers the tip.
    fn safe_with_photos(&mut self, writer: WriterId, tip: Tip, safe: Option<Tip>) -> Option<Tip> {
        let snapshot = self.node.host.store().snapshot();
        if snapshot.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Root) {
            return safe;
        }
        let copied = self.photos.copies.through(writer, tip, &snapshot);
        if copied != Some(tip) {
            // The plants take turns, so that one with a full disk holds up nobody for long.
            let plants = self.node.nearest_plants();
            self.photos.questions_sent += 1;
            if let Some(plant) = plants.get(self.photos.questions_sent % plants.len().max(1)) {
                self.node.send(*plant, &Message::CopyPhotos { writer, tip });
            }
        }
        safe.min(copied)
    }

    pub(crate) fn note_photos_of(&mut self, commit: &Commit) {
        if self.node.role == Role::Plant && !commit.suffix.cites_photos() {
            commit.suffix.seals().iter().for_each(|seal| self.photos.copies.on_pack_without_photos(seal));
        }
    }

    pub(crate) fn on_copy_photos(&mut self, link: LinkId, tip: ChainTip) {
        if self.node.holds(tip.0, tip.1) {
            self.copy_photos(link, tip);
        } else if self.photos.questions.len() < QUESTIONS_MAX {
            self.photos.questions.insert((tip, link), self.node.now.steady_ms);
        }
    }

    fn copy_photos(&mut self, link: LinkId, tip: ChainTip) {
        self.photos.withheld.entry(link).or_default().insert(tip);
        self.photos.expect(link, tip.0);
        self.node.stir(link);
    }

    /// Answers the questions whose packs have come.
    pub(super) fn take_up_questions(&mut self) {
        for ((tip, link), asked_ms) in std::mem::take(&mut self.photos.questions) {
            if self.node.holds(tip.0, tip.1) {
                self.copy_photos(link, tip);
            } else if self.node.now.steady_ms < asked_ms + self.node.config.tuning.photo_question_ms {
                self.photos.questions.insert((tip, link), asked_ms);
            }
        }
    }

    pub(crate) fn on_photos_copied(&mut self, link: LinkId, (writer, tip): ChainTip, lacked: Vec<PhotoId>) {
        if lacked.len() <= LACKED_MAX && self.node.holds(writer, tip) {
            self.note_safe(link, writer, tip);
            self.photos.copies.on_answer(writer, tip, lacked, &self.node.host.store().snapshot());
        }
    }
}
