//! Offering suffixes one at a time, and answering offers.

use crate::fetch::Haste;
use crate::message::{Message, Offer, OfferKind, Outcome, hand};
use crate::{Commit, Exchange, LinkId, Notice, Problem};
use twinlaw_history::{Role, Tip, WriterId};

impl Exchange {
    /// What this node hands to the peer as soon as a link opens. No earlier outcome is trusted, because the peer's
    /// disk may have been restored since.
    pub(super) fn opening_offers(&mut self, id: LinkId, theirs: &[Offer]) -> Vec<Offer> {
        let peer = &self.node.links[&id].peer;
        let offers = match (self.node.role, peer.role()) {
            // A plant that lost its disk must learn of the ticks that were kept for it, admitted here or not.
            // Those after a gap may never be admitted, so they are only listed for it to copy.
            (Role::Plant, Role::Plant) => {
                self.held.kept_for(&self.node, peer.id()).into_iter().map(|(writer, tip)| hand(writer, tip)).collect()
            }
            (Role::Plant, _) => Vec::new(),
            (_, peer) => [self.carrier.logged_offers(&self.node, peer), self.held.shelf().offers()].concat(),
        };
        let mut roots = self.root_tips();
        roots.retain(|root| {
            !theirs.iter().any(|offer| offer.kind == OfferKind::Root && (offer.writer, offer.tip) == *root)
        });
        let roots = roots.into_iter().map(|(writer, tip)| Offer { kind: OfferKind::Root, ..hand(writer, tip) });
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        link.opening.unanswered.extend(offers.iter().map(|offer| (offer.writer, offer.tip)));
        offers.into_iter().chain(roots).collect()
    }

    fn root_tips(&self) -> Vec<(WriterId, Tip)> {
        let snapshot = self.node.snapshot();
        let tips = |root: WriterId| snapshot.tips(root).into_iter().map(move |tip| (root, tip));
        self.node.roots.iter().copied().flat_map(tips).collect()
    }

    /// Offers a commit on the links that would not hear of it otherwise: a root's packs to every peer, and a tablet's
    /// own packs to those that it is linked to.
    pub(super) fn offer_commit(&mut self, commit: &Commit) {
        let Some(seal) = commit.suffix.seals().last().filter(|seal| !seal.more) else { return };
        let own = self.node.role == Role::Tablet && seal.writer == self.node.me;
        let mut roots = commit.suffix.seals().iter().filter(|seal| seal.role == Role::Root).peekable();
        let root = roots.peek().is_some();
        self.node.roots.extend(roots.map(|seal| seal.writer));
        if !own && !root {
            return;
        }
        let offers = Message::Offers(match own {
            true => vec![self.carrier.hand(&self.node.view, (seal.writer, seal.tip))],
            false => self.root_tips().into_iter().map(|(writer, tip)| hand(writer, tip)).collect(),
        });
        let revoked = root && self.node.view.revoked().next().is_some();
        for id in self.node.link_ids(|link| link.spoke) {
            if self.node.links.get(&id).is_some_and(|link| !link.once) {
                if own {
                    self.node.send(id, &Message::Clock(self.node.wall_ms()));
                    self.enclose(id);
                }
                self.node.send(id, &offers);
            }
            if revoked {
                self.close_if_revoked(id);
            }
        }
        self.node.link_ids(|link| root && link.ends.is_old).into_iter().for_each(|id| self.close_if_old_plant(id));
    }

    pub(super) fn on_offer(&mut self, id: LinkId, offer: Offer) {
        let Offer { writer, tip, kind, .. } = offer;
        if kind == OfferKind::Root {
            if !self.node.holds(writer, tip).is_yes() {
                self.on_offer(id, hand(writer, tip));
            }
            return;
        }
        let Some(link) = self.node.links.get(&id) else { return };
        if let OfferKind::HandAbove(floor) = kind {
            self.owed.set_floor(id, (writer, tip), floor);
            if !self.node.is_whole() && self.node.holds(writer, tip).is_yes() {
                self.carrier.on_handed_again(&self.node, (writer, tip));
            }
            return self.on_offer(id, hand(writer, tip));
        }
        let (mesh, held_there) = (link.mesh, link.mesh && kind != OfferKind::Hand);
        if kind != OfferKind::Hand && !mesh {
            return;
        }
        if mesh && kind == OfferKind::Hand && link.peer.id() == writer {
            self.held.keep_all(writer, id);
        }
        if kind == OfferKind::Hand && !self.node.holds(writer, tip).is_yes() {
            self.held.expect_causes(&self.node, id, writer);
        }
        if kind == OfferKind::Hand && self.held.shelf().is_shelved(writer, tip) {
            // An earlier link may have broken between the packs and their lanes.
            self.follower.follow_once(&mut self.node, id, writer);
        }
        if held_there {
            self.on_held_by_plant(id, writer, tip);
        }
        if matches!(kind, OfferKind::Announce | OfferKind::Covered(_)) {
            self.spread.on_report(&self.node, id, offer);
        }
        match (self.outcome_for(id, (writer, tip)), kind) {
            (Some(outcome), OfferKind::Hand) => {
                // One that has yet to be fetched will be pushed or announced, which brings that answer unasked.
                if matches!(outcome, Outcome::Held { safe } if safe != Some(tip)) {
                    self.ask_for_second_copy(id, writer, tip);
                }
                self.answer(id, (writer, tip), outcome, true);
            }
            (Some(_), _) => {}
            (None, OfferKind::Hand) if !self.owe(id, (writer, tip), true) => {}
            (None, OfferKind::Hurry) if crate::fetch::is_too_far_to_pull(&self.node, (writer, tip)) => {}
            // A writer asks about a tick that is most likely in the inbox. The answer is owed all the same.
            (None, OfferKind::Hand) if mesh && self.intake.inbox().is_behind() => {
                self.want(id, (writer, tip), Haste::Spare)
            }
            (None, OfferKind::Hand) => self.want_unless_archived(id, (writer, tip)),
            (None, OfferKind::Hurry) => self.want(id, (writer, tip), Haste::Cause),
            (None, _) => self.want(id, (writer, tip), Haste::Spare),
        }
    }

    pub(super) fn on_outcome(&mut self, id: LinkId, writer: WriterId, tip: Tip, outcome: Outcome) {
        self.node.stir(id);
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        link.opening.unanswered.remove(&(writer, tip));
        link.cannot_save = matches!(&outcome, Outcome::Problem(problem) if problem.is_of_the_disk());
        let (peer, mesh, from_plant) = (link.peer.id(), link.mesh, link.peer.role() == Role::Plant);
        let (durable, is_standing, start) = (!matches!(outcome, Outcome::Problem(_)), !link.once, link.peer_start);
        if let Some(sync) = link.opening.sync.as_mut().filter(|_| durable && writer == self.node.me) {
            sync.saved_ms = Some(self.node.now.steady_ms);
        }
        // A plant that starts is offered what is shelved of its own chain, and of no other.
        let admitted = matches!(outcome, Outcome::Held { .. });
        if mesh && (admitted || (durable && writer == self.node.me)) && peer != self.node.me {
            self.node.notify(Notice::Kept { plant: (peer, start), writer, tip, admitted });
        }
        if mesh && matches!(&outcome, Outcome::Problem(problem) if problem.is_lasting()) {
            self.node.notify(Notice::CannotKeep((peer, start)));
        }
        if let Outcome::Problem(Problem::Refused(reason)) = &outcome {
            self.note_refusal(Some(id), true, reason);
        }
        if mesh && admitted {
            self.on_held_by_plant(id, writer, tip);
            self.safe.note(&mut self.node, id, writer, tip);
        }
        // A peer sends no notice of a pack that its writer offered, but a tablet may only carry a clone's.
        if admitted
            && is_standing
            && self.node.role == Role::Tablet
            && writer == self.node.me
            && !self.node.holds(writer, tip).is_yes()
        {
            self.follower.on_changed(&mut self.node, id);
        }
        if !durable {
            self.carrier.on_news();
        }
        if self.node.role == Role::Tablet && from_plant {
            self.carrier.meet([peer]);
            let safe = self.carrier.on_plant_outcome(&self.node, &self.held, id, (writer, tip), &outcome);
            if let Some(safe) = safe.filter(|safe| self.held.shelf().is_shelved(writer, *safe)) {
                self.seeking.on_safe(id, writer, vec![(safe, Vec::new())]);
            } else if matches!(outcome, Outcome::Adopting) {
                self.seeking.on_safe(id, writer, self.held.shelf().with_photos(writer, tip));
            }
        }
    }
}
