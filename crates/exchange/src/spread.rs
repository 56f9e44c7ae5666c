//! Getting tablets' suffixes to every plant, and knowing when a large one has got there.
//!
//! A small suffix is pushed by the plant where it enters the fleet. A large one is announced by each plant that
//! admits it, and is *spreading* until every plant in reach has announced it too. A tick that built on it before
//! then would wait behind it at the other plants, and so would all the ticks after that one.

use crate::intake::Origin;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::link::encode;
use crate::message::{ChainTip, Message, Offer, OfferKind};
use crate::offer::hand;
use crate::{Channel, Commit, Exchange, LinkId, Notice, Output};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::{LogPosition, Verified};

/// A tablet's suffix up to this size is pushed, and ticks may build on it at once.
pub(crate) const PUSH_BYTES_MAX: u64 = 16 << 10;
/// A plant that lacks a suffix which an order waits for is out of reach once it has announced nothing for this long,
/// or once it has been for this long both slow and among the last tenth of the plants to get it. In a storm every plant
/// has a long queue, and building on what one lacks would only put all later ticks behind that queue.
const STALLED_MS: u64 = 5_000;
const LAGGING_MS: u64 = 10_000;
/// A plant is slow if it takes longer than this over each large suffix.
const SLOW_SUFFIX_MS: u64 = 200;
/// Giving up on a plant that was only stalled keeps all ticks from it until it has every suffix that it lacked. So it is
/// waited for about as long as importing them would take it: this much more for each that is spreading, up to a limit.
const PATIENCE_MS_PER_SUFFIX: u64 = 20;
const PATIENCE_MS_MAX: u64 = 60_000;
/// After this long, a suffix is settled whoever lacks it.
const SPREAD_MS: u64 = 300_000;
/// Announcements gather for a millisecond for each suffix that is spreading, within these bounds, so that a storm costs few
/// packets.
const ANNOUNCE_MS_MIN: u64 = 5;
const ANNOUNCE_MS_MAX: u64 = 150;
/// In a fleet of more than twice this many plants, a suffix is first announced to this many near ones, and to the rest
/// this much later. By then they are fetching it from those, so the plant with the most tablets does not send each
/// shift to everyone.
const RELAYS: usize = 3;
const RELAYED_MS: u64 = 150;
const SAFE_TIPS_MAX: usize = 4;

/// How quickly another plant admits large suffixes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Pace {
    announced_ms: u64,
    /// Each announcement moves it on, up to the present. It falls behind while the plant is slow.
    earned_ms: u64,
}

impl Pace {
    pub fn on_announcement(&mut self, now_ms: u64) {
        self.announced_ms = now_ms;
        self.earned_ms = now_ms.min(self.earned_ms.max(now_ms.saturating_sub(2 * LAGGING_MS)) + SLOW_SUFFIX_MS);
    }
}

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

    pub fn wake_ms(&self) -> Option<u64> {
        let relayed_ms = self.relayed.front().map(|(due_ms, _)| *due_ms);
        relayed_ms.into_iter().chain((!self.unannounced.is_empty()).then_some(self.announce_ms)).min()
    }

    /// A plant that holds a suffix need not be told to hurry.
    fn concerns(&self, offer: &Offer, link: LinkId) -> bool {
        let lacks = |spreading: &Spreading| !spreading.holders.contains(&link);
        offer.kind != OfferKind::Hurry || self.spreading.get(&(offer.writer, offer.tip)).is_some_and(lacks)
    }

    fn has_writer(&self, writer: WriterId) -> bool {
        self.spreading.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).next().is_some()
    }
}

fn announcement(&(writer, tip): &ChainTip, spreading: &Spreading, kind: OfferKind) -> Offer {
    Offer { writer, tip, bytes: spreading.range.end.0 - spreading.range.start.0, kind }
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

    /// An order waits for the suffixes that start at these places: they jump the queue at the plants that lack them.
    pub fn hurry(&mut self, starts: &[LogPosition]) {
        for tip in starts.iter().flat_map(|start| self.spread.at(*start)).collect::<Vec<_>>() {
            let spreading = self.spread.spreading.get_mut(&tip).expect("its place goes with it");
            if spreading.hurried_ms.is_none() {
                spreading.hurried_ms = Some(self.now.steady_ms);
                self.spread.unannounced.push(announcement(&tip, spreading, OfferKind::Hurry));
            }
        }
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

    fn relay(&mut self, tip: ChainTip) {
        let near = self.nearest_plants();
        let is_it = |offer: &Offer| (offer.writer, offer.tip) == tip && offer.kind == OfferKind::Announce;
        let Some(index) = self.spread.unannounced.iter().position(is_it).filter(|_| near.len() > 2 * RELAYS) else {
            return;
        };
        let offer = self.spread.unannounced.remove(index);
        near[..RELAYS].iter().for_each(|link| self.send(*link, &Message::Offers(vec![offer])));
        self.spread.relayed.push_back((self.now.steady_ms + RELAYED_MS, offer));
    }

    pub(crate) fn join_mesh(&mut self, link: LinkId) {
        self.spread.mesh.push(link);
        let offers: Vec<_> = self
            .spread
            .spreading
            .iter()
            .map(|(tip, spreading)| announcement(tip, spreading, OfferKind::Announce))
            .collect();
        for offers in offers.chunks(10_000) {
            self.send(link, &Message::Offers(offers.to_vec()));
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

    pub(crate) fn note_safe(&mut self, link: LinkId, writer: WriterId, tip: Tip) {
        let other = self.links.get(&link).is_some_and(|link| link.peer.id() != self.me);
        let noted = self.spread.safe.get(&writer).is_some_and(|safe| safe.contains(&tip));
        if other && !noted && self.holds(writer, tip) {
            let safe = self.spread.safe.entry(writer).or_default();
            safe.insert(0, tip);
            safe.truncate(SAFE_TIPS_MAX);
        }
    }

    /// The latest seal up to `tip` that two plants are known to hold.
    pub(crate) fn safe_through(&self, writer: WriterId, tip: Tip) -> Option<Tip> {
        let snapshot = self.host.store().snapshot();
        let on_one_branch = |safe: &&Tip| snapshot.descends(writer, tip.max(**safe), tip.min(**safe)).unwrap_or(false);
        self.spread.safe.get(&writer)?.iter().filter(on_one_branch).map(|safe| tip.min(*safe)).max()
    }

    /// A tablet has handed over a tip that no second plant is known to hold, as after a restart. It learns the
    /// answer when it next asks.
    pub(crate) fn ask_for_second_copy(&mut self, asker: LinkId, writer: WriterId, tip: Tip) {
        let by_tablet = self.links.get(&asker).is_some_and(|link| link.peer.role() == Role::Tablet);
        if let Some(link) = self
            .nearest_plants()
            .first()
            .copied()
            .filter(|_| by_tablet && !self.roots.contains(&writer) && !self.spread.has(writer, tip))
        {
            self.send(link, &Message::Offers(vec![hand(writer, tip)]));
        }
    }

    pub(crate) fn announce(&mut self) {
        while let Some((_, offer)) = self.spread.relayed.pop_front_if(|(due_ms, _)| *due_ms <= self.now.steady_ms) {
            self.spread.unannounced.push(offer);
        }
        if self.spread.unannounced.is_empty() || self.now.steady_ms < self.spread.announce_ms {
            return;
        }
        self.spread.announce_ms =
            self.now.steady_ms + (self.spread.len() as u64).clamp(ANNOUNCE_MS_MIN, ANNOUNCE_MS_MAX);
        let all = std::mem::take(&mut self.spread.unannounced);
        for link in self.spread.mesh.clone() {
            let offers: Vec<_> = all.iter().filter(|offer| self.spread.concerns(offer, link)).copied().collect();
            if !offers.is_empty() {
                self.send_bytes(link, Channel::Urgent, encode(0, &Message::Offers(offers)));
            }
        }
    }

    pub(crate) fn sweep_spread(&mut self) {
        let now_ms = self.now.steady_ms;
        let mesh = self.spread.mesh.iter().filter_map(|id| Some((*id, self.links.get(id)?)));
        let in_reach = mesh.filter(|(_, link)| link.peer_ready && link.is_responsive(now_ms));
        let in_reach: Vec<_> = in_reach.map(|(id, link)| (id, link.pace)).collect();
        let (had, since_ms) = self.spread.reach;
        let patience_ms = (self.spread.len() as u64 * PATIENCE_MS_PER_SUFFIX).min(PATIENCE_MS_MAX);
        let (stalled_ms, lagging_ms) = (STALLED_MS + patience_ms, LAGGING_MS + patience_ms);
        if in_reach.len() < had && now_ms < since_ms + patience_ms {
            return;
        }
        self.spread.reach = (in_reach.len(), now_ms);
        let (stalled, tenth) = (
            in_reach.iter().filter(|(_, pace)| now_ms >= pace.announced_ms + stalled_ms).count(),
            in_reach.len().div_ceil(10),
        );
        let settled = self.spread.spreading.extract_if(.., |_, spreading| {
            if now_ms >= spreading.since_ms + SPREAD_MS {
                return true;
            }
            // This spares a storm's thousands the closer look.
            if spreading.holders.len() + stalled + tenth < in_reach.len() {
                return false;
            }
            let mut lacking = in_reach.iter().filter(|(link, _)| !spreading.holders.contains(link));
            let Some(hurried_ms) = spreading.hurried_ms else { return lacking.next().is_none() };
            let moving = lacking.filter(|(_, pace)| now_ms < hurried_ms.max(pace.announced_ms) + stalled_ms);
            let (moving, earned_ms) = moving.fold((0, 0), |(count, ms), (_, pace)| (count + 1, pace.earned_ms.max(ms)));
            let nearly_ms = (moving <= tenth).then(|| *spreading.nearly_ms.get_or_insert(now_ms));
            moving == 0 || nearly_ms.is_some_and(|nearly_ms| now_ms >= nearly_ms.max(earned_ms) + lagging_ms)
        });
        for (tip, Spreading { range, parts, .. }) in settled {
            self.spread.places.remove(&(range.start, tip));
            self.out.push_back(Output::Notice(Notice::Settled { start: Some(range.start), parts }));
        }
    }
}
