//! When to fetch again what this node's disk could not take.
//!
//! Only a write shows whether there is enough room, and each try costs a whole download. So the wait after a failure is as long as the
//! trouble has lasted, or until the disk has gained room. Each kind of download rests by itself, since a small one may still fit.

use crate::{Deferral, Delay, LinkId, Node, Problem};
use std::collections::BTreeMap;
use twinlaw_history::{Tip, WriterId};

const REST_MS_MAX: u64 = 30_000;
/// The same for ticks that their writer asks this plant to keep. Its orders may lack a copy until they are saved.
/// No rest is longer either once a disk that failed has saved something.
const SHORT_REST_MS_MAX: u64 = 4_000;
/// Other programs free less than this all the time.
const GAINED_BYTES_MIN: u64 = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cargo {
    Chain(WriterId),
    Stream,
    Photos,
    Lanes,
}

#[derive(Debug)]
struct Rest {
    since_ms: u64,
    tried_ms: u64,
    until_ms: u64,
    cause: Deferral,
    /// A plant has what the disk did not take.
    is_at_a_plant: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Rests {
    rests: BTreeMap<Cargo, Rest>,
    /// The latest tip of each chain that a failed stream was for, until it is here.
    unstreamed: BTreeMap<WriterId, Tip>,
    /// The free room when the disk's trouble began, or when it last had gained some.
    free_bytes: Option<u64>,
}

impl Rests {
    /// Once a full disk has gained room, what a plant has is tried again at once. Anything else is no lack until it fails again, since
    /// its tablet may have left.
    pub fn look_for_room(&mut self, now_ms: u64, free_bytes: impl FnOnce() -> Option<u64>) {
        let is_full = |rest: &Rest| rest.cause.delay == Delay::DiskFull && now_ms < rest.until_ms + 2 * REST_MS_MAX;
        let Some(free_bytes) = self.rests.values().any(is_full).then(free_bytes).flatten() else {
            return self.free_bytes = None;
        };
        if free_bytes.saturating_sub(GAINED_BYTES_MIN) / 2 > *self.free_bytes.get_or_insert(free_bytes) {
            self.free_bytes = Some(free_bytes);
            self.rests.retain(|_, rest| rest.is_at_a_plant || !is_full(rest));
            self.rests
                .values_mut()
                .filter(|it| is_full(it))
                .for_each(|it| (it.since_ms, it.until_ms) = (now_ms, now_ms));
        }
    }

    pub fn on_download_ended(&mut self, cargo: Cargo, problem: Option<&Problem>, now_ms: u64) {
        match problem {
            None => _ = self.rests.remove(&cargo),
            Some(Problem::Deferred(cause @ Deferral { delay: Delay::DiskFull | Delay::DiskFailed, .. })) => {
                // Trouble that was not met again for so long is taken to be over.
                self.rests.retain(|_, rest| now_ms < rest.until_ms + 2 * REST_MS_MAX);
                let since_ms = self.rests.get(&cargo).map_or(now_ms, |rest| rest.since_ms);
                let until_ms = now_ms + (now_ms - since_ms).min(REST_MS_MAX);
                let is_at_a_plant = self.rests.get(&cargo).is_some_and(|rest| rest.is_at_a_plant);
                self.rests
                    .insert(cargo, Rest { since_ms, tried_ms: now_ms, until_ms, cause: cause.clone(), is_at_a_plant });
            }
            Some(_) => {}
        }
    }

    /// The download that has just ended was from a plant. All streams share one rest, so a stream that the disk did not refuse
    /// says nothing of who has what an earlier stream lacked.
    pub fn on_plant_tried(&mut self, cargo: Cargo, problem: Option<&Problem>) {
        if cargo != Cargo::Stream || problem.is_some_and(Problem::is_of_the_disk) {
            self.rests.entry(cargo).and_modify(|rest| rest.is_at_a_plant = true);
        }
    }

    /// A stream has ended without these tips, which are in order.
    pub fn on_streamed(&mut self, lacking: impl Iterator<Item = (WriterId, Tip)>) {
        match self.rests.contains_key(&Cargo::Stream) {
            true => self.unstreamed.extend(lacking),
            false => self.unstreamed.clear(),
        }
    }

    /// Part of this chain has been saved, in whatever way it came, so its trouble is over. So is that of streams, once all
    /// that they were for is here.
    pub fn on_committed(&mut self, writer: WriterId, is_held: impl Fn(Tip) -> bool) {
        self.rests.remove(&Cargo::Chain(writer));
        // A small write shows that a disk works again, but not that it has room.
        for rest in self.rests.values_mut().filter(|rest| rest.cause.delay == Delay::DiskFailed) {
            rest.until_ms = rest.until_ms.min(rest.tried_ms + SHORT_REST_MS_MAX);
        }
        if self.unstreamed.get(&writer).is_some_and(|tip| is_held(*tip)) {
            self.unstreamed.remove(&writer);
            if self.unstreamed.is_empty() {
                self.rests.remove(&Cargo::Stream);
            }
        }
    }

    /// Why the disk has lately failed to take some packs, if it has not taken them since.
    pub fn lack_of_packs(&self, now_ms: u64) -> Option<&Deferral> {
        self.lacks(now_ms).next().map(|rest| &rest.cause)
    }

    /// The same for packs that a plant has.
    pub fn lag_behind_plants(&self, now_ms: u64) -> Option<&Deferral> {
        self.lacks(now_ms).find(|rest| rest.is_at_a_plant).map(|rest| &rest.cause)
    }

    fn lacks(&self, now_ms: u64) -> impl Iterator<Item = &Rest> {
        let of_packs = self.rests.iter().filter(|(cargo, _)| matches!(cargo, Cargo::Chain(_) | Cargo::Stream));
        of_packs.map(|(_, rest)| rest).filter(move |rest| now_ms < rest.until_ms + 2 * REST_MS_MAX)
    }

    pub fn until_ms(&self, cargo: Cargo) -> u64 {
        self.rests.get(&cargo).map_or(0, |rest| rest.until_ms)
    }

    /// A sync that somebody has asked for is always tried, so that its answer is true of the disk as it is now.
    pub fn is_resting(&self, node: &Node, cargo: Cargo, link: LinkId) -> bool {
        node.now_ms() < self.until_ms(cargo) && node.link(link).is_some_and(|link| !link.once)
    }

    /// Whether a chain whose writer wants it kept here should be tried now, though it may be resting.
    pub fn is_due_to_keep(&self, writer: WriterId, now_ms: u64) -> bool {
        self.rests.get(&Cargo::Chain(writer)).is_none_or(|rest| now_ms >= rest.tried_ms + SHORT_REST_MS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streams_trouble_is_over_when_its_history_has_come_in_other_ways() {
        let full = Problem::Deferred(Deferral { delay: Delay::DiskFull, reason: String::new() });
        let (mut rests, writers) = (Rests::default(), [1, 2].map(|n| WriterId([n; 32])));
        rests.on_download_ended(Cargo::Stream, Some(&full), 0);
        rests.on_streamed(writers.into_iter().map(|writer| (writer, crate::level::FIRST_TIP)));
        let lacks = [(0, true), (1, false), (1, true)].map(|(index, is_held)| {
            rests.on_committed(writers[index], |_| is_held);
            rests.lack_of_packs(1).is_some()
        });
        assert_eq!(lacks, [true, true, false]);
    }

    #[test]
    fn a_tablets_unsaved_stream_is_no_lag_behind_plants_until_the_disk_refuses_a_plants_stream() {
        let failed = Problem::Deferred(Deferral { delay: Delay::DiskFailed, reason: String::new() });
        let mut rests = Rests::default();
        rests.on_download_ended(Cargo::Stream, Some(&failed), 0);
        let lags = [Problem::deferred("a cause is missing"), failed].map(|problem| {
            rests.on_download_ended(Cargo::Stream, Some(&problem), 10_000);
            rests.on_plant_tried(Cargo::Stream, Some(&problem));
            rests.lag_behind_plants(10_000).is_some()
        });
        assert_eq!(lags, [false, true]);
    }

    #[test]
    fn tries_thin_out_while_the_disk_is_full_and_one_success_ends_that() {
        let full = Problem::Deferred(Deferral { delay: Delay::DiskFull, reason: String::new() });
        let (mut rests, mut tries) = (Rests::default(), Vec::new());
        for now_s in 0..100 {
            if now_s * 1_000 >= rests.until_ms(Cargo::Stream) {
                tries.push(now_s);
                rests.on_download_ended(Cargo::Stream, Some(&full), now_s * 1_000);
            }
            rests.on_download_ended(Cargo::Lanes, None, now_s * 1_000);
        }
        assert_eq!(tries, [0, 1, 2, 4, 8, 16, 32, 62, 92]);
        assert_eq!(rests.lack_of_packs(100_000).map(|cause| cause.delay), Some(Delay::DiskFull));
        rests.on_download_ended(Cargo::Stream, None, 100_000);
        assert_eq!(rests.lack_of_packs(100_000), None);
        assert_eq!(rests.until_ms(Cargo::Stream), 0);
    }
}
