//! Getting what enters the fleet at this plant to every other.
//!
//! A tick or a tablet's small suffix is flooded along the tree of plants. A large suffix is routed, so that it crosses
//! to each site once and the work is shared, and the tree only carries word of it.

mod flood;
mod route;
mod safe;

pub(crate) use route::Route;

use crate::holders::{Cover, Step};
use crate::intake::Origin;
use crate::message::{ChainTip, Offer, OfferKind};
use crate::sites::Member;
use crate::{Commit, Exchange, LinkId, Notice, Output};
use std::collections::BTreeMap;
use std::ops::Range;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::{LogPosition, Verified};

/// A tablet's suffix up to this size is flooded, and ticks may build on it at once.
pub(crate) const PUSH_BYTES_MAX: u64 = 16 << 10;
/// A suffix past this size is never sent unasked. Up to it, it is in memory.
const UNASKED_BYTES_MAX: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Spread {
    /// The plants that a suffix is to be offered to once this one has it.
    duties: BTreeMap<ChainTip, Vec<Member>>,
    swept_ms: u64,
}

fn unasked_bytes(suffix: &Verified) -> Option<bytes::Bytes> {
    suffix
        .spool()
        .in_memory_bytes()
        .filter(|bytes| bytes.len() as u64 <= UNASKED_BYTES_MAX)
        .map(bytes::Bytes::copy_from_slice)
}

impl Exchange {
    /// The places in the log whose tablet runs a tick must not build on yet. The last is open-ended, since a commit
    /// that has not been looked at may be a large suffix.
    pub fn unsettled(&self) -> Vec<Range<LogPosition>> {
        let mut ranges: Vec<_> =
            self.holders.ranges().chain([self.node.view.position()..LogPosition(u64::MAX)]).collect();
        ranges.dedup();
        ranges
    }

    /// Whether the suffix that starts at this place in the log is spreading.
    pub fn is_spreading(&self, start: LogPosition) -> bool {
        self.holders.at(start).next().is_some()
    }

    pub(crate) fn begin_spread(&mut self, commit: &Commit) {
        let Some(last) = commit.suffix.seals().last().filter(|_| self.node.role == Role::Plant) else { return };
        if last.role == Role::Plant {
            self.spared.on_tick(last.writer == self.node.me, commit.new_entries);
        }
        let tablets = commit.suffix.seals().iter().filter(|seal| seal.role == Role::Tablet);
        for tip in tablets.map(|seal| (seal.writer, seal.tip)).collect::<BTreeMap<_, _>>() {
            if commit.suffix.size_bytes() > PUSH_BYTES_MAX || self.holders.has_writer(tip.0) {
                self.holders.begin(tip, commit.range.clone(), self.node.now.steady_ms);
            }
            if let Some(targets) = self.spread.duties.remove(&tip) {
                self.pass_along(Route { tip, from: self.node.start, targets, suffix: None }, false);
            }
        }
    }

    /// A suffix has entered here, from a tablet or a file.
    pub(crate) fn on_handed(&mut self, suffix: &Verified, origin: Origin) {
        let Some(seal) = suffix.seals().last() else { return };
        if self.node.role == Role::Tablet {
            return self.carrier.pass_on(&self.node, suffix);
        }
        let (tip, parts) = ((seal.writer, seal.tip), suffix.parts().map(str::to_owned).collect());
        if let Some(link) = origin.link.filter(|_| seal.role == Role::Tablet) {
            self.safe.await_second_copy(&self.node, link, tip);
        }
        if self.holders.is_spreading(tip) {
            self.holders.set_parts(tip, parts);
            self.start_route(tip, suffix);
        } else if seal.role == Role::Tablet && suffix.size_bytes() <= PUSH_BYTES_MAX {
            // The nearest plant's answer tells the tablet that two plants have it.
            let keeper = self.node.nearest_plants().first().copied().filter(|_| origin.link.is_some());
            self.flood(suffix, keeper.as_slice());
            self.node.out.push_back(Output::Notice(Notice::Settled { start: None, parts }));
        }
    }

    /// A plant says that it has a suffix that is, or was, spreading.
    pub(crate) fn on_report(&mut self, link: LinkId, Offer { writer, tip, kind }: Offer) {
        let (tip, now_ms) = ((writer, tip), self.node.now.steady_ms);
        let is_here = self.node.view.holds_seal(writer, tip.1).unwrap_or(false);
        match kind {
            OfferKind::Covered(cover) => self.holders.on_covered(link, tip, cover, is_here, now_ms),
            _ if !is_here || self.holders.is_spreading(tip) => self.holders.on_announced(link, tip, now_ms),
            _ => self.relay.tell(
                self.sites.tree(),
                link,
                Offer { writer, tip: tip.1, kind: OfferKind::Covered(Cover::Fleet) },
            ),
        }
    }

    pub(crate) fn on_held_by_plant(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        self.lone.note_shared(&self.node, link, writer, tip);
        // Plants' ticks are too many to note unasked, and tablets carry them only from files.
        if self.node.view.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Tablet) {
            self.safe.note(&mut self.node, link, writer, tip);
        }
    }

    pub(crate) fn advance_spread(&mut self) {
        let now_ms = self.node.now.steady_ms;
        if now_ms >= self.spread.swept_ms + self.node.config.tuning.spreading_look_ms {
            self.spread.swept_ms = now_ms;
            self.holders.sweep(now_ms);
            self.safe.sweep(&mut self.node);
            self.spread.duties.retain(|(writer, _), _| self.fetch.wants.is_coming(*writer));
        }
        for step in self.holders.take_steps(now_ms) {
            match step {
                Step::Tell(link, offer) => self.relay.tell(self.sites.tree(), link, offer),
                Step::Settled(start, parts) => {
                    self.node.out.push_back(Output::Notice(Notice::Settled { start: Some(start), parts }));
                }
            }
        }
        self.send_relayed();
    }
}
