//! Getting what enters the fleet at this plant to every other.
//!
//! A tick or a tablet's small suffix is flooded along the tree of plants. A large suffix is routed, so that it crosses
//! to each site once and the work is shared, and the tree only carries word of it.
//!
//! | module | job |
//! | --- | --- |
//! | `sites`, `places` | the tree of plants, and keeping this plant's place in it up to date |
//! | `spared`, `clog` | whether this plant is too busy to relay, or its line too slow |
//! | `flood`, `relay` | sending ticks and small suffixes along the tree |
//! | `beat`, `letters` | timing ticks to a busy hub's bundles, and sending answers and questions in those |
//! | `route` | sending a large suffix to each site once |
//! | `holders` | when every plant has a large suffix, so that ticks do not build on it too early |
//! | `tempo` | how long an order waits for others to share its tick |

mod beat;
mod clog;
mod flood;
pub(crate) mod holders;
pub(crate) mod letters;
mod places;
pub(crate) mod relay;
mod route;
pub(crate) mod sites;
mod spared;
mod tempo;
#[cfg(test)]
mod tests;

pub(crate) use flood::Relayed;
pub(crate) use route::{Route, Routed, Waybill};

use crate::fetch::Fetch;
use crate::intake::Origin;
use crate::message::{ChainTip, Offer, OfferKind};
use crate::{Commit, LinkId, Node, Notice};
use holders::{Cover, Holders, Step};
use relay::Relay;
use sites::Sites;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tempo::Tempo;
use twinlaw_history::Role;
use twinlaw_store::{LogPosition, Verified};

/// A tablet's suffix up to this size is flooded, and ticks may build on it at once. It travels among ticks, which wait
/// behind all such suffixes of a storm.
pub(crate) const PUSH_BYTES_MAX: u64 = 4 << 10;
/// A suffix past this size is never sent unasked. Up to it, it is in memory.
const UNASKED_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Spread {
    sites: Sites,
    spared: spared::Spared,
    clog: clog::Clog,
    is_place_stale: bool,
    /// When to look for another link to warm.
    warm_ms: u64,
    relay: Relay,
    tempo: Tempo,
    beat: beat::Beat,
    /// The plants whose last tick to be kept came along the tree, each with how many answers it waits for.
    asked_by_tree: BTreeMap<LinkId, u32>,
    holders: Holders,
    /// The links that have been sent their filler.
    warmed: BTreeSet<LinkId>,
    /// The routes that are to be passed on once this plant has their suffixes.
    duties: BTreeMap<ChainTip, Route>,
    swept_ms: u64,
}

fn unasked_bytes(suffix: &Verified) -> Option<bytes::Bytes> {
    suffix
        .spool()
        .in_memory_bytes()
        .filter(|bytes| bytes.len() as u64 <= UNASKED_BYTES_MAX)
        .map(bytes::Bytes::copy_from_slice)
}

impl Spread {
    pub fn new(node: &Node) -> Spread {
        Spread {
            sites: Sites::new(node.me(), node.start(), node.config().site.as_deref()),
            spared: Default::default(),
            clog: Default::default(),
            is_place_stale: false,
            warm_ms: 0,
            relay: Relay::new(node.start()),
            tempo: Default::default(),
            beat: Default::default(),
            asked_by_tree: BTreeMap::new(),
            holders: Default::default(),
            warmed: BTreeSet::new(),
            duties: BTreeMap::new(),
            swept_ms: 0,
        }
    }

    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    pub fn holders(&self) -> &Holders {
        &self.holders
    }

    pub fn wake_ms(&self) -> Option<u64> {
        self.relay.wake_ms()
    }

    pub fn unsettled(&self, node: &Node) -> Vec<Range<LogPosition>> {
        let mut ranges: Vec<_> = self.holders.ranges().chain([node.view().position()..LogPosition(u64::MAX)]).collect();
        ranges.dedup();
        ranges
    }

    /// Settles a suffix here without the reports that are still missing.
    pub fn pass_over_stragglers(&mut self, tip: ChainTip) {
        self.holders.pass_over_stragglers(tip);
    }

    pub fn is_spreading(&self, start: LogPosition) -> bool {
        self.holders.at(start).next().is_some()
    }

    pub fn on_commit(&mut self, node: &mut Node, fetch: &Fetch, commit: &Commit) {
        let Some(last) = commit.suffix.seals().last().filter(|_| node.role() == Role::Plant) else { return };
        if last.role == Role::Plant {
            self.spared.on_tick(last.writer == node.me(), commit.new_entries);
        }
        let tablets = commit.suffix.seals().iter().filter(|seal| seal.role == Role::Tablet);
        for tip in tablets.map(|seal| (seal.writer, seal.tip)).collect::<BTreeMap<_, _>>() {
            if commit.suffix.size_bytes() > PUSH_BYTES_MAX || self.holders.has_writer(tip.0) {
                self.holders.begin(tip, commit.range.clone(), node.now_ms());
                // Mates would take a backlog's shifts for a flood, and leave them out of the stream that has the ticks on top.
                match fetch.is_in_a_backlog(node, tip.0) {
                    true => self.holders.put_off_announcing(tip),
                    false => self.holders.announce(tip),
                }
            }
            if let Some(route) = self.duties.remove(&tip) {
                self.pass_along(node, Route { from: node.start(), ..route }, false);
            } else if fetch.is_pulling_unrouted(tip.0) && !fetch.is_flooded(node, &self.holders) {
                self.mend_route(node, tip, &commit.suffix);
            }
        }
    }

    /// A suffix has entered here, from a tablet or a file.
    pub fn on_handed(&mut self, node: &mut Node, fetch: &Fetch, suffix: &Verified, origin: Origin) {
        let Some(seal) = suffix.seals().last() else { return };

        let (tip, parts) = ((seal.writer, seal.tip), suffix.parts().map(str::to_owned).collect());

        if self.holders.is_spreading(tip) {
            self.holders.set_parts(tip, parts);
            self.start_route(node, fetch, tip, suffix);
        } else if seal.role == Role::Tablet && suffix.size_bytes() <= PUSH_BYTES_MAX {
            // The nearest plant's answer tells the tablet that two plants have it.
            let keeper = node.nearest_plants().first().copied().filter(|_| origin.link.is_some());
            match origin.is_passing.then(|| unasked_bytes(suffix)).flatten() {
                Some(bytes) => self.flood_passing(node, bytes, keeper),
                None => self.flood(node, suffix, keeper.as_slice(), &[]),
            }
            node.notify(Notice::Settled { start: None, parts });
        }
    }

    /// A plant says that it has a suffix that is, or was, spreading.
    pub fn on_report(&mut self, node: &Node, link: LinkId, Offer { writer, tip, kind }: Offer) {
        let (tip, now_ms) = ((writer, tip), node.now_ms());
        let is_here = node.has_seen(tip).is_yes();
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

    /// True if it has looked at what is spreading, as it does now and then.
    pub fn advance(&mut self, node: &mut Node, fetch: &Fetch) -> bool {
        let now_ms = node.now_ms();
        let is_due = now_ms >= self.swept_ms + node.tuning().spreading_look_ms;
        if is_due {
            self.swept_ms = now_ms;
            self.holders.sweep(now_ms);
            if !fetch.is_lagging(node) {
                self.holders.announce_late(now_ms);
            }

            self.duties.retain(|(writer, _), _| fetch.wants.is_coming(*writer));
        }
        for step in self.holders.take_steps(now_ms) {
            match step {
                Step::Tell(link, offer) => self.relay.tell(self.sites.tree(), link, offer),
                Step::Settled(start, parts) => {
                    node.notify(Notice::Settled { start: Some(start), parts });
                }
            }
        }
        is_due
    }
}
