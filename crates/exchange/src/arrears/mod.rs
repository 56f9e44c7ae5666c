//! How far behind each other plant is.
//!
//! Now and then a plant sends the others a *tally*: how far each chain that has moved reaches here. Each says when it
//! holds all that. So a plant is known to hold the history up to its last confirmed tally, and nothing later.

#[cfg(test)]
mod tests;

use crate::LinkId;
use crate::message::ChainTip;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::{Tip, WriterId, cbor_struct};

/// The most chains in one tally.
const CHAINS_MAX: usize = 10_000;
/// A link with this many unconfirmed tallies gets no more. Once it has confirmed them, it is told of every chain.
const UNCONFIRMED_MAX: usize = 256;
/// What a peer may leave waiting here. It is past what a right one sends, even as it tells of every chain.
const AWAITED_MAX: usize = 2 * UNCONFIRMED_MAX;
/// A lack of this age is saved for the next start. Those that are saved are looked at as often.
const LASTING_MS: u64 = 5_000;

/// How far some chains reach at the sender.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    /// The start of each writer's id, and the number of its last seal.
    numbers: Vec<(u64, u64)>,
    /// A number does not tell one branch from another.
    forks: Vec<ChainTip>,
}
cbor_struct!(Tally { numbers, forks });

/// The moment before some history came, and how much had come before it. Suffixes count from this node's start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    /// Negative if that was before the steady clock began.
    at_ms: i64,
    suffixes: u64,
    entries: u64,
}

/// The history that this node holds and a plant is not known to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lack {
    pub age_ms: u64,
    pub suffixes: u64,
    pub entries: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Word {
    Tally(Tally),
    /// The sender now holds what this many more of the receiver's tallies name.
    Confirm(u64),
}

struct Peer {
    writer: WriterId,
    linked_ms: u64,
    /// Where each unconfirmed tally starts.
    unconfirmed: VecDeque<Mark>,
    /// Where the history starts that it has not been told of, if it has to be told of every chain.
    untold: Option<Mark>,
    /// What is still lacking here of its own tallies.
    awaited: VecDeque<Tally>,
}

pub(crate) struct Arrears {
    /// Each chain's highest seal here.
    numbers: BTreeMap<u64, (WriterId, u64)>,
    /// The chains that have moved since the last tally, and when the first did.
    moved: BTreeSet<WriterId>,
    moved_since: Option<Mark>,
    total: Mark,
    /// What a plant lacks that has not been met since this node started, which is all that there is.
    first: Option<Mark>,
    peers: BTreeMap<LinkId, Peer>,
    /// The plants that have left. None while nothing has come since.
    absent: BTreeMap<WriterId, Option<Mark>>,
    tally_ms: u64,
    saved: Vec<(WriterId, Mark)>,
    looked_ms: u64,
}

fn short(writer: WriterId) -> u64 {
    u64::from_le_bytes(*writer.0.first_chunk().expect("8 of 32 bytes"))
}

impl Arrears {
    /// The log has these tips and entries. It does not say when they came, so they count as new for all but the plants
    /// that an earlier start knew to be behind: each with the age of its lack, and the entries that there were before that.
    pub fn new(
        tips: impl Iterator<Item = ChainTip>,
        entries: u64,
        behind: impl Iterator<Item = (WriterId, u64, u64)>,
        now_ms: u64,
    ) -> Arrears {
        let total = Mark { at_ms: now_ms as i64, suffixes: 0, entries };
        let mark = |age_ms, before| Mark {
            at_ms: total.at_ms.saturating_sub_unsigned(age_ms),
            entries: entries.min(before),
            ..total
        };
        let saved = Vec::from_iter(behind.map(|(plant, age_ms, before)| (plant, mark(age_ms, before))));
        let numbers: BTreeMap<_, _> = tips.map(|(writer, tip)| (short(writer), (writer, tip.number.0))).collect();
        Arrears {
            first: (!numbers.is_empty()).then_some(total),
            numbers,
            moved: BTreeSet::new(),
            moved_since: None,
            total,
            peers: BTreeMap::new(),
            absent: saved.iter().map(|(plant, mark)| (*plant, Some(*mark))).collect(),
            tally_ms: 0,
            saved,
            looked_ms: now_ms,
        }
    }

    pub fn on_commit(&mut self, seals: impl Iterator<Item = ChainTip>, entries: u64, now_ms: u64) {
        for (writer, tip) in seals {
            let (_, number) = self.numbers.entry(short(writer)).or_insert((writer, 0));
            *number = tip.number.0.max(*number);
            self.moved.insert(writer);
        }
        if self.moved_since.is_none() {
            let mark = Mark { at_ms: now_ms as i64, ..self.total };
            self.absent.values_mut().chain([&mut self.first, &mut self.moved_since]).for_each(|since| {
                since.get_or_insert(mark);
            });
        }
        self.total.suffixes += 1;
        self.total.entries += entries;
    }

    /// The plant may have been wiped or restored, so it is asked about every chain.
    pub fn on_link_up(&mut self, link: LinkId, writer: WriterId, now_ms: u64) {
        let untold = self.lacks_since(writer).or(Some(Mark { at_ms: now_ms as i64, ..self.total }));
        let (unconfirmed, awaited) = Default::default();
        self.peers.insert(link, Peer { writer, linked_ms: now_ms, unconfirmed, untold, awaited });
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        if let Some(peer) = self.peers.remove(&link) {
            self.absent.insert(peer.writer, self.since(&peer));
        }
    }

    pub fn on_tally(&mut self, link: LinkId, tally: Tally) -> Result<(), &'static str> {
        let Some(peer) = self.peers.get_mut(&link) else { return Ok(()) };
        if peer.awaited.len() >= AWAITED_MAX || tally.numbers.len() > CHAINS_MAX {
            return Err("too many tallies are outstanding");
        }
        peer.awaited.push_back(tally);
        Ok(())
    }

    pub fn on_confirmed(&mut self, link: LinkId, tallies: u64) {
        if let Some(Peer { unconfirmed, .. }) = self.peers.get_mut(&link) {
            unconfirmed.drain(..tallies.min(unconfirmed.len() as u64) as usize);
        }
    }

    fn since(&self, peer: &Peer) -> Option<Mark> {
        peer.unconfirmed.front().copied().or(peer.untold).or(self.moved_since)
    }

    fn lacks_since(&self, plant: WriterId) -> Option<Mark> {
        let linked = self.peers.values().filter(|peer| peer.writer == plant).map(|peer| self.since(peer));
        let oldest = linked.reduce(|a, b| a.into_iter().chain(b).min());
        oldest.unwrap_or_else(|| self.absent.get(&plant).copied().unwrap_or(self.first))
    }

    /// Whether a plant other than `me` has said, on a link that is still open, that it holds all that was here at that time.
    pub fn is_confirmed_through(&self, at_ms: u64, me: WriterId) -> bool {
        let has_confirmed =
            |peer: &Peer| self.since(peer).is_none_or(|mark| mark.at_ms > at_ms.max(peer.linked_ms) as i64);
        self.peers.values().any(|peer| peer.writer != me && has_confirmed(peer))
    }

    /// None if the plant is known to hold all that this one does.
    pub fn lack(&self, plant: WriterId, now_ms: u64) -> Option<Lack> {
        let Mark { at_ms, suffixes, entries } = self.lacks_since(plant)?;
        let (suffixes, entries) = (self.total.suffixes - suffixes, self.total.entries - entries);
        Some(Lack { age_ms: at_ms.abs_diff(now_ms as i64).max(1), suffixes, entries })
    }

    /// Those of `plants` that have long been behind, as [`Arrears::new`] takes them, if that should be saved now.
    pub fn take_unsaved(
        &mut self,
        plants: impl Iterator<Item = WriterId>,
        now_ms: u64,
    ) -> Option<Vec<(WriterId, u64, u64)>> {
        if now_ms < self.looked_ms + LASTING_MS {
            return None;
        }
        self.looked_ms = now_ms;
        let age_ms = |mark: &Mark| mark.at_ms.abs_diff(now_ms as i64);
        let lacks = plants.filter_map(|plant| Some((plant, self.lacks_since(plant)?)));
        let lasting = Vec::from_iter(lacks.filter(|(_, mark)| age_ms(mark) >= LASTING_MS));
        let is_new = std::mem::replace(&mut self.saved, lasting) != self.saved;
        is_new.then(|| self.saved.iter().map(|(plant, mark)| (*plant, age_ms(mark), mark.entries)).collect())
    }

    /// Confirms the tallies whose history has all come. It stops at the first chain that is short, so waiting is free.
    pub fn take_confirmations(&mut self, holds: impl Fn(ChainTip) -> bool) -> Vec<(LinkId, Word)> {
        let reaches = |(writer, number): &mut (u64, u64)| self.numbers.get(writer).is_some_and(|it| it.1 >= *number);
        let is_held = |Tally { numbers, forks }: &mut Tally| {
            while numbers.pop_if(reaches).is_some() || forks.pop_if(|tip| holds(*tip)).is_some() {}
            numbers.is_empty() && forks.is_empty()
        };
        let confirm = |(link, Peer { awaited, .. }): (&LinkId, &mut Peer)| {
            let held = awaited.iter_mut().map(is_held).take_while(|is_held| *is_held).count();
            awaited.drain(..held);
            (held > 0).then_some((*link, Word::Confirm(held as u64)))
        };
        self.peers.iter_mut().filter_map(confirm).collect()
    }

    /// The tallies to send now. Those of what has moved are `gap_ms` apart.
    pub fn take_tallies(
        &mut self,
        tips: impl Fn(WriterId) -> Vec<Tip>,
        gap_ms: u64,
        now_ms: u64,
    ) -> Vec<(LinkId, Word)> {
        let moved = self.moved_since.take_if(|_| now_ms >= self.tally_ms + gap_ms).map(|since| {
            self.tally_ms = now_ms;
            (since, tallies(&Vec::from_iter(std::mem::take(&mut self.moved)), &tips))
        });
        let (mut all, mut words) = (None, Vec::new());
        for (link, peer) in &mut self.peers {
            let (since, tallies) = match (peer.untold, &moved) {
                (Some(since), _) if peer.unconfirmed.is_empty() => {
                    peer.untold = None;
                    let writers = || Vec::from_iter(self.numbers.values().map(|(writer, _)| *writer));
                    (since, &*all.get_or_insert_with(|| tallies(&writers(), &tips)))
                }
                (None, Some((since, tallies))) if peer.unconfirmed.len() < UNCONFIRMED_MAX => (*since, tallies),
                (_, moved) => {
                    peer.untold = peer.untold.or(moved.as_ref().map(|(since, _)| *since));
                    continue;
                }
            };
            peer.unconfirmed.extend(tallies.iter().map(|_| since));
            words.extend(tallies.iter().map(|tally| (*link, Word::Tally(tally.clone()))));
        }
        words
    }
}

fn tallies(writers: &[WriterId], tips: &impl Fn(WriterId) -> Vec<Tip>) -> Vec<Tally> {
    let tally = |writers: &[WriterId]| {
        let mut tally = Tally::default();
        for writer in writers.iter().copied() {
            match tips(writer)[..] {
                [tip] => tally.numbers.push((short(writer), tip.number.0)),
                ref tips => tally.forks.extend(tips.iter().map(|tip| (writer, *tip))),
            }
        }
        tally
    };
    writers.chunks(CHAINS_MAX).map(tally).collect()
}
