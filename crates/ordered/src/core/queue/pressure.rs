//! How long a new order would wait in the queue, and whether to refuse it for that.
//!
//! The wait is the queue's length over the rate at which ticks have lately taken orders, and the time by which keepers lag.
//! A burst is served however long it is. Only a queue that stays long means that more is coming than the plant can do, and then it is kept short, so
//! that the orders which are taken are answered while their clients still wait.
//!
//! An order is *cheap* if its lanes are in memory. To refuse it saves little, and its lanes may be gone when it comes back. So a
//! cheap order may join a longer queue than others, but only a few cheap ones do so for each other order that is taken.

/// A queue this short is no sign of overload, since it may be a few clients with slow orders. It is two full ticks.
pub(super) const SHORT_QUEUE: usize = 256;
/// Overload begins when the wait has been over this for `STANDING_MS`.
const WAIT_MS_MAX: u64 = 100;
const STANDING_MS: u64 = 500;
/// In overload the wait is kept to this. It ends when nothing has been refused for `CALM_MS`.
const WAIT_MS_AIM: u64 = 40;
const CALM_MS: u64 = 1_000;
/// The rate is measured over about this much time in which orders were waiting.
const MEMORY_MS: f64 = 250.0;
/// The longest wait that a refusal names.
const RETRY_MS_MAX: f64 = 10_000.0;
/// While other plants' ticks wait longer than this to be imported, holds are late here, and orders give way to them.
const IMPORT_LAG_MS_MAX: u64 = 500;
/// In a flood of shifts or a backlog, keepers may lag by this much however few the orders are, so refusing some would not help.
const FLOOD_LAG_MS: u64 = 1_500;
/// One order in this time is taken all the same, since refusing so few would gain nothing. A second's worth can be saved.
const SPARED_EVERY_MS: u64 = 4;
/// Each other order that is taken lets this many cheap ones pass a refusal, and a short queue of such passes can be saved.
const PASSES_PER_ORDER: usize = 8;

#[derive(Debug, Default)]
pub(in crate::core) struct Pressure {
    queued: usize,
    keepers_lag_ms: u64,
    import_lag_ms: u64,
    spared_until_ms: u64,
    is_swamped: bool,
    /// The orders that ticks have taken, and the time in which any was queued. Both fade.
    taken: f64,
    busy_ms: f64,
    seen_ms: u64,
    long_since_ms: Option<u64>,
    overloaded_until_ms: u64,
    /// When ticks would be through with the refused orders, if all came back.
    promised_ms: f64,
    passes: usize,
}

impl Pressure {
    /// Call this whenever time has passed or the queue has changed. `taken` orders have just gone to a tick.
    pub fn observe(&mut self, queued: usize, taken: usize, now_ms: u64) {
        if self.queued > 0 && now_ms > self.seen_ms {
            let passed_ms = (now_ms - self.seen_ms) as f64;
            let fade = MEMORY_MS / (MEMORY_MS + passed_ms);
            (self.taken, self.busy_ms) = (self.taken * fade, (self.busy_ms + passed_ms) * fade);
        }
        (self.queued, self.seen_ms, self.taken) = (queued, now_ms, self.taken + taken as f64);
        self.is_swamped = self.wait_ms() > if self.is_swamped { WAIT_MS_AIM } else { 3 * WAIT_MS_AIM / 2 };
        self.long_since_ms = (self.wait_ms() > WAIT_MS_MAX).then(|| self.long_since_ms.unwrap_or(now_ms));
    }

    /// `uncopied` orders wait for keepers that are working, and the oldest has for `lag_ms` more than a round trip.
    pub fn observe_keepers(&mut self, uncopied: usize, lag_ms: u64, is_flood: bool) {
        let lag_ms = lag_ms.saturating_sub(if is_flood { FLOOD_LAG_MS } else { 0 });
        self.keepers_lag_ms = if uncopied > SHORT_QUEUE { lag_ms } else { 0 };
    }

    pub fn observe_imports(&mut self, lag_ms: u64) {
        self.import_lag_ms = lag_ms;
    }

    fn gives_way_to_imports(&mut self, now_ms: u64) -> bool {
        let until_ms = self.spared_until_ms.max(now_ms.saturating_sub(1_000)) + SPARED_EVERY_MS;
        if until_ms <= now_ms {
            self.spared_until_ms = until_ms;
        }
        self.import_lag_ms > IMPORT_LAG_MS_MAX && until_ms > now_ms
    }

    fn wait_ms(&self) -> u64 {
        self.wait_behind_ms(self.queued)
    }

    fn wait_behind_ms(&self, queued: usize) -> u64 {
        let queued = if queued > SHORT_QUEUE { queued } else { 0 };
        (queued as f64 * self.busy_ms / self.taken.max(1.0)) as u64 + self.keepers_lag_ms
    }

    /// Whether the plant is about half way to refusing orders, for want of its own time. Keepers gain nothing if it rests.
    pub fn is_rising(&self) -> bool {
        self.queued > SHORT_QUEUE / 2 || self.import_lag_ms > IMPORT_LAG_MS_MAX / 3
    }

    /// Whether the queue is longer than refusals would leave it, as when it is all holds.
    pub fn is_swamped(&self) -> bool {
        self.is_swamped
    }

    /// If an order that is not a hold should be refused now, in how long it may be sent again.
    pub fn refuse(&mut self, now_ms: u64, is_cheap: bool) -> Option<u64> {
        if self.gives_way_to_imports(now_ms) {
            return Some(self.promise_turn(now_ms, SPARED_EVERY_MS as f64).max(CALM_MS));
        }
        let is_standing = self.long_since_ms.is_some_and(|since_ms| now_ms >= since_ms + STANDING_MS);
        let refuses = self.wait_ms() > WAIT_MS_AIM && (is_standing || now_ms < self.overloaded_until_ms);
        let has_room = || self.wait_behind_ms(self.queued.saturating_sub(SHORT_QUEUE)) <= WAIT_MS_AIM;
        if refuses && is_cheap && self.passes > 0 && has_room() {
            self.passes -= 1;
            return None;
        }
        if !refuses && !is_cheap {
            self.passes = SHORT_QUEUE.min(self.passes + PASSES_PER_ORDER);
        }
        refuses.then(|| {
            self.overloaded_until_ms = now_ms + CALM_MS;
            self.promise_turn(now_ms, self.busy_ms / self.taken.max(1.0))
        })
    }

    /// Each refused order is given a turn of its own, or the retries would soon cost more than the orders.
    fn promise_turn(&mut self, now_ms: u64, each_ms: f64) -> u64 {
        let now_ms = now_ms as f64;
        self.promised_ms = (self.promised_ms.max(now_ms) + each_ms).min(now_ms + RETRY_MS_MAX);
        (self.promised_ms - now_ms) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A plant that takes 100 orders every 10 ms. Returns how many it took and refused, and its last queue's length.
    fn run(duration_ms: u64, offered: impl Fn(u64) -> usize) -> (usize, usize, usize) {
        let (mut pressure, mut queued, mut served, mut refused) = (Pressure::default(), 0, 0, 0);
        for now_ms in 0..duration_ms {
            for _ in 0..offered(now_ms) {
                pressure.observe(queued, 0, now_ms);
                *(if pressure.refuse(now_ms, false).is_some() { &mut refused } else { &mut queued }) += 1;
            }
            let taken = if now_ms % 10 == 0 { queued.min(100) } else { 0 };
            (queued, served) = (queued - taken, served + taken);
            pressure.observe(queued, taken, now_ms);
        }
        (served, refused, queued)
    }

    #[test]
    fn past_capacity_the_queue_stays_short_and_ticks_stay_full() {
        for offered in [11, 20, 100] {
            let (served, refused, queued) = run(20_000, |_| offered);
            assert!(served > 199_000 && refused > 0 && queued < 500, "{offered}: {served} {refused} {queued}");
        }
    }

    /// As [`run`], with these orders in each millisecond, each cheap or not. Returns how many of each kind it took.
    fn taken_by_kind(offered: &[bool]) -> [usize; 2] {
        let (mut pressure, mut queued, mut taken, mut rng) =
            (Pressure::default(), 0, [0; 2], fastrand::Rng::with_seed(1));
        let mut offered = offered.to_vec();
        for now_ms in 0..20_000 {
            rng.shuffle(&mut offered);
            for is_cheap in offered.iter().copied() {
                pressure.observe(queued, 0, now_ms);
                let count = usize::from(pressure.refuse(now_ms, is_cheap).is_none());
                queued += count;
                taken[usize::from(is_cheap)] += if now_ms >= 10_000 { count } else { 0 };
            }
            let ticked = if now_ms % 10 == 0 { queued.min(100) } else { 0 };
            queued -= ticked;
            pressure.observe(queued, ticked, now_ms);
        }
        assert!(queued < 500 + SHORT_QUEUE);
        taken
    }

    #[test]
    fn past_capacity_cheap_orders_are_taken_first_and_a_flood_of_them_starves_no_other() {
        let [others, cheap] = taken_by_kind(&[[true; 6], [false; 6], [false; 6]].concat());
        assert!(cheap == 60_000 && others > 39_000, "{others} {cheap}");
        let [others, cheap] = taken_by_kind(&[[true; 20], [false; 20]].concat());
        // One of each kind is taken while there is room, and eight cheap ones pass for it.
        assert!((9_500..10_500).contains(&others) && others + cheap > 99_000, "{others} {cheap}");
    }

    #[test]
    fn a_plant_that_lags_in_imports_takes_few_orders_but_never_none() {
        let taken = |lag_ms, every_ms| {
            let mut pressure = Pressure::default();
            pressure.observe_imports(lag_ms);
            (1_000..11_000).step_by(every_ms).filter(|now_ms| pressure.refuse(*now_ms, false).is_none()).count()
        };
        assert_eq!([taken(400, 1), taken(900, 1), taken(900, 10)], [10_000, 2_749, 1_000]);
    }

    #[test]
    fn keepers_that_a_flood_makes_late_neither_slow_the_shifts_nor_have_orders_refused() {
        let after = |(lag_ms, is_flood)| {
            let mut pressure = Pressure::default();
            pressure.observe_keepers(500, lag_ms, is_flood);
            (0..=1_000).step_by(10).for_each(|now_ms| pressure.observe(8, 8, now_ms));
            assert!(!pressure.is_rising());
            pressure.refuse(1_000, false).is_some()
        };
        assert_eq!([(600, false), (600, true), (3_000, true)].map(after), [true, false, true]);
    }

    #[test]
    fn refused_orders_are_asked_back_at_the_rate_at_which_ticks_take_orders() {
        let mut pressure = Pressure::default();
        (0..=1_000).step_by(10).for_each(|now_ms| pressure.observe(2_000, 100, now_ms));
        let retries_ms: Vec<_> = (0..200_000).map(|_| pressure.refuse(1_000, false).unwrap()).collect();
        assert!((4_000..6_000).contains(&retries_ms[50_000]), "{}", retries_ms[50_000]);
        assert_eq!(retries_ms.last(), Some(&10_000));
    }

    #[test]
    fn orders_that_give_way_to_imports_are_asked_back_at_the_rate_at_which_some_are_spared() {
        let mut pressure = Pressure::default();
        pressure.observe_imports(900);
        let retries_ms = Vec::from_iter((0..5_000).filter_map(|_| pressure.refuse(1_000, false)));
        assert_eq!([0, 999, 4_000].map(|index| retries_ms[index]), [1_000, 4_000, 10_000]);
    }

    #[test]
    fn nothing_is_refused_below_capacity_or_in_a_burst() {
        assert_eq!(run(20_000, |_| 9).1, 0);
        assert_eq!(run(20_000, |now_ms| if now_ms % 5_000 == 100 { 3_000 } else { 1 }).1, 0);
    }
}
