//! Settling a shift that an order waits for, when the tree's reports on it are overdue.
//!
//! The [reports](crate::spread::holders) wait for every plant in reach, and a plant with a slow line, a hung disk or no hearing
//! is in reach. So the order's plant asks each plant itself, which also lets each fetch the shift from there. Once most
//! have the shift, the rest are given a little longer, and are then passed over. That costs them time and nothing else: a tick
//! that builds on the shift waits there until the shift has come.
//!
//! A whole site is never passed over. Each of its plants would fetch a copy of its own, over the one line that is too slow already.

use crate::message::{ChainTip, Message, hand};
use crate::{LinkId, Node};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Tip, WriterId};

/// Each may cost this plant one copy of a shift for every other plant.
const ASKING_MAX: usize = 16;
/// For so long, a plant that has been passed over is given no more time than most plants take.
const STRAGGLER_MS: u64 = 10_000;
/// No canvass begins for a while after a whole site was late. That grows fourfold if it recurs within four such rests, or 3 s.
const REST_MS: std::ops::RangeInclusive<u64> = 250..=30_000;
const RECURRING_MS: u64 = 3_000;

#[derive(Debug)]
enum Stage {
    /// The tree has had since then.
    Waiting(u64),
    Asking(Asking),
}

#[derive(Debug)]
struct Asking {
    since_ms: u64,
    holders: usize,
    lacking: BTreeSet<LinkId>,
    /// When the holders became half of the plants.
    half_ms: Option<u64>,
    /// A whole site has been late with it.
    was_held_up: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Canvasses {
    open: BTreeMap<ChainTip, Stage>,
    /// Each with when it was last given its full time in vain.
    stragglers: BTreeMap<LinkId, u64>,
    rest_ms: u64,
    rests_until_ms: u64,
    has_news: bool,
}

/// Whether these are all that are in reach of some site of several plants, other than this plant's.
fn are_a_site(node: &Node, lacking: &BTreeSet<LinkId>, plants: &BTreeSet<LinkId>, own_site: u64) -> bool {
    let site = |id: &LinkId| node.link(*id).and_then(|link| link.place).map(|place| place.site);
    let is_whole = |id: &LinkId| {
        let mates = Vec::from_iter(plants.iter().filter(|other| site(other) == site(id)));
        site(id) != Some(own_site) && mates.len() > 1 && mates.into_iter().all(|mate| lacking.contains(mate))
    };
    lacking.iter().any(is_whole)
}

impl Canvasses {
    pub fn begin(&mut self, tip: ChainTip, now_ms: u64) {
        self.open.entry(tip).or_insert(Stage::Waiting(now_ms));
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether a plant has answered since the last sweep.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// The plant on this link has this chain in its log through `tip`.
    pub fn on_held(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        for (_, stage) in self.open.range_mut((writer, crate::level::FIRST_TIP)..=(writer, tip)) {
            if let Stage::Asking(asking) = stage
                && asking.lacking.remove(&link)
            {
                (asking.holders, self.has_news) = (asking.holders + 1, true);
                self.stragglers.remove(&link);
            }
        }
    }

    /// Returns the suffixes that are to count as settled. In a storm every plant is behind, and none `may_ask`.
    pub fn sweep(
        &mut self,
        node: &mut Node,
        own_site: u64,
        is_spreading: impl Fn(ChainTip) -> bool,
        may_ask: bool,
    ) -> Vec<ChainTip> {
        let (now_ms, patience_ms) = (node.now_ms(), node.tuning().canvass_ms);
        self.has_news = false;
        self.open.retain(|tip, _| is_spreading(*tip));
        self.stragglers.retain(|_, late_ms| now_ms < *late_ms + STRAGGLER_MS);
        let is_fit = |id: &LinkId| node.links()[id].unfit.is_none();
        let plants = BTreeSet::from_iter(node.nearest_plants().into_iter().filter(is_fit));
        let round_trip_ms = |id: &LinkId| node.links()[id].pulse.least_round_trip_ms().unwrap_or(0);
        let farthest_ms = plants.iter().map(round_trip_ms).max().unwrap_or(0);
        let trees_turn_ms = 2 * farthest_ms + if self.stragglers.is_empty() { patience_ms } else { 0 };
        let may_ask = may_ask && !plants.is_empty() && now_ms >= self.rests_until_ms;
        let mut asked = self.open.values().filter(|stage| matches!(stage, Stage::Asking(_))).count();
        let mut settled = Vec::new();
        for (tip, stage) in &mut self.open {
            let asking = match stage {
                Stage::Waiting(since_ms) if may_ask && asked < ASKING_MAX && now_ms >= *since_ms + trees_turn_ms => {
                    asked += 1;
                    plants.iter().for_each(|id| node.send(*id, &Message::Offers(vec![hand(tip.0, tip.1)])));
                    let (since_ms, lacking) = (now_ms, plants.clone());
                    *stage = Stage::Asking(Asking { since_ms, holders: 1, lacking, half_ms: None, was_held_up: false });
                    continue;
                }
                Stage::Waiting(_) => continue,
                Stage::Asking(asking) => asking,
            };
            asking.lacking.retain(|id| plants.contains(id));
            if asking.holders == 1 && asking.lacking.is_empty() {
                *stage = Stage::Waiting(now_ms);
                continue;
            }
            // Half will do here, so that a slow site is noticed also where it is half of the fleet.
            asking.half_ms = asking.half_ms.or((asking.holders >= asking.lacking.len()).then_some(now_ms));
            let Some(half_ms) = asking.half_ms else { continue };
            let is_late = now_ms >= half_ms + (half_ms - asking.since_ms).max(patience_ms) + farthest_ms;
            if are_a_site(node, &asking.lacking, &plants, own_site) {
                if is_late && !std::mem::replace(&mut asking.was_held_up, true) && now_ms >= self.rests_until_ms {
                    let is_recurring = now_ms < self.rests_until_ms + RECURRING_MS.max(4 * self.rest_ms);
                    self.rest_ms = (4 * self.rest_ms * u64::from(is_recurring)).clamp(*REST_MS.start(), *REST_MS.end());
                    self.rests_until_ms = now_ms + self.rest_ms;
                }
            } else if asking.holders > asking.lacking.len()
                && (is_late || asking.lacking.iter().all(|id| self.stragglers.contains_key(id)))
            {
                self.stragglers.extend(asking.lacking.iter().filter(|_| is_late).map(|id| (*id, now_ms)));
                settled.push(*tip);
            }
        }
        settled
    }
}
