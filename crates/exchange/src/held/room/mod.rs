//! The suffixes that wait for a cause, arranged so that no routine step has to look at all of them.

mod deferred;
mod invariants;
mod stage;
mod stretches;
mod waiting;

pub use deferred::Deferred;
pub(crate) use stage::Stage;
pub(crate) use stretches::Gapless;
use waiting::Asked;
pub use waiting::name_of;
pub(crate) use waiting::{Waiting, key_of};

use crate::LinkId;
use crate::held::ahead::Start;
use crate::intake::Origin;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::ChainTip;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Role, Tip, WriterId};
use twinlaw_store::{Missing, Verified};

/// Limits on suffixes that wait in memory only. Their sender still has them.
const ROOM_BYTES_MAX: u64 = 64 << 20;
const ROOM_SUFFIXES_MAX: usize = 20_000;
/// Limits on all that waits, from one tablet and in all. Past either, a tablet's suffix waits in memory only.
const TABLET_BYTES_MAX: u64 = 64 << 20;
const ALL_BYTES_MAX: u64 = 1 << 30;

/// By [`key_of`].
#[derive(Default)]
pub(crate) struct Room {
    waiting: BTreeMap<ChainTip, Waiting>,
    /// Those that do not merely wait for another one here, and those that do, after the one that they wait for.
    heads: BTreeSet<ChainTip>,
    followers: BTreeSet<(ChainTip, ChainTip)>,
    /// Those whose senders want them kept, and that are not on the shelf or on their way there.
    pub unkept: BTreeSet<ChainTip>,
    pub by_part: Deferred,
    /// The first suffix of each stretch: see [`stretches`].
    starts: BTreeSet<ChainTip>,
    /// The plants whose ticks have waited here.
    plants: BTreeSet<WriterId>,
    /// Those that wait in memory only.
    unshelved: BTreeSet<ChainTip>,
    bytes: u64,
    unshelved_bytes: u64,
    tablets_bytes: BTreeMap<WriterId, u64>,
}

impl Room {
    pub fn can_shelve_for(&self, tablet: WriterId) -> bool {
        // After a gap that nobody can fill, each of a tablet's shifts is adopted, and stays here.
        let adopted =
            self.of(tablet).map(|(_, it)| it).filter(|it| it.is_adopted() && it.origin.tablet == Some(tablet));
        let bytes = self.tablets_bytes.get(&tablet).copied().unwrap_or(0);
        self.bytes < ALL_BYTES_MAX
            && (bytes < TABLET_BYTES_MAX || bytes < TABLET_BYTES_MAX + adopted.map(Waiting::size_bytes).sum::<u64>())
    }

    /// The memory and disk that all of them take.
    pub fn size_bytes(&self) -> u64 {
        self.bytes
    }

    /// The totals that a suffix counts in.
    fn totals(&mut self, waiting: &Waiting) -> impl Iterator<Item = &mut u64> {
        let tablets = waiting.origin.tablet.map(|tablet| self.tablets_bytes.entry(tablet).or_default());
        [Some(&mut self.bytes), (!waiting.is_shelved()).then_some(&mut self.unshelved_bytes), tablets]
            .into_iter()
            .flatten()
    }

    /// Those that wait in memory only.
    pub fn unshelved(&self) -> impl ExactSizeIterator<Item = (&ChainTip, &Waiting)> {
        self.unshelved.iter().map(|key| (key, &self.waiting[key]))
    }

    /// Notes that a suffix is on the shelf now, and returns it if it still waits.
    pub fn set_shelved(&mut self, key: ChainTip) -> Option<&Waiting> {
        let waiting = self.waiting.get_mut(&key)?;
        if !waiting.is_shelved() {
            waiting.stage = Stage::Shelved;
            self.unshelved_bytes -= waiting.size_bytes();
            self.unshelved.remove(&key);
            self.unkept.remove(&key);
            self.mend_stretches(key);
        }
        self.get(&key)
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn get(&self, key: &ChainTip) -> Option<&Waiting> {
        self.waiting.get(key)
    }

    pub fn get_mut(&mut self, key: &ChainTip) -> Option<&mut Waiting> {
        self.waiting.get_mut(key)
    }

    pub fn missing(&self, writer: WriterId, tip: Tip) -> Option<&Missing> {
        self.get(&(writer, tip)).map(Waiting::missing)
    }

    /// A suffix, and each that it waits behind.
    pub fn line(&self, key: ChainTip) -> impl Iterator<Item = &Waiting> {
        std::iter::successors(self.get(&key), |waiting| self.get(&waiting.awaited()?))
    }

    /// Whether the suffix that ends with `tip` has been adopted, and so has each that it waits behind.
    pub fn is_adopted(&self, writer: WriterId, tip: Tip) -> bool {
        self.get(&(writer, tip)).is_some() && self.line((writer, tip)).all(Waiting::is_adopted)
    }

    /// Whether a suffix, or one that it waits behind, has runs that were adopted.
    pub fn follows_adoption(&self, key: ChainTip) -> bool {
        self.line(key).any(|it| it.is_adopted() && it.suffix.entries() > 0)
    }

    /// The seal that is really missing, if this one is of an adopted suffix after a gap.
    pub fn gap_before(&self, key: ChainTip) -> Option<ChainTip> {
        self.line(key).last().filter(|_| self.is_adopted(key.0, key.1))?.awaited()
    }

    /// Moves a suffix on between the stages after [`Stage::InMemory`]. One in memory is only dropped once it is adopted.
    pub fn set_stage(&mut self, key: &ChainTip, stage: Stage) {
        assert_ne!(stage, Stage::InMemory, "nothing leaves the shelf while it waits");
        match self.waiting.get_mut(key) {
            Some(waiting) if waiting.is_open() => {
                waiting.stage = stage;
                // Its runs are in the log now, so no tick need look at it.
                if stage == Stage::Adopted {
                    self.by_part.remove(&waiting.suffix);
                    self.mend_stretches(*key);
                }
            }
            Some(waiting) if !waiting.is_shelved() && stage == Stage::Adopted => self.remove(key),
            _ => {}
        }
    }

    pub fn note_asked(&mut self, key: &ChainTip, tablet: Start, at_ms: u64, gave: Option<u64>) {
        if let Some(Waiting { asked, .. }) = self.waiting.get_mut(key) {
            asked.insert(tablet, Asked::after(asked.get(&tablet), at_ms, gave));
        }
    }

    /// What tablets gave has been lost.
    pub fn forget_asked(&mut self) {
        self.waiting.values_mut().for_each(|waiting| waiting.asked.clear());
    }

    pub fn all(&self) -> impl Iterator<Item = (&ChainTip, &Waiting)> {
        self.waiting.iter()
    }

    pub fn of(&self, writer: WriterId) -> impl Iterator<Item = (&ChainTip, &Waiting)> {
        self.from((writer, FIRST_TIP))
    }

    /// This suffix and its writer's later ones.
    pub fn from(&self, key: ChainTip) -> impl Iterator<Item = (&ChainTip, &Waiting)> {
        self.waiting.range(key..=(key.0, LAST_TIP))
    }

    /// The suffixes that do not merely wait for another one here.
    pub fn heads(&self) -> impl ExactSizeIterator<Item = (&ChainTip, &Waiting)> {
        self.heads.iter().map(|key| (key, &self.waiting[key]))
    }

    /// Has those of the heads tried again for which `is_due` says so.
    pub fn stir(&mut self, mut is_due: impl FnMut(&mut Waiting) -> bool) {
        for key in &self.heads {
            let waiting = self.waiting.get_mut(key).expect("the sets follow the map");
            waiting.is_stirred |= is_due(waiting);
        }
    }

    fn followers_of(&self, key: ChainTip) -> Vec<ChainTip> {
        let all = (key, (WriterId([0; 32]), FIRST_TIP))..=(key, (WriterId([0xff; 32]), LAST_TIP));
        self.followers.range(all).map(|(_, follower)| *follower).collect()
    }

    /// The writer asks over `link` whether its chain is kept here, so those of its ticks that wait should be.
    pub fn keep_all(&mut self, writer: WriterId, link: LinkId) {
        for key in self.unshelved.range((writer, FIRST_TIP)..=(writer, LAST_TIP)) {
            let origin = &mut self.waiting.get_mut(key).expect("the sets follow the map").origin;
            (origin.keep, origin.link) = (true, Some(link));
            self.unkept.insert(*key);
        }
    }

    /// Adds a suffix, or notes what one that is here lacks now. False if there is no room for it.
    pub fn put(
        &mut self,
        suffix: Arc<Verified>,
        missing: Missing,
        origin: Origin,
        shelved: bool,
        times: Times,
    ) -> bool {
        let key = key_of(&suffix).expect("only sealed suffixes are deferred");
        self.plants.extend(suffix.seals().last().filter(|seal| seal.role == Role::Plant).map(|seal| seal.writer));
        let mut new = Waiting {
            suffix,
            missing,
            stage: if shelved { Stage::Shelved } else { Stage::InMemory },
            asked: BTreeMap::new(),
            unfilled_by: Vec::new(),
            origin,
            since_ms: times.now_ms,
            ask_ms: times.ask_ms,
            is_stirred: false,
            floor: Default::default(),
        };
        if let Some(old) = self.waiting.get(&key) {
            // Another copy may have other bytes. The one on the shelf counts.
            if !shelved {
                new.suffix = old.suffix.clone();
            }
            if old.is_shelved() {
                new.stage = old.stage;
            }
            (new.is_stirred, new.floor) = (old.is_stirred, old.floor);
            new.origin = if origin.keep { origin } else { old.origin };
            new.ask_ms = if new.missing == old.missing { old.ask_ms } else { new.ask_ms };
            (new.since_ms, new.asked, new.unfilled_by) = (old.since_ms, old.asked.clone(), old.unfilled_by.clone());
        } else if !shelved && (self.unshelved_bytes >= ROOM_BYTES_MAX || self.unshelved.len() >= ROOM_SUFFIXES_MAX) {
            return false;
        }
        // Added before the old one goes, so that a tick never finds neither.
        let is_same = self.waiting.get(&key).is_some_and(|old| Arc::ptr_eq(&old.suffix, &new.suffix));
        if !is_same && !new.is_adopted() {
            self.by_part.add(&new.suffix);
        }
        if let Some(old) = self.unlink(&key).filter(|old| !is_same && !old.is_adopted()) {
            self.by_part.remove(&old.suffix);
        }
        self.totals(&new).for_each(|total| *total += new.size_bytes());
        self.followers.extend(new.awaited().map(|awaited| (awaited, key)));
        self.heads.extend(new.awaited().is_none_or(|awaited| !self.waiting.contains_key(&awaited)).then_some(key));
        self.followers_of(key).iter().for_each(|follower| _ = self.heads.remove(follower));
        self.unkept.extend((new.origin.keep && !new.is_shelved()).then_some(key));
        self.unshelved.extend((!new.is_shelved()).then_some(key));
        self.waiting.insert(key, new);
        self.mend_stretches(key);
        true
    }

    fn unlink(&mut self, key: &ChainTip) -> Option<Waiting> {
        let old = self.waiting.remove(key)?;
        self.totals(&old).for_each(|total| *total -= old.size_bytes());
        old.awaited().map(|awaited| self.followers.remove(&(awaited, *key)));
        self.heads.remove(key);
        self.unkept.remove(key);
        self.unshelved.remove(key);
        self.mend_stretches(*key);
        self.heads.extend(self.followers_of(*key));
        Some(old)
    }

    pub fn remove(&mut self, key: &ChainTip) {
        if let Some(old) = self.unlink(key).filter(|old| !old.is_adopted()) {
            self.by_part.remove(&old.suffix);
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Times {
    pub now_ms: u64,
    pub ask_ms: u64,
}
