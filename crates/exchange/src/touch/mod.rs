//! Whether this plant has every order that a majority of the plants held a moment ago, so that it may release a part.
//!
//! It sends other plants the time by its own steady clock. Each echoes that time with a summary of the ticks that it
//! holds, and once this plant holds those too it has *heard* that plant as of that time. An echo that sat in a buffer
//! through a pause bears an old time, so it counts for nothing. Any two majorities have a plant in common.
//!
//! A machine can also be paused together with its clocks. So a release counts only on questions that were sent after it
//! came, and releases that come together share a round of them. A round does not wait for the one before.

mod chains;
mod events;
mod heard;
mod holdings;
mod lease;
mod pass;
#[cfg(test)]
mod tests;

pub(crate) use chains::Named;
pub(crate) use holdings::{Holdings, Span};
pub use lease::Lease;
pub(crate) use pass::{Track, Way};

use crate::LinkId;
use crate::message::ChainTip;
use crate::roster::Quorum;
use chains::{Chains, Found, Lacking, Summary};
use heard::Heard;
use pass::Pass;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use twinlaw_history::{WriterId, cbor_struct};

/// How old the news may be on which a release is judged. Users are promised this.
pub const TOUCH_MS: u64 = 5_000;
/// A large fleet's regular rounds are this far apart for each plant, up to a limit.
const ROUND_MS_PER_PLANT: u64 = 80;
const ROUND_MS_MAX: u64 = 3_000;
/// A plant is *worried* this long after a regular round has been due in vain. It then asks every other.
const WORRY_MS: u64 = 1_000;
/// How often echoes are looked at again while this plant lacks some of their ticks.
const LOOK_MS: u64 = 50;
const SELDOM_LOOK_MS: u64 = 250;
/// The same while a release waits. They are then looked at after each commit too. So this finds only deferred ticks, for
/// which the plant wakes anyway.
const HURRIED_LOOK_MS: u64 = 10;
/// The gap between rounds for releases is this share of the time that one takes, within these bounds.
const ROUNDS_UNDER_WAY: u64 = 8;
const HURRIED_GAP_MS: std::ops::RangeInclusive<u64> = 2..=20;
/// How soon a round that has failed at every plant is repeated.
const REPEAT_MS: u64 = 700;
/// A plant that owes this many answers is asked only that often.
const OWED_MAX: usize = 32;
/// A round that takes this much longer than expected is widened to every plant.
const LATE_MS: u64 = 50;
/// A round that begins this long before the site's beat is in time for it.
const LAST_CALL_MS: u64 = 6;
/// A plant whose answer is this late is asked on its own link, since the tree may be broken.
const LETTER_LATE_MS: u64 = 200;
/// The least time between two looks for ticks to chase.
const CHASE_GAP_MS: u64 = 25;
/// Echoes of one link that wait for their ticks.
const AWAITED_MAX: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ask {
    /// By the asker's steady clock.
    sent_ms: u64,
    /// The last summary was unclear, so this one should name each tip.
    in_full: bool,
    /// Stands for the tips that the asker would name itself, since a fork stays for good and need not be repeated.
    named: u64,
    /// It goes along the tree, and so does its echo.
    by_letter: bool,
    pass: Pass,
    pub track: Track,
}
cbor_struct!(Ask { sent_ms, in_full, named, by_letter, pass, track });

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Echo {
    sent_ms: u64,
    /// None from a plant that has yet to be ready with its disk.
    held: Option<Summary>,
    pass: Pass,
    pub track: Track,
}
cbor_struct!(Echo { sent_ms, held, pass, track });

impl Echo {
    /// It says only that its plant is not ready.
    pub fn is_empty(&self) -> bool {
        self.held.is_none()
    }

    pub fn size_bytes(&self) -> usize {
        self.held.as_ref().map_or(0, Summary::size_bytes)
    }
}

struct Peer {
    id: WriterId,
    asked_ms: Option<u64>,
    round_trip_ms: u64,
    /// The times of the first questions since which it has not been heard.
    owed: VecDeque<u64>,
    /// The time of the latest echo whose ticks are all held.
    heard_ms: Option<u64>,
    awaited: VecDeque<(u64, Lacking)>,
    /// The next question asks for full tips, and whether the last did.
    is_unclear: bool,
    was_unclear: bool,
    /// The latest that it has given.
    pass: Pass,
}

impl Peer {
    /// How long it would take to hear it, at the least.
    fn cost_ms(&self, now_ms: u64) -> u64 {
        self.round_trip_ms.max(self.owed.front().map_or(0, |asked_ms| now_ms - asked_ms))
    }

    fn answers_in_time(&self, now_ms: u64) -> bool {
        self.heard_ms.is_some() && self.cost_ms(now_ms) < self.round_trip_ms + LETTER_LATE_MS
    }

    /// True if it should be asked again at once.
    fn on_unclear(&mut self) -> bool {
        self.is_unclear = true;
        !self.was_unclear
    }
}

pub(crate) struct Touch {
    round_ms: u64,
    chains: Chains,
    peers: BTreeMap<LinkId, Peer>,
    heard: Heard,
    roster_changes: u64,
    changed_ms: u64,
    /// Echoes of an earlier time count for nothing.
    trusted_from_ms: u64,
    /// Shared by the leases that have been given out since then.
    is_withdrawn: Arc<AtomicBool>,
    /// When the last round of any kind began.
    asked_ms: Option<u64>,
    next_round_ms: u64,
    /// A release waits for the answers to questions that were sent after this time.
    wanted_after_ms: Option<u64>,
    /// When the last round for releases began, and whether it has been widened to every plant.
    hurried_ms: Option<u64>,
    is_widened: bool,
    /// How long the quickest majority was last expected to take.
    majority_ms: u64,
    /// When the next is due.
    hurry_ms: Option<u64>,
    next_beat_ms: Option<u64>,
    is_lagging: bool,
    looked_ms: u64,
    next_look_ms: u64,
    /// At that look, a release waited and the plant was well in touch.
    is_hurried: bool,
    chased_ms: u64,
    /// The links whose echoes wait for ticks, and those that are to be asked at once.
    awaiting: BTreeSet<LinkId>,
    urgent: BTreeSet<LinkId>,
    /// The latest question on each link that has yet to be answered.
    questions: BTreeMap<LinkId, Ask>,
    /// Those that have had only an empty echo. They get a full one as soon as this plant is ready.
    put_off: BTreeMap<LinkId, Ask>,
}

impl Touch {
    fn new(me: WriterId, round_ms: u64) -> Self {
        Touch {
            round_ms,
            chains: Chains::default(),
            peers: BTreeMap::new(),
            heard: Heard::new(me),
            roster_changes: 0,
            changed_ms: 0,
            trusted_from_ms: 0,
            is_withdrawn: Arc::default(),
            asked_ms: None,
            next_round_ms: 0,
            wanted_after_ms: None,
            hurried_ms: None,
            is_widened: false,
            majority_ms: 0,
            hurry_ms: None,
            next_beat_ms: None,
            is_lagging: false,
            looked_ms: 0,
            next_look_ms: 0,
            is_hurried: false,
            chased_ms: 0,
            awaiting: BTreeSet::new(),
            urgent: BTreeSet::new(),
            questions: BTreeMap::new(),
            put_off: BTreeMap::new(),
        }
    }

    pub fn set_quorums(&mut self, quorums: Vec<Quorum>, now_ms: u64) {
        self.changed_ms = now_ms;
        if self.wanted_after_ms.is_some() {
            self.hear_after(now_ms);
        }
        self.heard.set_quorums(quorums);
        self.roster_changes += 1;
        self.peers.values().for_each(|peer| self.heard.on_heard(peer.id, peer.heard_ms));
        // A plant that has just begun to count may be needed at once.
        self.next_look_ms = self.looked_ms;
    }

    /// A plant in doubt needs a majority without itself, or else every other plant.
    pub fn set_doubt(&mut self, is_in_doubt: bool) {
        self.heard.set_doubt(is_in_doubt);
    }

    /// Every order that this plant holds.
    pub fn account(&mut self, holdings: &impl Holdings) -> Named {
        self.chains.summary(true, holdings).named
    }

    pub fn on_link_up(&mut self, link: LinkId, id: WriterId) {
        let peer = Peer {
            id,
            asked_ms: None,
            round_trip_ms: u64::MAX,
            owed: VecDeque::new(),
            heard_ms: None,
            awaited: VecDeque::new(),
            is_unclear: false,
            was_unclear: false,
            pass: Pass::default(),
        };
        self.peers.insert(link, peer);
        self.urgent.insert(link);
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
        self.questions.remove(&link);
        self.put_off.remove(&link);
        self.awaiting.remove(&link);
        self.urgent.remove(&link);
    }

    /// While the site keeps a beat, questions go by letter.
    pub fn set_next_beat(&mut self, next_beat_ms: Option<u64>) {
        self.next_beat_ms = next_beat_ms;
    }

    /// A plant that is working off a backlog seldom looks at echoes, since it will not meet them soon.
    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }

    pub fn on_ask(&mut self, link: LinkId, ask: Ask) {
        // A letter may have been overtaken, or be from the time of an earlier link.
        let is_of_this_link = !ask.by_letter || ask.pass.link == link.0;
        if is_of_this_link && self.questions.get(&link).is_none_or(|other| other.sent_ms <= ask.sent_ms) {
            self.questions.insert(link, ask);
        }
    }

    /// Answers the questions that have come.
    fn take_echoes(&mut self, holdings: &impl Holdings) -> Vec<(LinkId, Echo, Way)> {
        let mut summaries = [None, None];
        let mut questions = std::mem::take(&mut self.put_off);
        questions.append(&mut self.questions);
        let answer = |(link, Ask { sent_ms, in_full, named, pass: shown, track, .. }): (LinkId, _)| {
            let held: &Summary =
                summaries[usize::from(in_full)].get_or_insert_with(|| self.chains.summary(in_full, holdings));
            let pass = Pass { link: link.0, roster: self.roster_changes };
            let way = if shown == pass { Way::of(!track.is_empty()) } else { Way::BehindRoster };
            (link, Echo { sent_ms, held: Some(held.without(named)), pass, track }, way)
        };
        questions.into_iter().map(answer).collect()
    }

    /// Answers them with only that this plant is not ready.
    fn take_empty_echoes(&mut self) -> Vec<(LinkId, Echo, Way)> {
        let answer =
            |(link, Ask { sent_ms, pass, track, .. })| (link, Echo { sent_ms, held: None, pass, track }, Way::Link);
        self.put_off.extend(&self.questions);
        std::mem::take(&mut self.questions).into_iter().map(answer).collect()
    }

    pub fn on_echo(&mut self, link: LinkId, Echo { sent_ms, held, pass, track }: Echo, now_ms: u64) {
        let has_asked = |peer: &&mut Peer| track.is_empty() && Some(sent_ms) <= peer.asked_ms;
        let Some(peer) = self.peers.get_mut(&link).filter(has_asked) else { return };
        peer.pass = peer.pass.max(pass);
        peer.round_trip_ms = now_ms - sent_ms;
        let Some(held) = held else {
            if sent_ms >= self.trusted_from_ms {
                self.heard.on_waiting(peer.id, sent_ms);
            }
            return;
        };
        match self.chains.read(held) {
            Some(lacking) => {
                // The oldest is the first to be met, and the newest is the one that a release can use.
                peer.awaited.truncate(AWAITED_MAX - 1);
                peer.awaited.push_back((sent_ms, lacking));
                self.awaiting.insert(link);
                let look_ms = if self.wanted_after_ms.is_some() { now_ms } else { self.looked_ms + LOOK_MS };
                self.next_look_ms = self.next_look_ms.min(look_ms);
            }
            None => self.urgent.extend(peer.on_unclear().then_some(link)),
        }
    }

    /// Has questions sent after this time, unless the plants have already been heard since.
    pub fn hear_after(&mut self, steady_ms: u64) {
        if self.wanted_after_ms.is_none() {
            // Echoes that have not been looked at would make their plants seem slow.
            self.next_look_ms = self.looked_ms;
        }
        self.wanted_after_ms = self.wanted_after_ms.max(Some(steady_ms.max(self.changed_ms)));
        self.hurry_ms = self.hurried_round().map(|(due_ms, _)| due_ms);
    }

    /// When the next round for releases is due, and whether that is because the last has failed.
    fn hurried_round(&mut self) -> Option<(u64, bool)> {
        let until_ms = self.until_ms();
        self.wanted_after_ms.take_if(|wanted_ms| *wanted_ms + TOUCH_MS < until_ms);
        let wanted_ms = self.wanted_after_ms?;
        Some(match self.hurried_ms {
            None => (wanted_ms + 1, false),
            Some(last_ms) if last_ms <= wanted_ms => {
                let gap_ms =
                    (self.majority_ms / ROUNDS_UNDER_WAY).clamp(*HURRIED_GAP_MS.start(), *HURRIED_GAP_MS.end());
                let last_call_ms =
                    self.next_beat_ms.map(|ms| ms.saturating_sub(LAST_CALL_MS)).filter(|ms| *ms > last_ms);
                ((last_ms + gap_ms).min(last_call_ms.unwrap_or(u64::MAX)).max(wanted_ms + 1), false)
            }
            Some(last_ms) if self.is_widened => (last_ms + REPEAT_MS, true),
            Some(last_ms) => (last_ms + REPEAT_MS.min(self.majority_ms.saturating_add(LATE_MS)), true),
        })
    }

    /// Forgets all that has been heard, and asks again.
    pub fn distrust(&mut self, now_ms: u64) {
        self.heard.forget();
        self.peers.values_mut().for_each(|peer| (peer.heard_ms, peer.awaited) = (None, VecDeque::new()));
        self.urgent.extend(self.peers.keys());
        self.chains.rely_on_none();
        std::mem::take(&mut self.is_withdrawn).store(true, SeqCst);
        self.trusted_from_ms = now_ms;
    }

    pub fn lease(&mut self, now_ms: u64) -> Lease {
        if self.until_ms() == u64::MAX {
            return Lease {
                until_ms: u64::MAX,
                changed_ms: 0,
                is_withdrawn: Arc::default(),
                admitted_elsewhere: BTreeMap::new(),
            };
        }
        let admitted_elsewhere = self.chains.admitted_elsewhere(now_ms.saturating_sub(TOUCH_MS));
        Lease {
            until_ms: self.until_ms(),
            changed_ms: self.changed_ms,
            is_withdrawn: self.is_withdrawn.clone(),
            admitted_elsewhere,
        }
    }

    /// The plant is in touch before this time.
    fn until_ms(&mut self) -> u64 {
        self.heard.until_ms()
    }

    /// These suffixes waited only in memory, and are about to be dropped unadmitted.
    pub fn on_dropped(&mut self, dropped: &[ChainTip], now_ms: u64) {
        if dropped.iter().any(|tick| self.chains.relies_on(*tick)) {
            self.distrust(now_ms);
        }
    }

    /// This plant has every order that the other had taken by this time.
    pub fn heard_ms(&self, plant: WriterId) -> Option<u64> {
        self.heard.of(plant)
    }

    /// The plants that have not been heard lately.
    pub fn unheard(&self, now_ms: u64) -> Vec<String> {
        self.heard.unheard(now_ms)
    }

    fn round_gap_ms(&self) -> u64 {
        self.round_ms.max(ROUND_MS_MAX.min(ROUND_MS_PER_PLANT * self.peers.len() as u64))
    }

    /// From when the plant is worried.
    fn worried_ms(&mut self) -> u64 {
        self.until_ms().saturating_sub(TOUCH_MS - self.round_gap_ms() - WORRY_MS)
    }

    fn regular_round_ms(&mut self) -> u64 {
        let (worried_ms, gap_ms) = (self.worried_ms(), self.round_gap_ms());
        self.asked_ms
            .map_or(0, |last_ms| (last_ms + gap_ms).min(if last_ms < worried_ms { worried_ms } else { u64::MAX }))
    }

    fn look_ms(&self) -> u64 {
        if self.is_lagging { self.looked_ms + SELDOM_LOOK_MS } else { self.next_look_ms }
    }

    pub fn wake_ms(&self) -> Option<u64> {
        let look_ms = (!self.awaiting.is_empty()).then_some(self.look_ms().max(self.looked_ms + LOOK_MS));
        look_ms.into_iter().chain((!self.peers.is_empty()).then_some(self.next_round_ms)).chain(self.hurry_ms).min()
    }

    /// Returns the questions to send.
    fn advance(&mut self, holdings: &impl Holdings, now_ms: u64) -> Vec<(LinkId, Ask)> {
        if !self.awaiting.is_empty() && now_ms >= self.look_ms() {
            self.look_at_echoes(holdings, now_ms);
        }
        if let Some((_, has_failed)) = self.hurried_round().filter(|(due_ms, _)| *due_ms <= now_ms) {
            self.choose_whom_to_ask(now_ms, has_failed, 1);
            // A plant that was slow once may be quick again.
            let longest = self.peers.iter().min_by_key(|(_, peer)| peer.asked_ms);
            self.urgent.extend(longest.filter(|it| it.1.asked_ms < now_ms.checked_sub(TOUCH_MS)).map(|it| *it.0));
            (self.hurried_ms, self.is_widened) = (Some(now_ms), has_failed);
        } else if now_ms >= self.regular_round_ms() {
            self.choose_whom_to_ask(now_ms, false, self.round_ms / 2);
        }
        self.hurry_ms = self.hurried_round().map(|(due_ms, _)| due_ms);
        self.next_round_ms = self.regular_round_ms();
        let is_widened_now = self.is_widened && self.hurried_ms == Some(now_ms);
        let (mut named, has_beat) = (None, self.next_beat_ms.is_some() && !is_widened_now);
        let ask = |link| {
            let named = *named.get_or_insert_with(|| self.chains.summary(false, holdings).sum_of_named());
            let peer = self.peers.get_mut(&link).expect("a link's part goes with it");
            (peer.asked_ms, peer.was_unclear) = (Some(now_ms), std::mem::take(&mut peer.is_unclear));
            let by_letter = has_beat && !peer.was_unclear && peer.answers_in_time(now_ms);
            peer.owed.extend((peer.owed.len() < OWED_MAX).then_some(now_ms));
            let (pass, track) = (peer.pass, Track::default());
            (link, Ask { sent_ms: now_ms, in_full: peer.was_unclear, named, by_letter, pass, track })
        };
        std::mem::take(&mut self.urgent).into_iter().map(ask).collect()
    }

    fn look_at_echoes(&mut self, holdings: &impl Holdings, now_ms: u64) {
        self.awaiting.retain(|link| {
            let peer = self.peers.get_mut(link).expect("a link's part goes with it");
            peer.awaited.retain(|(sent_ms, _)| *sent_ms >= self.trusted_from_ms && now_ms < sent_ms + TOUCH_MS);
            // What an earlier echo names may never come, if it has left its sender's shelf since.
            let mut is_unclear = false;
            peer.awaited.retain_mut(|(sent_ms, lacking)| {
                let found = self.chains.find(lacking, *sent_ms, holdings);
                is_unclear |= found == Found::Unclear;
                peer.heard_ms = peer.heard_ms.max((found == Found::All).then_some(*sent_ms));
                found == Found::NotYet
            });
            peer.awaited.retain(|(sent_ms, _)| Some(*sent_ms) > peer.heard_ms);
            peer.owed.retain(|asked_ms| Some(*asked_ms) > peer.heard_ms);
            self.urgent.extend((is_unclear && peer.on_unclear()).then_some(*link));
            self.heard.on_heard(peer.id, peer.heard_ms);
            !peer.awaited.is_empty()
        });
        // With time in hand there is no need to wake often.
        let is_worried = now_ms > self.worried_ms();
        self.looked_ms = now_ms;
        let rest_ms = if is_worried { LOOK_MS } else { SELDOM_LOOK_MS };
        self.is_hurried = self.wanted_after_ms.is_some() && !is_worried;
        self.next_look_ms = now_ms + if self.is_hurried { HURRIED_LOOK_MS } else { rest_ms };
    }

    /// Whether a release waits, and echoes that have just been looked at name ticks that are not here.
    pub fn may_chase(&self, now_ms: u64) -> bool {
        let is_due = self.looked_ms == now_ms && now_ms >= self.chased_ms + CHASE_GAP_MS;
        is_due && self.wanted_after_ms.is_some() && !self.awaiting.is_empty()
    }

    /// The quickest plant whose echo has waited for `patience_ms`, with the chains to fetch from it. More than `ticks_max` are a backlog.
    pub fn take_chase(
        &mut self,
        is_free: impl Fn(LinkId) -> bool,
        patience_ms: u64,
        ticks_max: u64,
        now_ms: u64,
    ) -> Option<(LinkId, Vec<WriterId>)> {
        self.chased_ms = now_ms;
        let overdue = |link: &LinkId| {
            let Peer { awaited, round_trip_ms, .. } = &self.peers[link];
            let (oldest, newest) = awaited.front().zip(awaited.back())?;
            let is_late =
                now_ms >= oldest.0 + round_trip_ms + patience_ms && self.chains.gaps(&oldest.1).next().is_some();
            let (writers, ticks): (Vec<_>, Vec<_>) = is_late.then(|| self.chains.gaps(&newest.1).unzip())?;
            let is_near = !ticks.is_empty() && ticks.into_iter().fold(0, u64::saturating_add) <= ticks_max;
            (is_near && is_free(*link)).then_some((*round_trip_ms, *link, writers))
        };
        self.awaiting.iter().filter_map(overdue).min().map(|(_, link, writers)| (link, writers))
    }

    /// Asks as many as are needed and a few more, the quickest first. It asks all if that has not been enough. None is asked
    /// twice within `gap_ms`.
    fn choose_whom_to_ask(&mut self, now_ms: u64, has_failed: bool, gap_ms: u64) {
        let needed = self.heard.needed();
        let wanted = if has_failed || now_ms >= self.worried_ms() { usize::MAX } else { needed + 1 + needed / 8 };
        let mut peers = Vec::from_iter(&self.peers);
        peers.sort_by_cached_key(|(_, peer)| (!self.heard.matters(peer.id), peer.cost_ms(now_ms)));
        self.majority_ms = peers.get(needed.saturating_sub(1)).map_or(0, |(_, peer)| peer.cost_ms(now_ms));
        let is_due = |peer: &Peer| {
            let gap_ms = if peer.owed.len() < OWED_MAX { gap_ms } else { gap_ms.max(REPEAT_MS) };
            peer.asked_ms.is_none_or(|asked_ms| now_ms >= asked_ms + gap_ms)
        };
        self.urgent.extend(peers.into_iter().take(wanted).filter(|(_, peer)| is_due(peer)).map(|(link, _)| *link));
        self.asked_ms = Some(now_ms);
    }
}
