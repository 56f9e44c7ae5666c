//! Saying in few bytes which ticks a plant holds, and finding out whether another holds them all.
//!
//! A full tip takes 70 bytes, and a seal's number three. So a summary has a number for each plant's chain, and one sum
//! of those seals' ids. The asker adds up its own seals of the same numbers, which it remembers for a while.

use super::holdings::{Holdings, Span};
use crate::message::ChainTip;
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::{Hash, SealNumber, Tip, WriterId, cbor_struct};

/// How many of each chain's latest seals are remembered.
const RECENT_MAX: usize = 1_024;
/// A summary that names more than this is not looked into.
const NAMED_MAX: usize = 20_000;

/// What numbers cannot stand for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Named {
    /// The admitted tips of chains that have forked.
    tips: Vec<ChainTip>,
    /// The ticks that are only shelved.
    spans: Vec<Span>,
    /// The bundles that have an order which the log lacks.
    bundles: Vec<Hash>,
}
cbor_struct!(Named { tips, spans, bundles });

impl Named {
    /// Takes out what is on this plant's disk, and says whether that was all. It stops at the first that is not.
    pub fn is_saved(&mut self, holdings: &impl Holdings, is_shelved: impl Fn(ChainTip) -> bool) -> bool {
        let is_durable =
            |span: &Span| holdings.has_admitted(span.writer, span.last) || is_shelved((span.writer, span.last));
        while self.tips.pop_if(|(writer, tip)| holdings.has_admitted(*writer, *tip)).is_some() {}
        while self.spans.pop_if(|span| is_durable(span) && holdings.has_all(*span)).is_some() {}
        while self.bundles.pop_if(|bundle| holdings.has_had(*bundle)).is_some() {}
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.tips.len() + self.spans.len() + self.bundles.len()
    }
}

/// The orders that one plant holds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    /// The sum of the ids of the writers that `numbers` stands for.
    writers: u64,
    /// By ascending writer, with 0 for a chain that is in `named`.
    numbers: Vec<u64>,
    /// The sum of the ids of those seals.
    seals: u64,
    pub(super) named: Named,
}
cbor_struct!(Summary { writers, numbers, seals, named });

impl Summary {
    /// No less than it takes in a message.
    pub(super) fn size_bytes(&self) -> usize {
        9 * self.numbers.len() + 100 * (1 + self.named.len())
    }

    pub(super) fn sum_of_named(&self) -> u64 {
        let Named { tips, spans, bundles } = &self.named;
        // The factor is odd, so it loses no bit of the id, and it is not 1, so a span differs from an admitted tip.
        let spans = spans.iter().map(|span| short(&span.last.id.0).wrapping_mul(2 * span.after + 3));
        let names = tips.iter().map(|(_, tip)| &tip.id.0).chain(bundles.iter().map(|name| &name.0));
        names.map(short).chain(spans).fold(0, u64::wrapping_add)
    }

    /// Leaves out what is named if that has this sum, so that the asker has the same.
    pub(super) fn without(&self, named: u64) -> Summary {
        let named = if named == self.sum_of_named() { Named::default() } else { self.named.clone() };
        Summary { named, numbers: self.numbers.clone(), ..*self }
    }
}

/// What remains to be found of a summary.
#[derive(Debug)]
pub(super) struct Lacking {
    numbered: Vec<(WriterId, SealNumber)>,
    /// The sum of their ids.
    seals: u64,
    named: Named,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Found {
    All,
    NotYet,
    /// The numbers do not stand for the same seals here, or for ones that are remembered. Full tips will tell.
    Unclear,
}

/// The latest admitted seals of one chain, each after the one before.
struct Recent {
    last: Tip,
    ids: VecDeque<u64>,
}

#[derive(Default)]
pub(super) struct Chains {
    recent: BTreeMap<WriterId, Recent>,
    writers: u64,
    /// The highest number of each chain's unadmitted ticks that have been counted as held.
    relied_on: BTreeMap<WriterId, SealNumber>,
    /// The same for those that other plants have admitted, with the time of the latest echo that said so.
    admitted_elsewhere: BTreeMap<WriterId, (SealNumber, u64)>,
    /// How many of each bundle's runs are known to be no order that the log lacks.
    logged_runs: BTreeMap<Hash, usize>,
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

    pub fn summary(&mut self, in_full: bool, holdings: &impl Holdings) -> Summary {
        let mut summary = Summary { writers: self.writers, ..Summary::default() };
        for writer in self.recent.keys().copied() {
            match holdings.admitted_tips(writer)[..] {
                [tip] if !in_full => {
                    summary.numbers.push(tip.number.0);
                    summary.seals = summary.seals.wrapping_add(short(&tip.id.0));
                }
                ref tips => {
                    summary.numbers.extend((!in_full).then_some(0));
                    summary.named.tips.extend(tips.iter().map(|tip| (writer, *tip)));
                }
            }
        }
        summary.named.spans.extend(holdings.shelved());
        let before = std::mem::take(&mut self.logged_runs);
        for bundle in holdings.bundles() {
            let unlogged = holdings.unlogged_order(bundle, before.get(&bundle).copied().unwrap_or(0));
            summary.named.bundles.extend(unlogged.map(|_| bundle));
            self.logged_runs.insert(bundle, unlogged.unwrap_or(usize::MAX));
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

    /// The chains of which ticks are lacking, each with how many.
    pub fn gaps(&self, lacking: &Lacking) -> impl Iterator<Item = (WriterId, u64)> {
        let gap = |(writer, number): &(WriterId, SealNumber)| {
            (*writer, number.0.saturating_sub(self.recent[writer].last.number.0))
        };
        lacking.numbered.iter().map(gap).filter(|(_, ticks)| *ticks > 0)
    }

    /// Takes out of `lacking` what is held now.
    pub fn find(&mut self, lacking: &mut Lacking, sent_ms: u64, holdings: &impl Holdings) -> Found {
        let (recent, mut is_unclear) = (&self.recent, false);
        let mut rely_on = |span: Span, is_admitted_there: bool| {
            let is_held = holdings.has_all(span);
            if is_held && !holdings.has_admitted(span.writer, span.last) {
                let highest = self.relied_on.entry(span.writer).or_insert(span.last.number);
                *highest = span.last.number.max(*highest);
                if is_admitted_there {
                    let (number, said_ms) = self.admitted_elsewhere.entry(span.writer).or_insert((span.last.number, 0));
                    (*number, *said_ms) = (span.last.number.max(*number), sent_ms.max(*said_ms));
                }
            }
            is_held
        };
        lacking.numbered.retain(|&(writer, number)| {
            let Recent { last, ids } = &recent[&writer];
            let id = match last.number.0.checked_sub(number.0) {
                Some(back) => ids.get(back as usize).copied().or_else(|| {
                    is_unclear = true;
                    None
                }),
                None => {
                    let mut tips = holdings.waiting(writer, number).into_iter();
                    tips.find(|tip| rely_on(Span::through(writer, *tip), true)).map(|tip| short(&tip.id.0))
                }
            };
            lacking.seals = lacking.seals.wrapping_sub(id.unwrap_or(0));
            id.is_none()
        });
        lacking.named.tips.retain(|(writer, tip)| !rely_on(Span::through(*writer, *tip), true));
        lacking.named.spans.retain(|span| !rely_on(*span, false));
        lacking.named.bundles.retain(|bundle| !holdings.has_had(*bundle));
        match (lacking.numbered.is_empty(), lacking.named.len() == 0) {
            (all_numbers, _) if is_unclear || (all_numbers && lacking.seals != 0) => Found::Unclear,
            (true, true) => Found::All,
            _ => Found::NotYet,
        }
    }

    /// How far other plants have admitted the chains that only wait here, by the echoes since this time.
    pub fn admitted_elsewhere(&mut self, since_ms: u64) -> BTreeMap<WriterId, SealNumber> {
        self.admitted_elsewhere.retain(|_, (_, said_ms)| *said_ms >= since_ms);
        self.admitted_elsewhere.iter().map(|(writer, (number, _))| (*writer, *number)).collect()
    }

    /// Whether this unadmitted tick may have been counted as held.
    pub fn relies_on(&self, (writer, tip): ChainTip) -> bool {
        self.relied_on.get(&writer).is_some_and(|highest| tip.number <= *highest)
    }

    pub fn rely_on_none(&mut self) {
        self.relied_on.clear();
    }
}
