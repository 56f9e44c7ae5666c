//! The table of suffixes that peers have offered and this node lacks, in the order of fetching them.

use crate::LinkId;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, TransferId};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Tip, WriterId};

/// Offers in the table. Later ones are dropped, and found again by comparison.
const WANTS_MAX: usize = 100_000;

/// Why a suffix is wanted, most pressing first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    /// A tick, or a small suffix that a tick waits for.
    Cause,
    /// A tick or an order waits for it.
    Awaited,
    /// Its sender waits to hear that it is saved.
    Handed,
    /// This plant is to pass it on.
    Duty,
    /// It has been routed to this plant.
    Routed,
    /// It was only heard of, and its route will most likely still bring it.
    Spare,
}

impl Haste {
    pub const ALL: [Haste; 6] = [Self::Cause, Self::Awaited, Self::Handed, Self::Duty, Self::Routed, Self::Spare];
}

/// Each kind has lines of its own, since a plant that lags pulls no ticks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Tick,
    Shift,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Holder {
    /// It has offered the suffix to this node.
    Offers,
    /// It has only let it be known that it has the suffix.
    Has,
    /// It fell silent while it was sending.
    Doubted,
}

#[derive(Debug)]
struct Wanted {
    holders: Vec<(LinkId, Holder)>,
    haste: Haste,
    kind: Kind,
    rank: u64,
    size_bytes: Option<u64>,
}

/// The fetching of one chain, counted until what it brings has been admitted.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pull {
    pub link: LinkId,
    pub haste: Haste,
    /// The kind of pulls whose room it takes.
    pub counts_as: Haste,
    /// None unless a route has said it.
    pub size_bytes: Option<u64>,
    pub began_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Wants {
    wanted: BTreeMap<ChainTip, Wanted>,
    lines: [BTreeSet<(Haste, u64, ChainTip)>; 2],
    /// The transfer that is fetching each writer's chain, and its link.
    claims: BTreeMap<WriterId, (TransferId, LinkId)>,
    pulls: BTreeMap<TransferId, Pull>,
    is_stirred: bool,
}

impl Wants {
    pub fn len(&self) -> usize {
        self.wanted.len()
    }

    pub fn shifts(&self) -> usize {
        self.lines[Kind::Shift as usize].len()
    }

    /// Panics if a want could never end, and so would keep its chain from being fetched in any other way.
    pub fn check_invariants(&self, is_open: impl Fn(&LinkId) -> bool) {
        assert_eq!(self.lines.iter().map(BTreeSet::len).sum::<usize>(), self.wanted.len());
        for (tip, Wanted { holders, .. }) in &self.wanted {
            assert!(!holders.is_empty() && holders.iter().all(|(link, _)| is_open(link)), "{tip:?} is at {holders:?}");
        }
    }

    /// Something has changed that may let a pull start.
    pub fn stir(&mut self) {
        self.is_stirred = true;
    }

    pub fn take_stirred(&mut self) -> bool {
        std::mem::take(&mut self.is_stirred) && !self.wanted.is_empty()
    }

    /// `rank` orders the wants of one haste. That of a spare one is the time from which it may be fetched.
    pub fn want(&mut self, tip: ChainTip, kind: Kind, link: LinkId, holder: Holder, haste: Haste, rank: u64) {
        if self.wanted.len() >= WANTS_MAX && haste != Haste::Handed {
            return;
        }
        let wanted = self.wanted.entry(tip).or_insert_with(|| {
            self.lines[kind as usize].insert((haste, rank, tip));
            Wanted { holders: Vec::new(), haste, kind, rank, size_bytes: None }
        });
        match wanted.holders.iter_mut().find(|(known, _)| *known == link) {
            Some((_, known @ Holder::Has)) => *known = holder,
            Some(_) => {}
            None => wanted.holders.push((link, holder)),
        }
        self.hasten(tip, haste, rank);
        self.is_stirred |= haste != Haste::Spare;
    }

    pub fn set_size(&mut self, tip: ChainTip, size_bytes: u64) {
        self.wanted.entry(tip).and_modify(|wanted| wanted.size_bytes = Some(size_bytes));
    }

    pub fn size_bytes(&self, tip: ChainTip) -> Option<u64> {
        self.wanted.get(&tip)?.size_bytes
    }

    pub fn hasten(&mut self, tip: ChainTip, haste: Haste, rank: u64) {
        if let Some(wanted) = self.wanted.get_mut(&tip).filter(|wanted| haste < wanted.haste) {
            let line = &mut self.lines[wanted.kind as usize];
            line.remove(&(wanted.haste, wanted.rank, tip));
            line.insert((haste, rank, tip));
            (wanted.haste, wanted.rank, self.is_stirred) = (haste, rank, true);
        }
    }

    /// The wants of one haste and kind in their order, with their ranks.
    pub fn line(&self, haste: Haste, kind: Kind) -> impl Iterator<Item = (u64, ChainTip)> {
        let from = self.lines[kind as usize].range((haste, 0, (WriterId([0; 32]), FIRST_TIP))..);
        from.map_while(move |(of, rank, tip)| (*of == haste).then_some((*rank, *tip)))
    }

    fn of(&self, writer: WriterId) -> impl Iterator<Item = (Tip, &Wanted)> {
        self.wanted.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).map(|((_, tip), wanted)| (*tip, wanted))
    }

    pub fn holders(&self, tip: ChainTip) -> impl Iterator<Item = (LinkId, Holder)> {
        self.wanted.get(&tip).into_iter().flat_map(|wanted| wanted.holders.iter().copied())
    }

    /// The holders of any wanted tip of this chain.
    pub fn offerers(&self, writer: WriterId) -> impl Iterator<Item = (LinkId, Holder)> {
        self.of(writer).flat_map(|(_, wanted)| wanted.holders.iter().copied())
    }

    /// The wanted tips of this chain that the peer on `link` has.
    pub fn tips_at(&self, writer: WriterId, link: LinkId) -> Vec<Tip> {
        let is_there = |wanted: &Wanted| wanted.holders.iter().any(|(holder, _)| *holder == link);
        self.of(writer).filter(|(_, wanted)| is_there(wanted)).map(|(tip, _)| tip).collect()
    }

    /// Fetches this chain over `link` only once no other link has it to give.
    pub fn pass_over(&mut self, writer: WriterId, link: LinkId) {
        let chain = self.wanted.range_mut((writer, FIRST_TIP)..=(writer, LAST_TIP));
        let holders = chain.flat_map(|(_, wanted)| &mut wanted.holders);
        holders.filter(|(holder, _)| *holder == link).for_each(|(_, holder)| *holder = Holder::Doubted);
    }

    pub fn is_coming(&self, writer: WriterId) -> bool {
        self.sources(writer).next().is_some()
    }

    /// The links over which this chain is coming, or is to come.
    pub fn sources(&self, writer: WriterId) -> impl Iterator<Item = LinkId> {
        self.claim_of(writer).map(|(_, link)| link).into_iter().chain(self.offerers(writer).map(|(link, _)| link))
    }

    pub fn claim_of(&self, writer: WriterId) -> Option<(TransferId, LinkId)> {
        self.claims.get(&writer).copied()
    }

    /// None for a stream.
    pub fn pull(&self, transfer: TransferId) -> Option<Pull> {
        self.pulls.get(&transfer).copied()
    }

    pub fn pulls(&self) -> impl ExactSizeIterator<Item = (TransferId, Pull)> {
        self.pulls.iter().map(|(transfer, pull)| (*transfer, *pull))
    }

    /// No other transfer fetches these chains until this one is released. `pull` is none for a stream.
    pub fn claim(
        &mut self,
        writers: impl IntoIterator<Item = WriterId>,
        transfer: TransferId,
        link: LinkId,
        pull: Option<Pull>,
    ) {
        self.claims.extend(writers.into_iter().map(|writer| (writer, (transfer, link))));
        self.pulls.extend(pull.map(|pull| (transfer, pull)));
    }

    pub fn release(&mut self, writers: impl IntoIterator<Item = WriterId>, transfer: TransferId) {
        for writer in writers {
            if self.claim_of(writer).is_some_and(|(claim, _)| claim == transfer) {
                self.claims.remove(&writer);
            }
        }
        self.pulls.remove(&transfer);
        self.is_stirred = true;
    }

    fn remove(&mut self, tip: ChainTip) {
        if let Some(wanted) = self.wanted.remove(&tip) {
            self.lines[wanted.kind as usize].remove(&(wanted.haste, wanted.rank, tip));
        }
    }

    pub fn forget(&mut self, writer: WriterId, here: impl Fn(Tip) -> bool) {
        for tip in self.of(writer).map(|(tip, _)| tip).filter(|tip| here(*tip)).collect::<Vec<_>>() {
            self.remove((writer, tip));
        }
    }

    pub fn forget_link(&mut self, link: LinkId) {
        let held = self.wanted.iter().filter(|(_, wanted)| wanted.holders.iter().any(|(holder, _)| *holder == link));
        Vec::from_iter(held.map(|(tip, _)| *tip)).into_iter().for_each(|tip| self.forget_holder(tip, link));
    }

    pub fn forget_holder(&mut self, tip: ChainTip, link: LinkId) {
        let Some(wanted) = self.wanted.get_mut(&tip) else { return };
        wanted.holders.retain(|(holder, _)| *holder != link);
        if wanted.holders.is_empty() {
            self.remove(tip);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tip(writer: u8) -> ChainTip {
        (WriterId([writer; 32]), FIRST_TIP)
    }

    #[test]
    fn a_want_stands_in_the_line_of_its_most_pressing_reason_until_its_last_holder_goes() {
        let mut wants = Wants::default();
        wants.want(tip(1), Kind::Shift, LinkId(1), Holder::Has, Haste::Spare, 5);
        wants.want(tip(2), Kind::Shift, LinkId(1), Holder::Offers, Haste::Routed, 9);
        wants.want(tip(1), Kind::Shift, LinkId(2), Holder::Offers, Haste::Routed, 7);
        wants.want(tip(2), Kind::Shift, LinkId(3), Holder::Has, Haste::Spare, 1);
        let line =
            |wants: &Wants| Vec::from_iter(Haste::ALL.into_iter().flat_map(|haste| wants.line(haste, Kind::Shift)));
        assert_eq!(line(&wants), [(7, tip(1)), (9, tip(2))]);
        wants.hasten(tip(2), Haste::Awaited, 20);
        assert_eq!(line(&wants), [(20, tip(2)), (7, tip(1))]);
        wants.forget_link(LinkId(1));
        wants.forget_link(LinkId(3));
        assert_eq!((line(&wants), wants.len()), (vec![(7, tip(1))], 1));
    }
}
