//! The tips that peers have shown or handed over, until this node has dealt with them.

use super::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, Floor};
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::{Tip, WriterId};

/// Tips that one peer may show and this node still lack.
const OWED_MAX: usize = 200_000;
/// Those of them that it has handed over, each of which costs a fetch and an answer.
pub(super) const HANDED_MAX: usize = 20_000;
/// A peer may have many links, so theirs are added up each time one of them has this many more.
const OWED_STEP: usize = 256;
/// The longest that an outcome waits for a suffix whose cause has come to be admitted.
const RETRY_PATIENCE_MS: u64 = 5_000;

#[derive(Debug, Default)]
pub(crate) struct Owed {
    /// True where the peer waits for an outcome.
    tips: BTreeMap<(WriterId, Tip, LinkId), bool>,
    /// For tablets' hand-overs, the number above which the peer has packs that it has yet to send.
    floors: BTreeMap<(LinkId, ChainTip), Floor>,
    /// Deferred tips that have no outcome yet, since their causes may be among the rest of what the link brings.
    postponed: BTreeMap<LinkId, Postponed>,
}

#[derive(Debug, Default)]
struct Postponed {
    tips: BTreeMap<ChainTip, bool>,
    /// When the link last had anything else to bring.
    busy_ms: u64,
}

impl Owed {
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.tips.retain(|(_, _, owner), _| *owner != link);
        self.floors.retain(|(owner, _), _| *owner != link);
        self.postponed.remove(&link);
    }

    pub fn floor(&self, link: LinkId, tip: ChainTip) -> Option<Floor> {
        self.floors.get(&(link, tip)).copied()
    }

    pub fn set_floor(&mut self, link: LinkId, tip: ChainTip, floor: Floor) {
        self.floors.insert((link, tip), floor);
    }

    /// The tip has been answered for, or the peer has sent all that it has before it.
    pub fn clear_floor(&mut self, link: LinkId, tip: ChainTip) {
        self.floors.remove(&(link, tip));
    }

    pub fn has(&self, writer: WriterId, link: LinkId) -> bool {
        self.of(writer).any(|(_, owner)| owner == link)
    }

    /// The tips of this chain for which a peer waits for an outcome.
    pub fn handed(&self, writer: WriterId) -> impl Iterator<Item = (Tip, LinkId)> {
        self.of(writer).filter(move |(tip, link)| self.tips[&(writer, *tip, *link)])
    }

    pub fn of(&self, writer: WriterId) -> impl Iterator<Item = (Tip, LinkId)> {
        let range = (writer, FIRST_TIP, LinkId(0))..=(writer, LAST_TIP, LinkId(u64::MAX));
        self.tips.range(range).map(|((_, tip, link), _)| (*tip, *link))
    }

    /// Notes a tip that this node lacks, and whether the peer has `asked` for an outcome. On an error the link must be
    /// closed.
    pub fn add(
        &mut self,
        node: &mut Node,
        id: LinkId,
        (writer, tip): ChainTip,
        asked: bool,
    ) -> Result<(), &'static str> {
        let link = &node.links()[&id];
        if (1 + if asked { link.opening.handed } else { link.opening.owed }).is_multiple_of(OWED_STEP) {
            let theirs = node.links().values().filter(|other| other.peer.id() == link.peer.id()).map(|it| &it.opening);
            let (owed, handed) = theirs.fold((0, 0), |(owed, handed), it| (owed + it.owed, handed + it.handed));
            if owed >= OWED_MAX || handed >= HANDED_MAX {
                return Err("too many tips are outstanding");
            }
        }
        let opening = node.opening_mut(id).expect("it was just found");
        let was_asked = self.tips.entry((writer, tip, id)).or_insert_with(|| {
            opening.owed += 1;
            false
        });
        opening.handed += usize::from(asked && !*was_asked);
        *was_asked |= asked;
        Ok(())
    }

    /// Whether the peer asked for an outcome. None if the tip was not owed.
    pub fn remove(&mut self, node: &mut Node, id: LinkId, (writer, tip): ChainTip) -> Option<bool> {
        let asked = self.tips.remove(&(writer, tip, id))?;
        if let Some(opening) = node.opening_mut(id) {
            (opening.owed, opening.handed) = (opening.owed - 1, opening.handed - usize::from(asked));
        }
        Some(asked)
    }

    pub fn postpone(&mut self, id: LinkId, tip: ChainTip, asked: bool, now_ms: u64) {
        let postponed = self.postponed.entry(id).or_default();
        postponed.busy_ms = now_ms;
        *postponed.tips.entry(tip).or_default() |= asked;
    }

    /// The writers of the tips that are owed.
    pub fn writers(&self) -> std::collections::BTreeSet<WriterId> {
        self.tips.keys().map(|(writer, ..)| *writer).collect()
    }

    pub fn postponed_links(&self) -> Vec<LinkId> {
        self.postponed.keys().copied().collect()
    }

    pub fn has_postponed(&self, id: LinkId) -> bool {
        self.postponed.contains_key(&id)
    }

    /// The postponed tips, once the link has nothing more to bring and none of their chains `is_retrying`.
    pub fn take_postponed(
        &mut self,
        id: LinkId,
        is_busy: bool,
        is_retrying: impl Fn(WriterId) -> bool,
        now_ms: u64,
    ) -> Option<BTreeMap<ChainTip, bool>> {
        let Postponed { tips, busy_ms } = self.postponed.get_mut(&id)?;
        if is_busy {
            *busy_ms = now_ms;
        }
        if is_busy || (now_ms < *busy_ms + RETRY_PATIENCE_MS && tips.keys().any(|(writer, _)| is_retrying(*writer))) {
            return None;
        }
        self.postponed.remove(&id).map(|postponed| postponed.tips)
    }
}
