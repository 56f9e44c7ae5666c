//! Keeping an exchange with a tablet open until the plant has all that only this tablet may have.
//!
//! A tablet states its heads with its work list. One that follows everything compares chains instead, so it states
//! the heads that no chain names apart. It has such heads if it once had a list.

use super::inquiry::Party;
use super::survey::Lanes;
use super::talk::Talk;
use crate::{Class, Exchange, Host, LinkId, Problem};
use twinlaw_history::Role;

/// The lanes in one message.
const PAGE_LANES: usize = 1_000;

impl Exchange {
    /// The tablet on this link has stated these heads, which the log may lack. Call it before the answer ends.
    pub(crate) fn on_lanes_ahead(&mut self, id: LinkId, heads: Lanes) {
        let Some(tablet) = self.node.tablet_at(id).filter(|_| self.node.role == Role::Plant && !heads.is_empty())
        else {
            return;
        };
        let due_ms = self.node.now.steady_ms + self.node.config.tuning.stuck_ms;
        self.held.ahead.add((tablet, self.node.links[&id].peer_start), id, heads, due_ms);
        // A sync states nothing that the tablet has just stated on another link.
        for id in self.node.link_ids(|link| link.once && link.peer.id() == tablet) {
            if self.node.links.get_mut(&id).is_some_and(|link| std::mem::take(&mut link.opening.level_sent)) {
                self.tell(id, Talk::NotLevel);
            }
            self.node.stir(id);
        }
    }

    /// Whether the exchange on this link must stay open, for lanes that a tablet is to give or for its word on its
    /// missing packs.
    pub(crate) fn awaits_tablet(&mut self, id: LinkId) -> bool {
        if self.awaits_causes(id) {
            return true;
        }
        // Until then a pack may yet come, either way.
        let is_done = |link: &&crate::link::Link| link.greeted && !link.opening.comparing && link.opening.owed == 0;
        let Some(link) = self.node.links.get(&id).filter(is_done) else { return false };
        match (self.node.role, link.peer.role(), link.peer.id()) {
            (Role::Plant, Role::Tablet, tablet) => {
                self.held.causes.waits_for_other_link(tablet, id) || self.inquire(id, Party::Tablet(tablet))
            }
            (Role::Tablet, Role::Plant, _) if self.node.is_whole() => self.state_heads(id),
            (Role::Tablet, Role::Plant, _) => self.awaits_former_lanes(id),
            _ => false,
        }
    }

    /// Call it before the link's chains are compared. A pack that comes after that is not shown to this plant, so the
    /// heads in it must still be stated.
    pub(crate) fn note_log_at_hello(&mut self, id: LinkId) {
        if self.node.role == Role::Tablet && self.node.is_whole() && self.node.links[&id].peer.role() == Role::Plant {
            self.held.log_at_hello.insert(id, self.node.view.clone());
        }
    }

    /// True until the plant has noted them.
    fn state_heads(&mut self, id: LinkId) -> bool {
        if let Some(is_noted) = self.held.stated.get(&id) {
            return !is_noted;
        }
        self.held.stated.retain(|id, _| self.node.links.contains_key(id));
        self.held.stated.insert(id, false);
        let earlier = self.held.log_at_hello.remove(&id).unwrap_or_else(|| self.node.view.clone());
        let find = move |host: &dyn Host| host.loose_heads(&earlier);
        self.job(Class::Bulk, find, move |exchange, heads| match heads {
            Ok(heads) if heads.is_empty() => exchange.on_heads_noted(id),
            Ok(heads) => exchange.tell_heads(id, &heads),
            Err(reason) => {
                exchange.node.note_problem(id, &Problem::deferred(reason));
                exchange.on_heads_noted(id);
            }
        });
        true
    }

    pub(crate) fn tell_heads(&mut self, id: LinkId, heads: &Lanes) {
        heads.chunks(PAGE_LANES).chain([&[][..]]).for_each(|page| self.tell(id, Talk::Heads(page.to_vec())));
    }

    pub(super) fn on_heads_noted(&mut self, id: LinkId) {
        self.on_former_lanes_noted(id);
        self.held.stated.entry(id).and_modify(|is_noted| *is_noted = true);
        self.node.stir(id);
    }
}
