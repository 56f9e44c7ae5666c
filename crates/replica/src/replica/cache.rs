//! Which lanes stay in memory.

use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use twinlaw_store::LogPosition;

/// How many giants are kept. A giant is a lane of more than half the cache's bound. It is not counted against the
/// bound, or one busy assembly and a few small parts would push each other out at every turn.
const GIANTS_MAX: usize = 4;
/// A giant goes once this many uses in a row were of other lanes.
const GIANT_IDLE_USES_MAX: u64 = 1 << 20;
/// What the cache itself spends on a lane, apart from its name.
const SLOT_BYTES: usize = 160;
/// So many lanes go under one taking of the lock, for which a tick may be waiting.
const RETIRED_AT_ONCE: usize = 128;
/// A lane's last use is known to within one such part of the log.
const MARKS: u64 = 32;

/// One form in which lanes are kept.
pub trait Cached: Default {
    fn size_bytes(&self) -> usize;

    /// Short lanes are many, and cheap to load again. They have a bound of their own, so they push out no long one.
    fn is_short(&self, _bound_bytes: usize) -> bool {
        false
    }
}

/// A lane that is in use. It stays valid if the cache drops it.
pub type Handle<T> = Arc<Mutex<T>>;

/// The most recently used lanes, up to a bound in bytes. Its own lock is never held while a lane's is taken.
pub struct LaneCache<T> {
    bound_bytes: usize,
    /// How much more it may hold of lanes that are in use. [`LaneCache::rest`] takes that back.
    busy_bytes: usize,
    slots: Mutex<Slots<T>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Short,
    Long,
    Giant,
}

struct Slot<T> {
    lane: Handle<T>,
    kind: Kind,
    size_bytes: usize,
    used: u64,
    /// Its key in its rank. A use leaves that alone, and it is put right when the lane comes to the front.
    listed: u64,
}

/// The lanes of one kind.
#[derive(Default)]
struct Rank {
    by_use: BTreeMap<u64, Arc<str>>,
    size_bytes: usize,
}

#[derive(Default)]
struct Slots<T> {
    by_part: HashMap<Arc<str>, Slot<T>>,
    ranks: [Rank; 3],
    uses: u64,
    /// `uses` at the last rest.
    rested: u64,
    /// The log's end and `uses`, at some calls of [`LaneCache::retire`].
    marks: VecDeque<(LogPosition, u64)>,
}

impl<T> Slots<T> {
    fn remove(&mut self, part: &str) -> Option<(Arc<str>, Slot<T>)> {
        let (part, slot) = self.by_part.remove_entry(part)?;
        let rank = &mut self.ranks[slot.kind as usize];
        rank.by_use.remove(&slot.listed);
        rank.size_bytes -= slot.size_bytes;
        Some((part, slot))
    }

    fn insert(&mut self, part: Arc<str>, lane: Handle<T>, size_bytes: usize, kind: Kind) {
        self.uses += 1;
        let rank = &mut self.ranks[kind as usize];
        rank.by_use.insert(self.uses, part.clone());
        rank.size_bytes += size_bytes;
        self.by_part.insert(part, Slot { lane, kind, size_bytes, used: self.uses, listed: self.uses });
    }

    /// Notes a use of a lane, unless it is not here as that kind.
    fn touch(&mut self, part: &str, lane: &Handle<T>, size_bytes: usize, kind: Kind) -> bool {
        let slot = self.by_part.get_mut(part).filter(|slot| slot.kind == kind && Arc::ptr_eq(&slot.lane, lane));
        let Some(slot) = slot else { return false };
        self.uses += 1;
        let rank = &mut self.ranks[kind as usize];
        rank.size_bytes = rank.size_bytes + size_bytes - slot.size_bytes;
        (slot.size_bytes, slot.used) = (size_bytes, self.uses);
        true
    }

    /// The lane of a kind that has gone unused for longest, with its last use.
    fn oldest(&mut self, kind: Kind) -> Option<(u64, Arc<str>)> {
        let by_use = &mut self.ranks[kind as usize].by_use;
        loop {
            let first = by_use.first_entry()?;
            let slot = self.by_part.get_mut(first.get()).expect("each rank follows the map");
            if slot.listed == slot.used {
                return Some((slot.used, first.get().clone()));
            }
            let part = first.remove();
            slot.listed = slot.used;
            by_use.insert(slot.used, part);
        }
    }

    fn size_bytes(&self) -> usize {
        self.ranks.iter().map(|rank| rank.size_bytes).sum()
    }

    fn next_to_go(&mut self, bound_bytes: usize, busy_bytes: usize) -> Option<Arc<str>> {
        let [short, long, giants] = &self.ranks;
        let are_many = giants.by_use.len() > GIANTS_MAX && giants.size_bytes > busy_bytes;
        let are_many_short = short.size_bytes > bound_bytes / 16;
        let is_full = short.size_bytes + long.size_bytes > bound_bytes + busy_bytes / 4;
        let giant = self.oldest(Kind::Giant).filter(|(used, _)| are_many || self.uses - *used > GIANT_IDLE_USES_MAX);
        let mut oldest_if = |is_due: bool, kind| is_due.then(|| self.oldest(kind)).flatten();
        let next = giant.or_else(|| oldest_if(are_many_short, Kind::Short)).or_else(|| oldest_if(is_full, Kind::Long));
        next.map(|(_, part)| part)
    }

    /// The lane to let go at a rest: one that has not been used since the last, while more than the bound is held.
    fn next_idle(&mut self, bound_bytes: usize) -> Option<Arc<str>> {
        (self.size_bytes() > bound_bytes).then(|| self.unused_since(self.rested))?
    }

    fn unused_since(&mut self, uses: u64) -> Option<Arc<str>> {
        let mut oldest = [Kind::Giant, Kind::Long, Kind::Short].into_iter().filter_map(|kind| self.oldest(kind));
        oldest.find(|(used, _)| *used <= uses).map(|(_, part)| part)
    }
}

impl<T: Cached> LaneCache<T> {
    pub fn new(bound_bytes: usize) -> Self {
        LaneCache { bound_bytes, busy_bytes: 0, slots: Mutex::default() }
    }

    /// Lets it hold up to this much of giants while they are in use, and a quarter as much more of other lanes.
    pub fn while_busy(self, busy_bytes: usize) -> Self {
        LaneCache { busy_bytes, ..self }
    }

    pub fn can_rest(&self) -> bool {
        self.slots.lock().size_bytes() > self.bound_bytes
    }

    /// Comes back to its bound, giants included, as far as lanes have not been used since the last call.
    pub fn rest(&self) {
        let (mut dropped, mut slots) = (Vec::new(), self.slots.lock());
        while let Some(part) = slots.next_idle(self.bound_bytes) {
            dropped.push(slots.remove(&part));
        }
        slots.rested = slots.uses;
        slots.by_part.shrink_to_fit();
        drop(slots);
    }

    /// Call it now and then. It lets go of the lanes that have not been used while this log was written, since
    /// parts that have retired would otherwise fill the cache in the end.
    pub fn retire(&self, log: std::ops::Range<LogPosition>) {
        let mut slots = self.slots.lock();
        let (uses, marks) = (slots.uses, &mut slots.marks);
        let passed = std::iter::from_fn(|| marks.pop_front_if(|(end, _)| *end <= log.start)).last();
        let is_due = marks.back().is_none_or(|(last, _)| log.end.0 > last.0 + (log.end.0 - log.start.0) / MARKS);
        marks.extend(is_due.then_some((log.end, uses)));
        drop(slots);
        let Some((_, uses)) = passed else { return };
        let take_some = || {
            let mut slots = self.slots.lock();
            let retired = std::iter::from_fn(|| slots.unused_since(uses).and_then(|part| slots.remove(&part)));
            Vec::from_iter(retired.take(RETIRED_AT_ONCE))
        };
        while !take_some().is_empty() {}
    }

    /// The lane if it is here. That alone does not count as a use.
    pub fn peek(&self, part: &str) -> Option<Handle<T>> {
        self.slots.lock().by_part.get(part).map(|slot| slot.lane.clone())
    }

    /// The lane, or an empty one that those who ask at the same time share, so that it is loaded once.
    pub fn handle(&self, part: &str) -> Handle<T> {
        let mut slots = self.slots.lock();
        if let Some(slot) = slots.by_part.get(part) {
            return slot.lane.clone();
        }
        let lane = Handle::default();
        slots.insert(part.into(), lane.clone(), 0, Kind::Long);
        lane
    }

    /// Calls `work` under the lane's lock alone, which counts as a use.
    pub fn with<R>(&self, part: &str, handle: &Handle<T>, work: impl FnOnce(&mut T) -> R) -> R {
        let mut lane = handle.lock();
        let result = work(&mut lane);
        let size_bytes = lane.size_bytes() + size_of::<T>() + SLOT_BYTES + part.len();
        let ordinary = if lane.is_short(self.bound_bytes) { Kind::Short } else { Kind::Long };
        drop(lane);
        // Freeing a large lane takes a while, so it happens after the lock is released.
        let mut dropped = Vec::new();
        let mut slots = self.slots.lock();
        let kind = if size_bytes > self.bound_bytes / 2 { Kind::Giant } else { ordinary };
        if !slots.touch(part, handle, size_bytes, kind) {
            let earlier = slots.remove(part);
            let name = earlier.as_ref().map_or_else(|| part.into(), |(name, _)| name.clone());
            slots.insert(name, handle.clone(), size_bytes, kind);
            dropped.push(earlier);
        }
        while let Some(part) = slots.next_to_go(self.bound_bytes, self.busy_bytes) {
            dropped.push(slots.remove(&part));
        }
        drop(slots);
        result
    }

    /// How many lanes it has, and about how many bytes they take.
    pub fn load(&self) -> (usize, usize) {
        let slots = self.slots.lock();
        (slots.by_part.len(), slots.size_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUND_BYTES: usize = 1 << 20;

    impl Cached for usize {
        fn size_bytes(&self) -> usize {
            *self
        }

        fn is_short(&self, _: usize) -> bool {
            *self < 5_000
        }
    }

    fn use_lane(cache: &LaneCache<usize>, part: &str, size_bytes: usize) {
        cache.with(part, &cache.handle(part), |lane| *lane = size_bytes);
    }

    #[test]
    fn short_lanes_push_out_only_each_other() {
        let cache = LaneCache::new(BOUND_BYTES);
        use_lane(&cache, "long", 100_000);
        (0..1000).for_each(|index| use_lane(&cache, &format!("short {index}"), 4_000));
        assert!(cache.peek("long").is_some() && cache.peek("short 999").is_some() && cache.peek("short 900").is_none());
    }

    #[test]
    fn the_least_recently_used_lanes_go_first() {
        let cache = LaneCache::new(BOUND_BYTES);
        for index in 0..1000 {
            use_lane(&cache, &format!("cold {index}"), 10_000);
            use_lane(&cache, "busy", 10_000);
            assert!(cache.load().1 <= BOUND_BYTES);
        }
        assert!(cache.peek("busy").is_some() && cache.peek("cold 999").is_some());
        assert!(cache.peek("cold 0").is_none());
    }

    #[test]
    fn many_giants_stay_while_they_are_used_and_go_at_rest() {
        let cache = LaneCache::new(BOUND_BYTES).while_busy(100 * BOUND_BYTES);
        let use_giants = |count| (0..count).for_each(|index| use_lane(&cache, &format!("giant {index}"), BOUND_BYTES));
        use_lane(&cache, "small", 10_000);
        use_giants(20);
        cache.rest();
        assert_eq!(cache.load().0, 21);
        use_giants(2);
        use_lane(&cache, "small", 10_000);
        cache.rest();
        assert_eq!(cache.load().0, 3);
        cache.rest();
        assert!(cache.peek("small").is_some() && !cache.can_rest());
    }

    #[test]
    fn a_lane_goes_once_the_floor_has_passed_its_last_use() {
        let cache = LaneCache::new(BOUND_BYTES);
        for rise in 0..50 {
            [&format!("part {rise}"), "busy"].into_iter().for_each(|part| use_lane(&cache, part, 10_000));
            cache.retire(LogPosition(rise)..LogPosition(rise + 5));
        }
        assert!(cache.load().0 == 6 && cache.peek("busy").is_some() && cache.peek("part 45").is_some());
    }

    #[test]
    fn a_cache_that_never_rests_has_a_bound_too() {
        let cache = LaneCache::new(BOUND_BYTES).while_busy(8 * BOUND_BYTES);
        (0..1000).for_each(|index| use_lane(&cache, &format!("lane {index}"), 10_000));
        assert!((2 * BOUND_BYTES..=3 * BOUND_BYTES).contains(&cache.load().1));
        (0..100).for_each(|index| use_lane(&cache, &format!("giant {index}"), BOUND_BYTES));
        assert!(cache.load().1 <= 11 * BOUND_BYTES);
    }

    #[test]
    fn a_few_lanes_past_the_bound_stay_and_push_nothing_out() {
        let cache = LaneCache::new(BOUND_BYTES);
        use_lane(&cache, "small", 10_000);
        for index in 0..=GIANTS_MAX {
            use_lane(&cache, &format!("giant {index}"), 10 * BOUND_BYTES);
        }
        assert!(cache.peek("small").is_some() && cache.peek("giant 0").is_none());
        (0..1000).for_each(|index| use_lane(&cache, &format!("cold {index}"), 10_000));
        assert!((1..=GIANTS_MAX).all(|index| cache.peek(&format!("giant {index}")).is_some()));
    }
}
