//! Whether the other end of a link is alive, and how far away it is.
//!
//! A ping goes only when nothing has been heard for a while, and silence counts only from a ping. So a link that nobody
//! uses can be left quiet for long, and a large fleet's heartbeats cost each plant no more than a small one's.

/// The first pings measure the round trip, and go whether or not the link is quiet. After them, one goes this often.
const FIRST_PINGS: u32 = 3;
const FIRST_PINGS_MS: u64 = 500;
const MEASURE_MS: u64 = 10_000;
/// The longest that the tree goes without a better measurement.
const PLACED_MS: u64 = 30_000;
/// A peer that keeps sending is pinged if it has been sent nothing for this long. On a slow link its own pings wait
/// behind its data, and it would take this node for dead.
const MUTE_MS: u64 = 700;

/// Plants whose least round trip is shorter than this are at one site.
const FAR_MS: u64 = 10;
/// A plant is far only after round trips over so long a time, while both were ready.
const FAR_SPAN_MS: u64 = 30_000;
/// So many are enough if both ends had a quick round trip to some mate then, which shows that neither machine is slow.
const VOUCHED_SAMPLES: u32 = 8;
/// Distance adds the same to each round trip and load does not. So this many must be about as quick as the quickest.
const ALIKE_SAMPLES: usize = 5;
/// The gap between the first of them, and between the rest.
const QUICK_SAMPLES: u32 = 16;
const SAMPLE_MS: [u64; 2] = [150, 1_000];

/// What a link's round trips show of where its plant stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Distance {
    Near,
    Far,
    /// These took more than the first few seconds to show.
    NearAtLength,
    FarAtLength,
}

/// What one slow round trip is worth as evidence of distance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Worth {
    /// An end was still catching up, or the way led through a broker.
    Nothing,
    Plain,
    /// Both ends had quick round trips to other plants.
    Vouched,
}

#[derive(Debug)]
pub(crate) struct Pulse {
    heard_ms: u64,
    /// When the first thing was heard since anything was sent.
    listening_ms: Option<u64>,
    /// When this node last heard something that it had asked for, or that it has answered.
    talked_ms: u64,
    pinged_ms: u64,
    /// When this node last answered a ping.
    answered_ms: Option<u64>,
    /// When the oldest ping went of those since anything was heard.
    asked_ms: Option<u64>,
    pings: u32,
    /// The last ping has had its answer, and how many of those answers were worth anything.
    is_answered: bool,
    samples: u32,
    vouched_samples: u32,
    /// When the first and the last of them were asked for.
    sampled_ms: (u64, u64),
    /// The quickest of those round trips, in order.
    quickest_ms: [u64; ALIKE_SAMPLES],
    /// Something has been sent since anything was heard.
    is_used: bool,
    round_trip_ms: Option<u64>,
    least_round_trip_ms: Option<u64>,
    rise: super::rise::Rise,
    /// The least does not go back beyond the last change of route, and this does.
    least_ever_ms: u64,
    latest_round_trip_ms: u64,
    /// What the least was when the tree last took note of it, and when.
    placed: (Option<u64>, u64),
}

impl Pulse {
    pub fn new(now_ms: u64) -> Pulse {
        let (round_trip_ms, least_round_trip_ms) = (None, None);
        Pulse {
            heard_ms: now_ms,
            listening_ms: None,
            talked_ms: now_ms,
            pinged_ms: now_ms,
            answered_ms: None,
            asked_ms: None,
            pings: 0,
            is_answered: true,
            samples: 0,
            vouched_samples: 0,
            sampled_ms: (0, 0),
            quickest_ms: [u64::MAX; _],
            is_used: false,
            round_trip_ms,
            least_round_trip_ms,
            rise: Default::default(),
            least_ever_ms: u64::MAX,
            latest_round_trip_ms: 0,
            placed: (None, now_ms),
        }
    }

    pub fn heard_ms(&self) -> u64 {
        self.heard_ms
    }

    pub fn pinged_ms(&self) -> u64 {
        self.pinged_ms
    }

    /// When both ends last had a sign of life. That stands in for a ping, once the link has been measured.
    pub fn talked_ms(&self) -> u64 {
        if self.pings > 0 { self.talked_ms } else { 0 }
    }

    pub fn round_trip_ms(&self) -> Option<u64> {
        self.round_trip_ms
    }

    pub fn least_round_trip_ms(&self) -> Option<u64> {
        self.least_round_trip_ms
    }

    /// How much longer than the least the latest round trip was.
    pub fn queueing_ms(&self) -> u64 {
        self.latest_round_trip_ms - self.least_round_trip_ms.unwrap_or(0)
    }

    /// The least round trip, as the tree is to see it.
    pub fn placed_round_trip_ms(&self) -> Option<u64> {
        self.placed.0
    }

    /// On a link with jitter, a lucky ping can make two plants one site at any time. Each change of the tree puts off
    /// the reports on who has a shift, so it waits while one `is_spreading`, unless the link has only just been measured.
    pub fn place(&mut self, is_spreading: bool, now_ms: u64) {
        if !is_spreading || self.pings <= FIRST_PINGS || self.placed.0.is_none() || now_ms >= self.placed.1 + PLACED_MS
        {
            self.placed = (self.least_round_trip_ms, now_ms);
        }
    }

    pub fn is_used(&self) -> bool {
        self.is_used
    }

    pub fn on_sent(&mut self) {
        (self.is_used, self.listening_ms, self.talked_ms) = (true, None, self.heard_ms);
    }

    pub fn on_heard(&mut self, now_ms: u64) {
        self.talked_ms = if self.is_used { now_ms } else { self.talked_ms };
        (self.heard_ms, self.asked_ms, self.is_used) = (now_ms, None, false);
        self.listening_ms.get_or_insert(now_ms);
    }

    /// An answer asks for no sign of life in return.
    pub fn on_answered(&mut self) {
        (self.is_used, self.answered_ms) = (false, Some(self.heard_ms));
    }

    /// Whether the link has been measured, and the peer's own pings, one every `gap_ms`, show both ends that it is alive.
    pub fn is_kept_up_by_peer(&self, gap_ms: u64, now_ms: u64) -> bool {
        self.pings > 0 && self.answered_ms.is_some_and(|answered_ms| now_ms < answered_ms + gap_ms * 3 / 2)
    }

    pub fn on_ping(&mut self, now_ms: u64) {
        (self.pinged_ms, self.pings) = (now_ms, self.pings.saturating_add(1));
        self.asked_ms.get_or_insert(now_ms);
        self.is_answered = false;
    }

    /// Queues only ever add to a round trip, so a lower sample is believed at once and a higher one slowly.
    pub fn on_pong(&mut self, sample_ms: u64) {
        (self.latest_round_trip_ms, self.least_ever_ms) = (sample_ms, sample_ms.min(self.least_ever_ms));
        let smoothed = |old_ms: u64| sample_ms.min((old_ms * 15 + sample_ms) / 16);
        self.round_trip_ms = Some(self.round_trip_ms.map_or(sample_ms, smoothed));
        self.least_round_trip_ms = Some(self.least_round_trip_ms.map_or(sample_ms, |ms| ms.min(sample_ms)));
    }

    /// Follows [`Pulse::on_pong`]. Pings that waited together behind one stall count once.
    pub fn on_sample(&mut self, sent_ms: u64, worth: Worth, now_ms: u64) {
        if sent_ms != self.pinged_ms || std::mem::replace(&mut self.is_answered, true) || worth == Worth::Nothing {
            return;
        }
        let sample_ms = now_ms.saturating_sub(sent_ms);
        // Among the many pings that a rise asks for, even a starved mate would have a few that are alike.
        if !self.rise.is_open() {
            let [.., slowest_ms] = &mut self.quickest_ms;
            *slowest_ms = sample_ms.min(*slowest_ms);
            self.quickest_ms.sort_unstable();
            self.sampled_ms = (if self.samples == 0 { sent_ms } else { self.sampled_ms.0 }, sent_ms);
            self.samples = self.samples.saturating_add(1);
            self.vouched_samples = self.vouched_samples.saturating_add(u32::from(worth == Worth::Vouched));
        }
        if let Some(least_ms) = self.least_round_trip_ms.filter(|_| self.distance().is_some() || self.is_long_sampled())
            && let risen_ms @ Some(_) = self.rise.on_sample(sample_ms, least_ms, worth == Worth::Vouched, now_ms)
        {
            (self.least_round_trip_ms, self.round_trip_ms) = (risen_ms, risen_ms);
        }
    }

    /// Whether its latest round trips were those of one site.
    pub fn is_quick(&self) -> bool {
        self.round_trip_ms.is_some_and(|ms| ms < FAR_MS)
    }

    /// None while a slow plant could still pass for a far one.
    pub fn distance(&self) -> Option<Distance> {
        let (least_ms, [.., slowest_ms]) = (self.least_round_trip_ms?.min(self.least_ever_ms), self.quickest_ms);
        let are_enough = self.is_long_sampled() || self.vouched_samples >= VOUCHED_SAMPLES;
        let is_far = are_enough && slowest_ms <= least_ms + 2 + least_ms / 8;
        let (near, far) = match self.samples <= QUICK_SAMPLES {
            true => (Distance::Near, Distance::Far),
            false => (Distance::NearAtLength, Distance::FarAtLength),
        };
        if least_ms < FAR_MS { Some(near) } else { is_far.then_some(far) }
    }

    pub fn is_long_sampled(&self) -> bool {
        self.sampled_ms.1 >= self.sampled_ms.0 + FAR_SPAN_MS
    }

    /// Round trips that stay uneven are left to the usual pings.
    pub fn is_sample_due(&self, now_ms: u64) -> bool {
        let gap_ms = SAMPLE_MS[usize::from(self.samples >= QUICK_SAMPLES)];
        let is_unknown = self.distance().is_none() && !self.is_long_sampled() && now_ms >= self.pinged_ms + gap_ms;
        self.is_answered && (is_unknown || (self.rise.is_open() && now_ms >= self.pinged_ms + SAMPLE_MS[0]))
    }

    /// This process stood still for `gap_ms`, so the peer was not silent then.
    pub fn on_pause(&mut self, gap_ms: u64, now_ms: u64) {
        [&mut self.heard_ms].into_iter().chain(&mut self.asked_ms).for_each(|ms| *ms = (*ms + gap_ms).min(now_ms));
    }

    /// How long a ping has gone without any sign of life.
    pub fn unanswered_ms(&self, now_ms: u64) -> u64 {
        self.asked_ms.map_or(0, |asked_ms| now_ms - asked_ms)
    }

    /// `quiet_ms` is how long this link may be left without a sign of life.
    pub fn is_ping_due(&self, quiet_ms: u64, now_ms: u64) -> bool {
        let measure_ms = if self.pings < FIRST_PINGS { FIRST_PINGS_MS } else { MEASURE_MS };
        let is_mute = self.listening_ms.is_some_and(|since_ms| self.heard_ms >= since_ms + MUTE_MS);
        is_mute || now_ms >= self.pinged_ms + measure_ms || now_ms >= self.pinged_ms.max(self.heard_ms) + quiet_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_counts_from_the_first_ping_and_not_through_a_pause() {
        let mut pulse = Pulse::new(0);
        assert_eq!(pulse.unanswered_ms(5_000), 0);
        pulse.on_ping(5_000);
        pulse.on_ping(5_500);
        assert_eq!(pulse.unanswered_ms(6_000), 1_000);
        pulse.on_pause(9_000, 15_000);
        assert_eq!(pulse.unanswered_ms(15_000), 1_000);
        pulse.on_heard(15_000);
        assert_eq!(pulse.unanswered_ms(20_000), 0);
    }

    fn sample(pulse: &mut Pulse, sample_ms: u64, worth: Worth) -> Option<Distance> {
        let sent_ms = pulse.pinged_ms + 1_000;
        pulse.on_ping(sent_ms);
        pulse.on_pong(sample_ms);
        pulse.on_sample(sent_ms, worth, sent_ms + sample_ms);
        pulse.distance()
    }

    #[test]
    fn a_plant_is_far_only_after_many_slow_round_trips_and_near_for_good_after_one_quick_one() {
        for (worth, needed) in [(Worth::Nothing, None), (Worth::Plain, Some(31)), (Worth::Vouched, Some(8))] {
            let mut pulse = Pulse::new(0);
            assert_eq!((1..100).find(|_| sample(&mut pulse, 12, worth).is_some()), needed);
            let near = if needed.is_some() { Distance::NearAtLength } else { Distance::Near };
            (0..16).for_each(|_| _ = sample(&mut pulse, 12, worth));
            assert_eq!([9, 500].map(|sample_ms| sample(&mut pulse, sample_ms, worth)), [Some(near); 2]);
        }
    }

    #[test]
    fn uneven_round_trips_may_be_a_busy_mates_and_show_no_distance() {
        let mut pulse = Pulse::new(0);
        assert!((0..100).all(|n| sample(&mut pulse, 15 + n * 37 % 200, Worth::Vouched).is_none()));
    }

    #[test]
    fn a_link_that_carries_traffic_is_pinged_only_to_measure_it() {
        let mut pulse = Pulse::new(0);
        for now_ms in (0..60_000).step_by(50) {
            pulse.on_sent();
            pulse.on_heard(now_ms);
            if pulse.is_ping_due(500, now_ms) {
                pulse.on_ping(now_ms);
            }
        }
        assert_eq!(pulse.pings, FIRST_PINGS + 5);
    }

    #[test]
    fn a_peer_that_only_sends_hears_from_this_node_before_it_takes_it_for_silent() {
        let (mut pulse, mut sent_ms) = (Pulse::new(0), 0);
        for now_ms in (0..60_000).step_by(50) {
            pulse.on_heard(now_ms);
            if pulse.is_ping_due(500, now_ms) {
                pulse.on_ping(now_ms);
                pulse.on_sent();
                sent_ms = now_ms;
            }
            assert!(now_ms - sent_ms < super::super::PLANT_SILENT_MS);
        }
    }

    #[test]
    fn a_lucky_ping_moves_the_tree_only_once_no_shift_is_spreading_or_after_a_long_wait() {
        let mut pulse = Pulse::new(0);
        let mut placed = |sample_ms, is_spreading, now_ms| {
            pulse.on_ping(now_ms);
            pulse.on_pong(sample_ms);
            pulse.place(is_spreading, now_ms);
            pulse.placed_round_trip_ms().unwrap()
        };
        assert_eq!([50, 40, 30].map(|sample_ms| placed(sample_ms, true, 0)), [50, 40, 30]);
        assert_eq!([placed(20, true, 100), placed(20, false, 200)], [30, 20]);
        assert_eq!([placed(5, true, PLACED_MS), placed(5, true, 200 + PLACED_MS)], [20, 5]);
    }
}
