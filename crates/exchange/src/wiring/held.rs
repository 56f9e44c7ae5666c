//! Tells the other parts what has become of held history, and lets the runtime ask about it.

use crate::held::{Event, Talk};
use crate::intake::{Origin, Source};
use crate::message::{Message, Offer, OfferKind, Outcome};
use crate::transfer::Purpose;
use crate::{Adopted, Deferred, Exchange, LinkId, Orphans};
use std::collections::BTreeSet;
use twinlaw_history::{Hash, Role, WriterId};
use twinlaw_store::Missing;

impl Exchange {
    /// All that this node holds and has not admitted, by part, for the scheduler.
    pub fn deferred_by_part(&self) -> Deferred {
        self.held.deferred_by_part()
    }

    /// An order waits for the deferred suffixes with these names: ask every plant for their causes, not only their senders.
    pub fn hurry_deferred(&mut self, ids: &[Hash]) {
        self.held.hurry_deferred(&mut self.node, ids);
    }

    /// A deferred suffix could not be read.
    pub fn reread_deferred(&mut self) {
        self.held.reread_deferred();
    }

    /// Whether the shelf has been read, so that [`Exchange::deferred_by_part`] is complete.
    pub fn has_started(&self) -> bool {
        self.held.has_started()
    }

    /// A cause that one of this plant's own ticks lacks, unless the plant has been ready without that tick.
    pub fn own_missing_cause(&self) -> Option<&Missing> {
        self.held.own_missing_cause(&self.node)
    }

    /// The caller adopts what it can of them, and then calls [`Exchange::orphans_done`].
    pub fn take_orphans(&mut self) -> Option<Orphans> {
        self.held.take_orphans()
    }

    pub fn orphans_done(&mut self, adopted: Adopted) {
        self.held.orphans_done(adopted);
    }

    /// The writers with this name or id that have a suffix held here, or a missing pack.
    pub fn held_writers(&self, name: &str) -> BTreeSet<WriterId> {
        self.held.held_writers(&self.node, name)
    }

    /// An operator says that the packs which these writers lost are gone for good, and so are the causes that their
    /// suffixes lack. [`Exchange::take_given_up`] tells when all that survives has been adopted.
    pub fn give_up(&mut self, writers: BTreeSet<WriterId>) {
        self.held.give_up(writers);
    }

    /// Some once after [`Exchange::give_up`]: false if an adoption failed.
    pub fn take_given_up(&mut self) -> Option<bool> {
        self.held.take_given_up()
    }

    /// Whether what one of its own waiting ticks lacked has just come.
    pub fn is_admitting_own(&self) -> bool {
        self.held.awaits_retry(&self.node, self.node.me)
    }

    /// Panics if the indexes of held or wanted history disagree with it. It reads all of it, so it is for tests.
    pub fn check_invariants(&self) {
        self.fetch.wants.check_invariants(|link| self.node.links.contains_key(link));
        self.held.check_invariants();
    }

    pub(super) fn act_on_held(&mut self) {
        for event in self.held.take_events() {
            self.act_on(event);
        }
    }

    fn act_on(&mut self, event: Event) {
        match event {
            Event::Read(spool) => {
                self.intake.push(Source::Shelf, spool, Some(Origin { handed: true, ..Origin::default() }))
            }
            Event::Kept(writer, link) => {
                self.settle_owed(writer);
                let last = self.held.gapless(&self.node, writer, true).tips().next_back();
                if let Some(tip) = last {
                    self.node.send(link, &Message::Outcome { writer, tip, outcome: Outcome::Shelved(None) });
                }
            }
            Event::Retried(key, fate) => {
                if let Some(origin) = self.held.on_retried(&self.node, key, &fate) {
                    self.on_fate(fate, origin, None);
                }
            }
            Event::Copied(fate, origin) => self.on_fate(fate, origin, None),
            Event::Dropping(keys) => {
                // In this order, a tick on another thread that misses one of them finds that it is out of touch.
                self.touch.iter_mut().for_each(|touch| touch.on_dropped(&keys, self.node.now_ms()));
                self.held.drop_unshelved(&keys);
            }
            Event::Ruined => self.touch.iter_mut().for_each(|touch| touch.distrust(self.node.now_ms())),
            Event::Lacks(link, (writer, tip)) => self.on_offer(link, Offer { writer, tip, kind: OfferKind::Hurry }),
            Event::Want(link, want) => _ = self.downloads.open(&mut self.node, link, want, Purpose::Causes),
            Event::Surveyed => self.held.act_on_survey(&mut self.node, &self.roster),
            Event::HeadsNoted(link) => self.follower.on_former_lanes_noted(&mut self.node, link),
            Event::Reopen(link) => self.close(link, "the ticks that were kept for this plant must be fetched again"),
        }
    }

    pub(super) fn sweep_held(&mut self) {
        self.held.sweep_waiting(&mut self.node, self.intake.inbox().is_behind());
        self.held.sweep_shelf(&mut self.node);
        self.held.sweep_kept(&mut self.node);
        self.act_on_held();
        self.held.sweep_askings(&mut self.node, &self.owed);
        self.held.sweep_stuck(&mut self.node, &self.fetch);
        self.act_on_held();
        self.held.fetch_copies(&mut self.node, &self.fetch);
        self.act_on_held();
    }

    pub(super) fn on_talk(&mut self, id: LinkId, talk: Talk) -> Result<(), &'static str> {
        match talk {
            Talk::Seals(named) => self.follower.on_seals_named(&mut self.node, id, named),
            Talk::Fates(fates) => self.follower.on_fates(&mut self.node, id, fates),
            talk => self.held.on_talk(&mut self.node, id, talk).map(|()| self.act_on_held()),
        }
    }

    /// Whether the exchange on this link must stay open, for lanes that a tablet is to give or for its word on its
    /// missing packs.
    pub(super) fn awaits_tablet(&mut self, id: LinkId) -> bool {
        if self.held.awaits_causes(&mut self.node, id) || self.held.awaits_carried_causes(id) {
            return true;
        }
        // Until then a pack may yet come, either way.
        let is_done = |link: &&crate::link::Link| link.greeted && !link.opening.comparing && link.opening.owed == 0;
        let Some(link) = self.node.links.get(&id).filter(is_done) else { return false };
        match (self.node.role, link.peer.role(), link.peer.id()) {
            (Role::Plant, Role::Tablet, tablet) => self.held.awaits_word(&mut self.node, id, tablet),
            (Role::Tablet, Role::Plant, _) if self.node.is_whole() => self.held.state_heads(&mut self.node, id),
            (Role::Tablet, Role::Plant, _) => self.follower.awaits_former_lanes(&mut self.node, id),
            _ => false,
        }
    }
}
