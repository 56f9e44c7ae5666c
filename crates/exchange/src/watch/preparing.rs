//! Choosing the lanes that are encoded before any tablet asks for them.
//!
//! A busy lane is most of the work in any answer that has it. Counting the orders on every part would take memory for each.
//! So the parts of ticks are sampled, which comes upon a lane in proportion to how busy it is.

use std::collections::BTreeSet;

/// One part in this many is looked at: about four times while its lane grows by a block.
const SAMPLED_ONE_IN: u32 = 128;
/// More are not noted while a job is out. They are then encoded when they are first asked for.
const WAITING_MAX: usize = 64;
/// The ends of lanes are kept fresh for this long after the last new list.
const ENDS_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Preparing {
    waiting: BTreeSet<String>,
    is_running: bool,
    ends_until_ms: u64,
}

impl Preparing {
    /// A tablet has changed its list, so a shift change may be under way.
    pub fn on_list_changed(&mut self, now_ms: u64) {
        self.ends_until_ms = now_ms + ENDS_MS;
    }

    pub fn wants_ends(&self, now_ms: u64) -> bool {
        now_ms < self.ends_until_ms
    }

    pub fn on_tick<'a>(&mut self, parts: impl Iterator<Item = &'a str>, rng: &mut fastrand::Rng) {
        let room = WAITING_MAX.saturating_sub(self.waiting.len());
        self.waiting.extend(parts.filter(|_| rng.u32(..SAMPLED_ONE_IN) == 0).take(room).map(str::to_owned));
    }

    /// The parts for the next job, unless one is out.
    pub fn begin(&mut self) -> Option<BTreeSet<String>> {
        let is_due = !self.is_running && !self.waiting.is_empty();
        self.is_running |= is_due;
        is_due.then(|| std::mem::take(&mut self.waiting))
    }

    pub fn on_done(&mut self) {
        self.is_running = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_lane_comes_up_and_one_bounded_job_is_out_at_a_time() {
        let (mut preparing, mut rng) = (Preparing::default(), fastrand::Rng::with_seed(1));
        let quiet = Vec::from_iter((0..100_000).map(|serial| format!("SN-{serial}")));
        quiet[..1_000].iter().for_each(|part| preparing.on_tick(["busy", part].into_iter(), &mut rng));
        let first = preparing.begin().unwrap();
        assert!(first.contains("busy") && first.len() < 24, "{first:?}");
        preparing.on_tick(quiet.iter().map(String::as_str), &mut rng);
        assert_eq!(preparing.begin(), None);
        preparing.on_done();
        assert_eq!(preparing.begin().map(|parts| parts.len()), Some(WAITING_MAX));
    }
}
