//! Getting tablets' suffixes to every plant, and knowing when a large one has got there.
//!
//! A small suffix is pushed by the plant where it enters the fleet. A large one is announced by each plant that
//! admits it, and is *spreading* until every plant in reach has announced it too. A tick that built on it before
//! then would wait behind it at the other plants, and so would all the ticks after that one.

mod announce;
mod safe;
mod settle;

pub(crate) use settle::Pace;

use crate::intake::Origin;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, Offer, OfferKind};
use crate::{Commit, Exchange, LinkId, Notice, Output};
use announce::{ANNOUNCE_MS_MIN, announcement};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::{LogPosition, Verified};

/// A tablet's suffix up to this size is pushed, and ticks may build on it at once.
pub(crate) const PUSH_BYTES_MAX: u64 = 16 << 10;

#[derive(Debug)]
struct Spreading {
    range: Range<LogPosition>,
    holders: BTreeSet<LinkId>,
    since_ms: u64,
    /// Since when an order has waited for it, and since when only the last few plants have lacked it.
    hurried_ms: Option<u64>,
    nearly_ms: Option<u64>,
    /// Its parts, if a tablet handed it to this plant.
    parts: Vec<String>,
}

#[derive(Debug, Default)]
pub(crate) struct Spread {
    /// The standing links to other plants.
    pub mesh: Vec<LinkId>,
    spreading: BTreeMap<ChainTip, Spreading>,
    /// The same in log order. A suffix from a file may have several tablets' chains.
    places: BTreeMap<(LogPosition, ChainTip), LogPosition>,
    /// How many plants were in reach when suffixes were last let settle, and when that was.
    reach: (usize, u64),
    unannounced: Vec<Offer>,
    announce_ms: u64,
    /// Those that only the relays have been told of, with when the others are to be.
    relayed: VecDeque<(u64, Offer)>,
    /// The latest seals of each writer that this plant and another are known to hold.
    safe: BTreeMap<WriterId, Vec<Tip>>,
}

impl Spread {
    pub fn len(&self) -> usize {
        self.spreading.len()
    }

    pub fn has(&self, writer: WriterId, tip: Tip) -> bool {
        self.spreading.contains_key(&(writer, tip))
    }

    fn at(&self, start: LogPosition) -> impl Iterator<Item = ChainTip> {
        let from = self.places.range((start, (WriterId([0; 32]), FIRST_TIP))..);
        from.map_while(move |((place, tip), _)| (*place == start).then_some(*tip))
    }

    fn has_writer(&self, writer: WriterId) -> bool {
        self.spreading.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).next().is_some()
    }
}

impl Exchange {
    /// The places in the log whose tablet runs a tick must not build on yet. The last is open-ended, since a commit
    /// that has not been looked at may be a large suffix.
    pub fn unsettled(&self) -> Vec<Range<LogPosition>> {
        let places = self.spread.places.iter().map(|((start, _), end)| *start..*end);
        let mut ranges: Vec<_> = places.chain([self.view.position()..LogPosition(u64::MAX)]).collect();
        ranges.dedup();
        ranges
    }

    /// Whether the suffix that starts at this place in the log is spreading.
    pub fn is_spreading(&self, start: LogPosition) -> bool {
        self.spread.at(start).next().is_some()
    }

    pub(crate) fn begin_spread(&mut self, commit: &Commit) {
        if self.role != Role::Plant {
            return;
        }
        let tablets = commit.suffix.seals().iter().filter(|seal| seal.role == Role::Tablet);
        for (writer, tip) in tablets.map(|seal| (seal.writer, seal.tip)).collect::<BTreeMap<_, _>>() {
            if commit.suffix.size_bytes() <= PUSH_BYTES_MAX && !self.spread.has_writer(writer) {
                continue;
            }
            let spreading = Spreading {
                range: commit.range.clone(),
                holders: self.pulls.holders((writer, tip)).iter().copied().collect(),
                since_ms: self.now.steady_ms,
                hurried_ms: None,
                nearly_ms: None,
                parts: Vec::new(),
            };
            self.spread.unannounced.push(announcement(&(writer, tip), &spreading, OfferKind::Announce));
            if let Some(earlier) = self.spread.spreading.insert((writer, tip), spreading) {
                self.spread.places.remove(&(earlier.range.start, (writer, tip)));
            }
            self.spread.places.insert((commit.range.start, (writer, tip)), commit.range.end);
        }
    }

    /// A suffix has entered here, from a tablet or a file.
    pub(crate) fn on_handed(&mut self, suffix: &Verified, origin: Origin) {
        let Some(seal) = suffix.seals().last() else { return };
        if self.role == Role::Tablet {
            return self.pass_on(suffix);
        }
        let parts = suffix.parts().map(str::to_owned).collect();
        if let Some(spreading) = self.spread.spreading.get_mut(&(seal.writer, seal.tip)) {
            spreading.parts = parts;
            self.spread.announce_ms = self.spread.announce_ms.saturating_sub(ANNOUNCE_MS_MIN);
            self.relay((seal.writer, seal.tip));
        } else if seal.role == Role::Tablet && suffix.size_bytes() <= PUSH_BYTES_MAX {
            // The nearest plant's answer tells the tablet that two plants have it.
            let keeper = self.nearest_plants().first().copied().filter(|_| origin.link.is_some());
            let others: Vec<_> = self.spread.mesh.iter().copied().filter(|id| Some(*id) != keeper).collect();
            self.push(suffix, keeper.as_slice(), &others);
            self.out.push_back(Output::Notice(Notice::Settled { start: None, parts }));
        }
    }

    pub(crate) fn on_held_by_plant(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        for (_, spreading) in
            self.spread.spreading.range_mut((writer, FIRST_TIP)..=(writer, Tip { id: LAST_TIP.id, ..tip }))
        {
            spreading.holders.insert(link);
        }
        self.note_shared(link, writer, tip);
        // Plants' ticks are too many to note unasked, and tablets carry them only from files.
        if self.view.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Tablet) {
            self.note_safe(link, writer, tip);
        }
    }
}
