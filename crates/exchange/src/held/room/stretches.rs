//! Which waiting suffixes go on from the log with no gap, found without walking along them.
//!
//! A *stretch* is a row of neighbours in the room, each following the seal of the one before, that are all in memory,
//! all open or all adopted. After a split, a chain may have thousands of waiting ticks, in two or three stretches.

use super::{Room, Waiting};
use crate::held::shelf::previous_of;
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::ChainTip;
use std::ops::Bound::{Excluded, Included, Unbounded};
use twinlaw_history::{Tip, WriterId};

/// One writer's waiting suffixes that go on from its chain in the log.
pub(crate) struct Gapless<'a> {
    room: &'a Room,
    writer: WriterId,
    /// The first and last tips of their stretches, in order.
    stretches: Vec<(Tip, Tip)>,
}

impl<'a> Gapless<'a> {
    pub fn contains(&self, tip: Tip) -> bool {
        let stretch = self.stretches.get(self.stretches.partition_point(|(_, last)| *last < tip));
        stretch.is_some_and(|(first, _)| *first <= tip) && self.room.get(&(self.writer, tip)).is_some()
    }

    pub fn tips(self) -> impl DoubleEndedIterator<Item = Tip> + use<'a> {
        let Gapless { room, writer, stretches } = self;
        let all =
            stretches.into_iter().flat_map(move |(first, last)| room.waiting.range((writer, first)..=(writer, last)));
        all.map(|((_, tip), _)| *tip)
    }
}

impl Room {
    /// With `durable`, a suffix that is only in memory is a gap.
    pub fn gapless(&self, writer: WriterId, durable: bool, is_logged: impl Fn(Tip) -> bool) -> Gapless<'_> {
        let mut found = Gapless { room: self, writer, stretches: Vec::new() };
        let mut starts = self.starts.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).peekable();
        while let Some(start) = starts.next() {
            let first = &self.waiting[start];
            let follows = |before: Tip| found.contains(before) || is_logged(before);
            if (first.is_shelved() || !durable) && previous_of(&first.suffix, writer).is_none_or(follows) {
                let end = starts.peek().map_or(Included((writer, LAST_TIP)), |next| Excluded(**next));
                let last = self.waiting.range((Included(*start), end)).next_back().expect("it has its start").0;
                found.stretches.push((start.1, last.1));
            }
        }
        found
    }

    /// The first suffix of each stretch of ticks, and the key of its last.
    pub fn tick_stretches(&self) -> impl Iterator<Item = (&Waiting, ChainTip)> {
        let starts = self.plants.iter().flat_map(|plant| self.starts.range((*plant, FIRST_TIP)..=(*plant, LAST_TIP)));
        starts.map(|start| {
            let end = self.starts.range((Excluded(start), Unbounded)).next().map_or(Unbounded, Excluded);
            let last = self.waiting.range((Included(start), end)).next_back().expect("it has its start").0;
            (&self.waiting[start], *last)
        })
    }

    /// The first suffix of the stretch that has this one.
    pub fn stretch_start(&self, key: ChainTip) -> Option<&Waiting> {
        self.get(&key).and(self.starts.range(..=key).next_back()).map(|start| &self.waiting[start])
    }

    /// A suffix has come or gone, or has been shelved or adopted. That can only change whether it and the next one start a stretch.
    pub(super) fn mend_stretches(&mut self, changed: ChainTip) {
        self.starts.remove(&changed);
        let mut before = self.waiting.range(..changed).next_back();
        for (key, waiting) in self.waiting.range(changed..).take(2) {
            let goes_on = |((writer, tip), earlier): (&ChainTip, &Waiting)| {
                *writer == key.0
                    && (earlier.is_shelved(), earlier.is_adopted()) == (waiting.is_shelved(), waiting.is_adopted())
                    && previous_of(&waiting.suffix, key.0) == Some(*tip)
            };
            match before.is_some_and(goes_on) {
                true => self.starts.remove(key),
                false => self.starts.insert(*key),
            };
            before = Some((key, waiting));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::held::room::{Stage, Times};
    use std::sync::Arc;
    use twinlaw_history::{Identity, Item, PlanId, Role, SecretKey, seal_suffix};
    use twinlaw_store::{MemoryDisk, Missing, Options, Source, Store, Verified};

    /// Forty ticks of a chain that forks now and then.
    fn forked_chain(rng: &mut fastrand::Rng) -> (WriterId, Vec<(Tip, Arc<Verified>)>) {
        let root = Identity::found(SecretKey::from_seed([1; 32]));
        let plant = root.enrol_with_secret(SecretKey::from_seed([2; 32]), "plant", Role::Plant).unwrap();
        let store = Store::open(Arc::new(MemoryDisk::new(0)), Options::plant(plant.fleet(), 0)).unwrap();
        let mut ticks: Vec<(Tip, Arc<Verified>)> = Vec::new();
        for index in 0..40 {
            let previous = if rng.u8(..8) == 0 { rng.choice(&ticks) } else { ticks.last() }.map(|(tip, _)| *tip);
            let packs = seal_suffix(
                &plant,
                previous,
                vec![Item::Keepers(twinlaw_history::Keepers::new(vec![WriterId([index; 32])]))],
                false,
            )
            .unwrap();
            let suffix = store.verify_packs(&packs, Source::Own).unwrap();
            store.admit(&suffix).unwrap();
            ticks.push((packs[0].seal().unwrap().tip(), Arc::new(suffix)));
        }
        (plant.id(), ticks)
    }

    #[test]
    fn stretches_give_what_a_walk_along_the_chain_does() {
        let mut longest = 0;
        for seed in 0..20 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let ((writer, ticks), mut room) = (forked_chain(&mut rng), Room::default());
            for _ in 0..400 {
                let (tip, suffix) = rng.choice(&ticks).unwrap().clone();
                let (missing, times) = (Missing::Plan(PlanId([0; 32])), Times { now_ms: 0, ask_ms: 0 });
                match rng.u8(..12) {
                    0 => room.remove(&(writer, tip)),
                    1 => room.set_stage(&(writer, tip), *rng.choice(&[Stage::Stranded, Stage::Adopted]).unwrap()),
                    2..5 => _ = room.set_shelved((writer, tip)),
                    _ => assert!(room.put(suffix, missing, Default::default(), rng.bool(), times)),
                }
                room.check_invariants([].into_iter());
                let (durable, logged) = (rng.bool(), rng.u64(..5));
                let is_logged = |tip: Tip| tip.number.0 <= logged;
                let mut walked = Vec::new();
                for ((_, tip), waiting) in room.of(writer).filter(|(_, waiting)| waiting.is_shelved() || !durable) {
                    if previous_of(&waiting.suffix, writer).is_none_or(|it| walked.contains(&it) || is_logged(it)) {
                        walked.push(*tip);
                    }
                }
                let gapless = room.gapless(writer, durable, is_logged);
                assert!(ticks.iter().all(|(tip, _)| gapless.contains(*tip) == walked.contains(tip)), "seed {seed}");
                assert_eq!(Vec::from_iter(gapless.tips()), walked, "seed {seed}");
                let mut all = room.all().peekable();
                for (first, last) in room.tick_stretches() {
                    while let Some((key, it)) = all.next_if(|(key, _)| **key <= last) {
                        assert_eq!((it.is_open(), it.is_adopted()), (first.is_open(), first.is_adopted()));
                        assert!(std::ptr::eq(room.stretch_start(*key).unwrap(), first), "seed {seed}");
                    }
                }
                assert!(all.next().is_none());
                longest = longest.max(walked.len());
            }
        }
        assert!(longest > 20, "the rooms were too sparse to show anything");
    }
}
