//! Knowing when a large suffix has reached every plant.
//!
//! Until then it is *spreading*. A tick that built on it would wait behind it at the other plants, and so would all
//! the ticks after that one. A plant tells its neighbours in [the tree](Tree) once it *covers* the suffix: it has it,
//! and so have all plants on its side of that edge. So a suffix costs each plant a few reports, in any size of fleet.

#[cfg(test)]
mod tests;

use crate::LinkId;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, Offer, OfferKind};
use crate::spread::sites::Tree;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_history::{Tip, WriterId, cbor_enum};
use twinlaw_store::LogPosition;

/// An order stops waiting for a neighbour that has admitted nothing for this long. One that is only slow is waited for,
/// since ticks would otherwise stand behind its whole queue.
const STALLED_MS: u64 = 5_000;
/// When a neighbour is lost, suffixes go on spreading for this long for each of them, up to a limit. It may only have
/// stalled, and would then get no tick until it had all of them. If an order waits, the limit is `STALLED_MS`.
const PATIENCE_MS_PER_SUFFIX: u64 = 20;
const PATIENCE_MS_MAX: u64 = 60_000;
/// After the tree changes, nothing is reported for this long, since plants may still be looking for their new places.
const CALM_MS: u64 = 1_500;
/// By then the mates of a plant that has caught up have mostly had the same backlog.
const UNANNOUNCED_MS: u64 = 15_000;
/// After this long, a suffix is settled whoever lacks it.
const SPREAD_MS: u64 = 300_000;
/// Suffixes that are only heard of. Past this, a neighbour reports again when this plant announces its own copy.
const KNOWN_MAX: usize = 100_000;

/// Whom a report speaks for. The tree may have changed since it was made, so its edge does not tell that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cover {
    /// The sender and the plants that hang under it.
    Branch,
    /// The same, from a hub.
    Site,
    Fleet,
}
cbor_enum!(Cover, "a kind of cover" { 0 => Branch, 1 => Site, 2 => Fleet });

#[derive(Debug, Default)]
struct Suffix {
    /// Its place in this plant's log, once it is there.
    range: Option<Range<LogPosition>>,
    covered: Vec<(LinkId, Cover)>,
    told: Vec<(LinkId, Cover)>,
    since_ms: u64,
    is_unannounced: bool,
    /// Since when an order, here or at another plant, has waited for it.
    hurried_ms: Option<u64>,
    /// A [canvass](crate::canvass) has shown that only stragglers lack it.
    is_canvassed: bool,
    /// Its parts, if a tablet handed it to this plant.
    parts: Vec<String>,
}

#[derive(Debug)]
pub(crate) enum Step {
    Tell(LinkId, Offer),
    Settled(LogPosition, Vec<String>),
}

fn tell(link: LinkId, (writer, tip): ChainTip, kind: OfferKind) -> Step {
    Step::Tell(link, Offer { writer, tip, kind })
}

#[derive(Debug, Default)]
pub(crate) struct Holders {
    suffixes: BTreeMap<ChainTip, Suffix>,
    /// Those in the log, in its order. A suffix from a file may have several tablets' chains.
    places: BTreeMap<(LogPosition, ChainTip), LogPosition>,
    bytes: u64,
    tree: Tree,
    /// The neighbours that are waited for, and when each last reported anything.
    awaited: BTreeMap<LinkId, u64>,
    lost_ms: u64,
    patient_until_ms: u64,
    calm_ms: u64,
    stirred: BTreeSet<ChainTip>,
    steps: Vec<Step>,
}

fn size_bytes(range: &Range<LogPosition>) -> u64 {
    range.end.0 - range.start.0
}

impl Holders {
    /// How many suffixes are spreading.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_spreading(&self, tip: ChainTip) -> bool {
        self.suffixes.get(&tip).is_some_and(|suffix| suffix.range.is_some())
    }

    /// Whether any suffix of this chain is spreading, here or at a neighbour.
    pub fn has_writer(&self, writer: WriterId) -> bool {
        self.suffixes.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).next().is_some()
    }

    pub fn is_hurried(&self, tip: ChainTip) -> bool {
        self.suffixes.get(&tip).is_some_and(|suffix| suffix.hurried_ms.is_some())
    }

    /// The spreading suffixes that start at this place in the log.
    pub fn at(&self, start: LogPosition) -> impl Iterator<Item = ChainTip> {
        let from = self.places.range((start, (WriterId([0; 32]), FIRST_TIP))..);
        from.map_while(move |((place, tip), _)| (*place == start).then_some(*tip))
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<LogPosition>> {
        self.places.iter().map(|((start, _), end)| *start..*end)
    }

    pub fn announcements(&self) -> impl Iterator<Item = Offer> {
        self.places.keys().map(|(_, (writer, tip))| Offer { writer: *writer, tip: *tip, kind: OfferKind::Announce })
    }

    fn heard_of(&mut self, tip: ChainTip, now_ms: u64) -> Option<&mut Suffix> {
        let has_room = self.suffixes.len() < KNOWN_MAX || self.suffixes.contains_key(&tip);
        has_room.then(|| self.suffixes.entry(tip).or_insert_with(|| Suffix { since_ms: now_ms, ..Suffix::default() }))
    }

    fn unplace(&mut self, tip: ChainTip, range: &Range<LogPosition>) {
        self.places.remove(&(range.start, tip));
        self.bytes -= size_bytes(range);
    }

    /// A suffix has been committed here, and starts to spread.
    pub fn begin(&mut self, tip: ChainTip, range: Range<LogPosition>, now_ms: u64) {
        let suffix = self.suffixes.entry(tip).or_default();
        suffix.since_ms = now_ms;
        if let Some(earlier) = suffix.range.replace(range.clone()) {
            self.unplace(tip, &earlier);
        }
        self.places.insert((range.start, tip), range.end);
        self.bytes += size_bytes(&range);
        let earlier = self.suffixes.extract_if((tip.0, FIRST_TIP)..tip, |_, suffix| suffix.range.is_none());
        earlier.for_each(drop);
        self.stirred.insert(tip);
    }

    /// Lets the neighbours fetch a suffix from here, should its route fail.
    pub fn announce(&mut self, tip: ChainTip) {
        self.steps.extend(self.tree.neighbours().map(|link| tell(link, tip, OfferKind::Announce)));
    }

    /// Leaves that to [`Holders::announce_late`].
    pub fn put_off_announcing(&mut self, tip: ChainTip) {
        self.suffixes.entry(tip).and_modify(|suffix| suffix.is_unannounced = true);
    }

    /// A neighbour at which a suffix settled long ago says so only when that is announced.
    pub fn announce_late(&mut self, now_ms: u64) {
        let old = self.suffixes.iter_mut().filter(|(_, suffix)| now_ms >= suffix.since_ms + UNANNOUNCED_MS);
        let due = old.filter_map(|(tip, suffix)| std::mem::take(&mut suffix.is_unannounced).then_some(*tip));
        Vec::from_iter(due).into_iter().for_each(|tip| self.announce(tip));
    }

    pub fn set_parts(&mut self, tip: ChainTip, parts: Vec<String>) {
        self.suffixes.entry(tip).and_modify(|suffix| suffix.parts = parts);
    }

    fn on_progress(&mut self, link: LinkId, now_ms: u64) {
        self.awaited.entry(link).and_modify(|reported_ms| *reported_ms = now_ms);
    }

    /// A neighbour covers this suffix, and so each earlier one of its chain. `is_here` if it is in this plant's log.
    pub fn on_covered(&mut self, link: LinkId, (writer, tip): ChainTip, cover: Cover, is_here: bool, now_ms: u64) {
        self.on_progress(link, now_ms);
        if !is_here {
            self.heard_of((writer, tip), now_ms);
        }
        for (tip, suffix) in self.suffixes.range_mut((writer, FIRST_TIP)..=(writer, Tip { id: LAST_TIP.id, ..tip })) {
            if !suffix.covered.contains(&(link, cover)) {
                suffix.covered.push((link, cover));
                self.stirred.insert(*tip);
            }
        }
    }

    /// A neighbour has announced a suffix that is not settled here. It may have had no room for an earlier report.
    pub fn on_announced(&mut self, link: LinkId, tip: ChainTip, now_ms: u64) {
        self.on_progress(link, now_ms);
        self.heard_of(tip, now_ms).into_iter().for_each(|suffix| suffix.told.retain(|(told, _)| *told != link));
        self.stirred.insert(tip);
    }

    /// An order waits for this suffix. True if that is news.
    pub fn hurry(&mut self, tip: ChainTip, now_ms: u64) -> bool {
        self.stirred.insert(tip);
        self.heard_of(tip, now_ms).filter(|it| it.hurried_ms.is_none()).map(|it| it.hurried_ms = Some(now_ms)).is_some()
    }

    pub fn pass_over_stragglers(&mut self, tip: ChainTip) {
        self.suffixes.entry(tip).and_modify(|suffix| suffix.is_canvassed = true);
        self.stirred.insert(tip);
    }

    /// `in_reach` tells the neighbours that can be waited for.
    pub fn set_tree(&mut self, tree: &Tree, in_reach: impl Fn(LinkId) -> bool, now_ms: u64) {
        let awaited: BTreeSet<_> = tree.neighbours().filter(|link| in_reach(*link)).collect();
        if self.tree == *tree && awaited.iter().eq(self.awaited.keys()) {
            return;
        }
        if self.awaited.keys().any(|link| !awaited.contains(link)) {
            self.lost_ms = now_ms;
            self.patient_until_ms = now_ms + (self.len() as u64 * PATIENCE_MS_PER_SUFFIX).min(PATIENCE_MS_MAX);
        }
        let role =
            |tree: &Tree, link| (tree.parent == Some(link), tree.hubs.contains(&link), tree.children.contains(&link));
        for link in tree.neighbours().filter(|link| role(tree, *link) != role(&self.tree, *link)) {
            let announcements = Vec::from_iter(self.announcements());
            self.steps.extend(announcements.into_iter().map(|offer| Step::Tell(link, offer)));
        }
        self.awaited = awaited.into_iter().map(|link| (link, *self.awaited.get(&link).unwrap_or(&now_ms))).collect();
        if self.tree != *tree && self.len() > 0 {
            self.calm_ms = now_ms + CALM_MS;
        }
        self.tree = tree.clone();
        self.sweep(now_ms);
    }

    /// Looks at every suffix again, for what only the passing of time changes.
    pub fn sweep(&mut self, now_ms: u64) {
        self.suffixes.retain(|_, suffix| suffix.range.is_some() || now_ms < suffix.since_ms + SPREAD_MS);
        self.stirred.extend(self.places.keys().map(|(_, tip)| *tip));
    }

    pub fn take_steps(&mut self, now_ms: u64) -> Vec<Step> {
        while let Some(tip) = self.stirred.pop_first() {
            self.advance(tip, now_ms);
        }
        std::mem::take(&mut self.steps)
    }

    fn advance(&mut self, tip: ChainTip, now_ms: u64) {
        let Some(suffix) = self.suffixes.get_mut(&tip) else { return };
        let Some(range) = suffix.range.clone() else { return };
        let is_overdue = suffix.is_canvassed || now_ms >= suffix.since_ms + SPREAD_MS;
        let is_done = |link: LinkId, needed: Cover| {
            let Some(reported_ms) = self.awaited.get(&link) else { return true };
            let has_stalled = suffix.hurried_ms.is_some_and(|ms| now_ms >= ms.max(*reported_ms) + STALLED_MS);
            is_overdue || has_stalled || suffix.covered.iter().any(|(by, cover)| *by == link && *cover >= needed)
        };
        let can_wait = suffix.hurried_ms.is_none() || now_ms < self.lost_ms + STALLED_MS;
        let is_patient = now_ms < self.patient_until_ms && can_wait && !is_overdue;
        let is_shaken = now_ms < self.calm_ms && !is_overdue;
        if is_patient || is_shaken || !self.tree.children.iter().all(|link| is_done(*link, Cover::Branch)) {
            return;
        }
        let (ours, needed) =
            if self.tree.parent.is_some() { (Cover::Branch, Cover::Fleet) } else { (Cover::Site, Cover::Site) };
        let is_settled = self.tree.above().all(|link| is_done(link, needed));
        let below = self.tree.children.iter().filter(|_| is_settled).map(|link| (*link, Cover::Fleet));
        for (link, cover) in self.tree.above().map(|link| (link, ours)).chain(below) {
            if !suffix.told.contains(&(link, cover)) {
                suffix.told.push((link, cover));
                self.steps.push(tell(link, tip, OfferKind::Covered(cover)));
            }
        }
        if is_settled {
            self.steps.push(Step::Settled(range.start, std::mem::take(&mut suffix.parts)));
            self.suffixes.remove(&tip);
            self.unplace(tip, &range);
        }
    }
}
