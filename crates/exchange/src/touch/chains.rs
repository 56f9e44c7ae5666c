//! Saying in few bytes which ticks a plant holds, and finding out whether another holds them all.
//!
//! A full tip takes 70 bytes, and a seal's number three. So a summary has a number for each plant's chain, and one sum
//! of those seals' ids. The asker adds up its own seals of the same numbers, which it remembers for a while.

use crate::message::ChainTip;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::{SealNumber, Tip, WriterId, cbor_struct};

/// How many of each chain's latest seals are remembered.
const RECENT_MAX: usize = 1_024;
/// A summary that names more tips than this is not looked into.
const NAMED_MAX: usize = 20_000;

/// What a node holds of the plants' chains.
pub(crate) trait Holdings {
    fn admitted_tips(&self, writer: WriterId) -> Vec<Tip>;
    /// Whether the tick is admitted, or is held for good without that.
    fn has_for_good(&self, writer: WriterId, tip: Tip) -> bool;
    /// The ticks that are held unadmitted and go on from the log with no gap, the latest first. Orders are judged
    /// against them. With `durable`, they are only those that are on disk and that other plants will be given.
    fn unadmitted(&self, writer: WriterId, durable: bool) -> impl Iterator<Item = Tip>;
}

/// The ticks that one plant holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    /// The sum of the ids of the writers that `numbers` stands for.
    writers: u64,
    /// By ascending writer, with 0 for a chain that is in `named`.
    numbers: Vec<u64>,
    /// The sum of the ids of those seals.
    seals: u64,
    /// The tips of chains that have forked, and of ticks that are only shelved.
    named: Vec<ChainTip>,
}
cbor_struct!(Summary { writers, numbers, seals, named });

impl Summary {
    pub(super) fn sum_of_named(&self) -> u64 {
        self.named.iter().fold(0, |sum, (_, tip)| sum.wrapping_add(short(&tip.id.0)))
    }

    /// Leaves out the named tips if they have this sum, so that the asker has the same.
    pub(super) fn without(&self, named: u64) -> Summary {
        let named = if named == self.sum_of_named() { Vec::new() } else { self.named.clone() };
        Summary { named, numbers: self.numbers.clone(), ..*self }
    }
}

/// What remains to be found of a summary.
#[derive(Debug)]
pub(super) struct Lacking {
    numbered: Vec<(WriterId, SealNumber)>,
    /// The sum of their ids.
    seals: u64,
    named: Vec<ChainTip>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Found {
    All,
    NotYet,
    /// The numbers do not stand for the same seals here, or for ones that are remembered. Full tips will tell.
    Unclear,
}

/// Each chain's unadmitted ticks, so that they are listed once for all echoes.
pub(super) type Listed = BTreeMap<WriterId, Vec<Tip>>;

/// The latest admitted seals of one chain, each after the one before.
struct Recent {
    last: Tip,
    ids: VecDeque<u64>,
}

#[derive(Default)]
pub(super) struct Chains {
    recent: BTreeMap<WriterId, Recent>,
    writers: u64,
    /// The latest unadmitted tick of each chain that has been counted as held.
    relied_on: BTreeMap<WriterId, Tip>,
}

/// Ids are hashes, so any eight bytes of one stand for it.
fn short(id: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*id.first_chunk().expect("8 of 32 bytes"))
}

impl Chains {
    pub fn on_admitted(&mut self, writer: WriterId, tip: Tip, previous: Option<Tip>) {
        let recent = self.recent.entry(writer).or_insert_with(|| {
            self.writers = self.writers.wrapping_add(short(&writer.0));
            Recent { last: tip, ids: VecDeque::new() }
        });
        if previous != Some(recent.last) {
            if tip.number <= recent.last.number && !recent.ids.is_empty() {
                return;
            }
            recent.ids.clear();
        }
        recent.ids.truncate(RECENT_MAX - 1);
        recent.ids.push_front(short(&tip.id.0));
        recent.last = tip;
    }

    pub fn summary(&self, in_full: bool, holdings: &impl Holdings) -> Summary {
        let mut summary = Summary { writers: self.writers, ..Summary::default() };
        for writer in self.recent.keys().copied() {
            match holdings.admitted_tips(writer)[..] {
                [tip] if !in_full => {
                    summary.numbers.push(tip.number.0);
                    summary.seals = summary.seals.wrapping_add(short(&tip.id.0));
                }
                ref tips => {
                    summary.numbers.extend((!in_full).then_some(0));
                    summary.named.extend(tips.iter().map(|tip| (writer, *tip)));
                }
            }
            summary.named.extend(holdings.unadmitted(writer, true).next().map(|tip| (writer, tip)));
        }
        summary
    }

    /// None if its numbers are for other chains than those here.
    pub fn read(&self, Summary { writers, numbers, seals, named }: Summary) -> Option<Lacking> {
        let is_aligned = numbers.is_empty() || (writers, numbers.len()) == (self.writers, self.recent.len());
        let numbered = self.recent.keys().copied().zip(numbers.into_iter().map(SealNumber));
        (is_aligned && named.len() <= NAMED_MAX).then(|| Lacking {
            numbered: numbered.filter(|(_, number)| number.0 > 0).collect(),
            seals,
            named,
        })
    }

    /// Takes out of `lacking` what is held now.
    pub fn find(&mut self, lacking: &mut Lacking, holdings: &impl Holdings, listed: &mut Listed) -> Found {
        let (recent, mut is_unclear) = (&self.recent, false);
        let mut find_unadmitted = |writer, number, is_wanted: &dyn Fn(&Tip) -> bool| {
            let tips: &Vec<_> = listed.entry(writer).or_insert_with(|| holdings.unadmitted(writer, false).collect());
            let from = tips[tips.partition_point(|tip| tip.number > number)..].iter().copied();
            let tip = from.take_while(|tip| tip.number == number).find(is_wanted)?;
            self.relied_on.entry(writer).and_modify(|latest| *latest = tip.max(*latest)).or_insert(tip);
            Some(tip)
        };
        lacking.numbered.retain(|&(writer, number)| {
            let Recent { last, ids } = &recent[&writer];
            let id = match last.number.0.checked_sub(number.0) {
                Some(back) => ids.get(back as usize).copied().or_else(|| {
                    is_unclear = true;
                    None
                }),
                None => find_unadmitted(writer, number, &|_| true).map(|tip| short(&tip.id.0)),
            };
            lacking.seals = lacking.seals.wrapping_sub(id.unwrap_or(0));
            id.is_none()
        });
        lacking.named.retain(|&(writer, tip)| {
            !holdings.has_for_good(writer, tip) && find_unadmitted(writer, tip.number, &|it| *it == tip).is_none()
        });
        match (lacking.numbered.is_empty(), lacking.named.is_empty()) {
            (all_numbers, _) if is_unclear || (all_numbers && lacking.seals != 0) => Found::Unclear,
            (true, true) => Found::All,
            _ => Found::NotYet,
        }
    }

    /// Whether a tick that was counted as held has been dropped since, as one that waits only in memory may be.
    pub fn has_dropped_any(&mut self, holdings: &impl Holdings) -> bool {
        self.relied_on.retain(|writer, tip| !holdings.has_for_good(*writer, *tip));
        let is_dropped = |writer: &WriterId, tip: &mut Tip| {
            !holdings.unadmitted(*writer, false).take_while(|it| it.number >= tip.number).any(|it| it == *tip)
        };
        self.relied_on.extract_if(.., is_dropped).count() > 0
    }
}
