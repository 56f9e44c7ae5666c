//! How the exchange makes referrals and follows them.

use crate::level::Sync;
use crate::message::Message;
use crate::referral::{Candidate, Detour, Willing};
use crate::{Exchange, LinkId, Problem, Synced};
use twinlaw_history::{Role, WriterId};

impl Exchange {
    /// How full this node's cores have lately been.
    pub fn set_load_percent(&mut self, percent: u64) {
        self.loads.set_percent(percent);
    }

    /// The syncs that wait for this plant. One that is only downloading waits for its own link.
    pub(super) fn waiting_syncs(&self) -> u64 {
        let syncs =
            self.node.links.iter().filter(|(_, link)| link.once && link.greeted && link.peer.role() == Role::Tablet);
        syncs.filter(|(id, link)| !link.opening.level_sent || self.watches.is_working_for(**id)).count() as u64
    }

    /// A plant that is still catching up could serve no list until it has, and an unfit one may never end a sync.
    pub(super) fn can_serve_syncs(&self) -> bool {
        self.node.host.is_ready() && self.unfit().is_none()
    }

    /// Answers a tablet's hello with a referral, if a mate would serve it sooner. The tablet then ends the link.
    pub(super) fn refer(&mut self, id: LinkId, tablet: Willing) -> bool {
        let address = |writer: WriterId| self.dialler.address_of(writer).filter(|_| !self.is_gone(writer));
        let mates = self.spread.sites().mates().filter(|(_, mate)| address(mate.writer).is_some());
        let round_trip_ms = |id| self.node.link(id).and_then(|link| link.pulse.round_trip_ms()).unwrap_or(u64::MAX);
        let mates =
            mates.map(|(link, mate)| Candidate { link, is_busy: mate.place.busy, round_trip_ms: round_trip_ms(link) });
        let mates = Vec::from_iter(mates);
        let queue = if self.can_serve_syncs() { self.waiting_syncs() } else { u64::MAX };
        let is_busy = self.spread.sites().place().busy;
        let Some(mate) = self.loads.choose(queue, is_busy, mates.into_iter(), tablet, self.node.now.steady_ms) else {
            return false;
        };
        let Some(mate) = self.node.links.get(&mate).map(|link| link.peer.id()) else { return false };
        let Some(address) = self.dialler.address_of(mate).map(str::to_owned) else { return false };
        self.node.links.entry(id).and_modify(|link| link.is_referred = true);
        self.node.send(id, &Message::Referral { mate, address });
        true
    }

    pub(super) fn willing_to_be_referred(&self, id: LinkId) -> Willing {
        let link = &self.node.links[&id];
        let may_be = (self.node.role, link.peer.role()) == (Role::Tablet, Role::Plant)
            && self.detours.may_be_referred(id, link.peer.id(), self.node.now.steady_ms);
        link.opening.sync.as_ref().filter(|_| may_be).map_or(Willing::No, |sync| Willing::after(sync.dial_ms))
    }

    pub(super) fn on_referral(&mut self, id: LinkId, mate: WriterId, address: String) -> Result<(), &'static str> {
        const UNASKED: &str = "a referral was not expected";
        let link = self.node.links.get_mut(&id).filter(|link| link.may_be_referred).ok_or(UNASKED)?;
        let mut sync = link.opening.sync.take().ok_or(UNASKED)?;
        // The mate is as far away as this plant, and may be nearly as busy.
        let patience_ms = self.node.config.tuning.referral_patience_ms + 2 * (self.node.now.steady_ms - sync.called_ms);
        let home = (link.peer.id(), std::mem::replace(&mut sync.address, address));
        self.hang_up(id, "the plant referred this tablet to another");
        let link = self.syncs.dial_alone(&mut self.node, sync);
        self.detours.begin(link, Detour { home, mate, deadline_ms: self.node.now.steady_ms + patience_ms });
        Ok(())
    }

    /// An address can mean another machine to the tablet than it does to the plant. And a mate may answer just after
    /// the tablet has given it up.
    pub(super) fn close_if_not_mate(&mut self, id: LinkId) {
        let Some(link) = self.node.links.get(&id).filter(|_| self.node.role == Role::Tablet) else { return };
        let was_given_up = id.0 % 2 == 1 && link.address.is_none();
        if was_given_up || self.detours.is_wrong_peer(id, link.peer.id()) {
            self.close(id, "this tablet is looking for another node");
        }
    }

    /// Answers the call, unless a referral has failed. Then the sync starts again at the plant that was asked for.
    pub(super) fn end_sync(&mut self, id: LinkId, mut sync: Sync, outcome: Result<Synced, Problem>) {
        let Some(home) = self.detours.end(id, outcome.is_err(), self.node.now.steady_ms) else {
            let outcome = outcome.and_then(|synced| self.held.undeliverable().map_or(Ok(synced), Err));
            if outcome.is_ok() && self.node.role == Role::Tablet {
                self.dialler.hurry(&self.node);
            }
            return self.syncs.answer(&mut self.node, sync, outcome);
        };
        tracing::info!(address = sync.address, problem = ?outcome.err(), "a referral failed, so the sync goes back");
        sync.address = home;
        self.syncs.dial(&mut self.node, sync);
    }

    pub(super) fn sweep_referrals(&mut self) {
        for id in self.detours.overdue(self.node.now.steady_ms) {
            if self.node.links.get(&id).is_none_or(|link| !link.greeted) {
                self.hang_up(id, "the plant that this tablet was referred to did not answer");
            }
        }
        let is_current = self.spread.sites().place().ready && !self.spread.sites().place().lagging;
        if self.spread.sites().mates().next().is_some()
            && let Some(load) = self.loads.report(self.waiting_syncs(), is_current, self.node.now_ms())
        {
            let mates: Vec<_> = self.spread.sites().mates().map(|(link, _)| link).collect();
            mates.into_iter().for_each(|mate| self.node.send(mate, &Message::Load(load)));
        }
    }
}
