//! Answers that wait for photos: a plant's outcome to a tablet, and its word to a plant that wants a second copy.

use super::Photos;
use crate::held::Held;
use crate::message::{ChainTip, Message, Outcome};
use crate::safe::Safe;
use crate::{Class, Commit, LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::{PhotoId, Role, Tip, WriterId};

/// A plant that lacks more of one writer's photos than this does not count as their second copy.
const LACKED_MAX: usize = 4_096;
/// Questions from other plants that wait for their packs. One past this is dropped, and is asked again.
const QUESTIONS_MAX: usize = 20_000;

impl Photos {
    /// Limits an outcome for a tablet to what is also true of the photos. If this node has yet to ask the tablet for
    /// some, it says so, and answers again when it has.
    pub fn withhold(
        &mut self,
        node: &mut Node,
        held: &Held,
        link: LinkId,
        (writer, tip): ChainTip,
        outcome: Outcome,
    ) -> Outcome {
        if node.role() != Role::Plant || matches!(outcome, Outcome::Problem(_)) {
            return outcome;
        }
        let (log, shelved) =
            (node.snapshot(), matches!(outcome, Outcome::Shelved(_) | Outcome::Adopting).then(|| outcome.clone()));
        let is_due = |id: PhotoId| self.is_due_from(node, link, id);
        let is_lacking = log.wanted_photos_of(writer).any(is_due)
            || (shelved.is_some()
                && held.shelf().absent_photos(writer).any(|id| is_due(id) && !log.holds_photo(id).is_yes()));
        if !is_lacking {
            let Outcome::Held { safe } = outcome else { return outcome };
            return Outcome::Held { safe: self.safe_with_photos(node, link, (writer, tip), safe) };
        }
        self.withheld.entry(link).or_default().insert((writer, tip), shelved.clone());
        node.send(link, &Message::AwaitsPhotos { writer, tip });
        shelved.unwrap_or(Outcome::Held { safe: None })
    }

    /// The peer has been asked for all the photos that it may have.
    pub(super) fn answer_withheld(&mut self, node: &mut Node, link: LinkId, safe: &Safe) {
        let is_mesh = node.link(link).is_some_and(|link| link.mesh);
        for ((writer, tip), shelved) in self.withheld.remove(&link).into_iter().flatten() {
            if is_mesh {
                let snapshot = node.snapshot();
                let lacked: Vec<_> = snapshot
                    .wanted_photos_of(writer)
                    .filter(|id| self.is_due_from(node, link, *id))
                    .take(LACKED_MAX + 1)
                    .collect();
                if lacked.len() <= LACKED_MAX {
                    node.send(link, &Message::CopiedPhotos { writer, tip, lacked });
                }
            } else if let Some(outcome) = shelved.filter(|_| !node.holds(writer, tip).is_yes()) {
                node.send(link, &Message::Outcome { writer, tip, outcome });
            } else {
                let safe = self.safe_with_photos(node, link, (writer, tip), safe.through(node, writer, tip));
                node.send(link, &Message::Outcome { writer, tip, outcome: Outcome::Held { safe } });
            }
        }
    }

    /// Cuts `safe` back to where a second plant has the photos too, and asks one to copy the rest. The tablet learns the
    /// answer when it next offers the tip. A carrier lets go on this word, so for a carrier only another site counts, if there is one.
    fn safe_with_photos(
        &mut self,
        node: &mut Node,
        link: LinkId,
        (writer, tip): ChainTip,
        safe: Option<Tip>,
    ) -> Option<Tip> {
        let snapshot = node.snapshot();
        if snapshot.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Root) {
            return safe;
        }
        let elsewhere = Some(&self.elsewhere).filter(|it| it.may_exist() && node.tablet_at(link) != Some(writer));
        let copied = match elsewhere {
            Some(elsewhere) => elsewhere.through(writer, tip, &snapshot),
            None => self.copies.through(writer, tip, &snapshot),
        };
        if copied != Some(tip) {
            let (mut plants, plant_at) = (node.nearest_plants(), |id: &LinkId| node.links()[id].peer.id());
            let is_awaited =
                |id: &LinkId| elsewhere.is_some_and(|it| it.awaits(plant_at(id), (writer, tip), &snapshot));
            let mut asked = Vec::from_iter(plants.iter().copied().filter(is_awaited));
            // The others take turns, so that one with a full disk holds up nobody for long.
            plants.retain(|id| elsewhere.is_none_or(|it| it.is_apart(plant_at(id))));
            self.questions_sent += 1;
            asked.extend(plants.get(self.questions_sent % plants.len().max(1)));
            asked.into_iter().for_each(|plant| node.send(plant, &Message::CopyPhotos { writer, tip }));
        }
        // The plant that is asked leaves out the photos that this one holds apart, since those get their second copies anyway.
        let is_exposed = |id| {
            (snapshot.photo_files().has(id) || self.holders.is_held_elsewhere(node, id))
                && !self.holders.is_at_two_sites(node, id)
        };
        safe.min(copied).filter(|_| !(super::keeps_apart(node) && snapshot.unlogged_photos_of(writer).any(is_exposed)))
    }

    pub fn set_elsewhere(
        &mut self,
        node: &Node,
        apart: BTreeSet<WriterId>,
        unplaced: BTreeSet<WriterId>,
        are_apart: super::AreApart,
    ) {
        self.holders.set_sites(apart.clone(), unplaced.clone(), are_apart);
        self.doubt_second_copies(node);
        self.elsewhere.set(apart, unplaced);
    }

    pub fn on_commit(&mut self, node: &Node, commit: &Commit) {
        commit.suffix.archived_photos().for_each(|id| self.on_archived(id));
        if node.role() == Role::Tablet && commit.is_fresh {
            self.unsent.on_own_commit(commit);
        }
        if node.role() == Role::Plant && !commit.suffix.cites_photos() {
            commit.suffix.seals().iter().for_each(|seal| self.copies.on_pack_without_photos(seal));
        }
    }

    pub fn on_copy_photos(&mut self, node: &mut Node, link: LinkId, tip: ChainTip) {
        let held = node.holds(tip.0, tip.1);
        if held.is_yes() || held.is_no() {
            return self.on_looked_up(node, link, tip, held.is_yes());
        }
        // A look-up that may not wait gets only one block further each time, and an old seal lies under many.
        node.read(
            Class::Bulk,
            move |host| host.store().snapshot().holds_seal(tip.0, tip.1).is_yes(),
            move |it: &mut Self, node, is_held| it.on_looked_up(node, link, tip, is_held),
        );
    }

    fn on_looked_up(&mut self, node: &mut Node, link: LinkId, tip: ChainTip, is_held: bool) {
        if is_held {
            self.copy_photos(node, link, tip);
        } else if self.questions.len() < QUESTIONS_MAX {
            self.questions.insert((tip, link), node.now_ms());
        }
    }

    fn copy_photos(&mut self, node: &mut Node, link: LinkId, tip: ChainTip) {
        self.withheld.entry(link).or_default().insert(tip, None);
        self.expect(link, tip.0);
        node.stir(link);
    }

    /// Answers the questions whose packs have come.
    pub(super) fn take_up_questions(&mut self, node: &mut Node) {
        for ((tip, link), asked_ms) in std::mem::take(&mut self.questions) {
            if node.holds(tip.0, tip.1).is_yes() {
                self.copy_photos(node, link, tip);
            } else if node.now_ms() < asked_ms + node.tuning().photo_question_ms {
                self.questions.insert((tip, link), asked_ms);
            }
        }
    }

    /// Another plant holds this chain through `tip`. False if its word counts for nothing.
    pub fn on_copied(&mut self, node: &Node, link: LinkId, (writer, tip): ChainTip, lacked: Vec<PhotoId>) -> bool {
        let counts = lacked.len() <= LACKED_MAX && node.holds(writer, tip).is_yes();
        if let Some(link) = node.link(link).filter(|_| counts) {
            self.elsewhere.on_answer(link.peer.id(), (writer, tip), lacked.clone(), &node.snapshot());
        }
        if counts {
            self.copies.on_answer(writer, tip, lacked, &node.snapshot());
        }
        counts
    }
}
