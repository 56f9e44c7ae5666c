//! Keeping an exchange with a tablet open until the plant has all that only this tablet may have.
//!
//! A tablet states its heads with its work list. One that follows everything compares chains instead, so it states
//! the heads that no chain names apart. It has such heads if it once had a list.

use super::inquiry::Party;
use super::survey::Lanes;
use super::talk::{Talk, tell};
use super::{Event, Held};
use crate::{Class, Host, LinkId, Node, Problem};
use std::collections::BTreeSet;
use twinlaw_history::{Role, WriterId};

/// The lanes in one message.
const PAGE_LANES: usize = 1_000;

pub(crate) fn tell_heads(node: &mut Node, id: LinkId, heads: &Lanes) {
    heads.chunks(PAGE_LANES).chain([&[][..]]).for_each(|page| tell(node, id, Talk::Heads(page.to_vec())));
}

impl Held {
    /// Whether this plant must keep the exchange open for lanes that the tablet is giving on another link, or for its
    /// word on its missing packs.
    pub fn awaits_word(&mut self, node: &mut Node, id: LinkId, tablet: WriterId) -> bool {
        self.causes.waits_for_other_link(tablet, id) || self.inquire(node, id, Party::Tablet(tablet))
    }

    /// The tablet on this link has stated these heads, which the log may lack. Call it before the answer ends.
    pub fn on_lanes_ahead(&mut self, node: &mut Node, id: LinkId, heads: Lanes) {
        let Some(tablet) = node.tablet_at(id).filter(|_| node.role() == Role::Plant && !heads.is_empty()) else {
            return;
        };
        let due_ms = node.now_ms() + node.tuning().stuck_ms;
        self.ahead.add((tablet, node.links()[&id].peer_start), heads, due_ms);
        // A sync states nothing that the tablet has just stated on another link.
        for id in node.link_ids(|link| link.once && link.peer.id() == tablet) {
            if node.opening_mut(id).is_some_and(|opening| std::mem::take(&mut opening.level_sent)) {
                tell(node, id, Talk::NotLevel);
            }
            node.stir(id);
        }
    }

    /// The tablets whose heads there was no room to keep. The caller must see that each states them again.
    pub fn forget_heads(&mut self, node: &Node) -> BTreeSet<WriterId> {
        self.ahead.trim(|| node.links().values().map(|link| link.peer.id()).collect())
    }

    /// Call it before the link's chains are compared. A pack that comes after that is not shown to this plant, so the
    /// heads in it must still be stated.
    pub fn note_log_at_hello(&mut self, node: &Node, id: LinkId) {
        if node.role() == Role::Tablet && node.is_whole() && node.links()[&id].peer.role() == Role::Plant {
            self.log_at_hello.insert(id, node.view().clone());
        }
    }

    /// True until the plant has noted them.
    pub fn state_heads(&mut self, node: &mut Node, id: LinkId) -> bool {
        if let Some(is_noted) = self.stated.get(&id) {
            return !is_noted;
        }
        self.stated.retain(|id, _| node.links().contains_key(id));
        self.stated.insert(id, false);
        let earlier = self.log_at_hello.remove(&id).unwrap_or_else(|| node.view().clone());
        let find = move |host: &dyn Host| host.loose_heads(&earlier);
        node.job(Class::Bulk, find, move |held: &mut Self, node, heads| match heads {
            Ok(heads) if heads.is_empty() => held.on_heads_noted(node, id),
            Ok(heads) => tell_heads(node, id, &heads),
            Err(reason) => {
                node.note_problem(id, &Problem::deferred(reason));
                held.on_heads_noted(node, id);
            }
        });
        true
    }

    pub(super) fn on_heads_noted(&mut self, node: &mut Node, id: LinkId) {
        self.events.push(Event::HeadsNoted(id));
        self.stated.entry(id).and_modify(|is_noted| *is_noted = true);
        node.stir(id);
    }
}
