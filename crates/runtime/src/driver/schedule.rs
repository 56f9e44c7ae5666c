//! Which bulk job runs next, and when.
//!
//! Ticks never wait here. All else shares an allowance of processor time, and each job is charged what it really took.
//! The allowance is every core while urgent jobs end promptly, and shrinks while they take much longer than they do with
//! no bulk work, down to a floor. So a disk that is slow anyway does not slow the bulk down as well.
//!
//! What other plants' ticks wait behind is outside the allowance. It neither waits for that, nor uses it up.
//!
//! A low priority alone is not enough: each import also brings packets, a write and a turn at the commit lock. Those
//! are not charged, since they come in proportion to what is.

use std::collections::VecDeque;
use std::time::Duration;
use twinlaw_exchange::Class;

/// The classes that are scheduled, and their shares of the allowance while all have work.
const SHARES: [(Class, u32); 6] = [
    (Class::Blocking, 32),
    (Class::Saving, 16),
    (Class::Hurried, 16),
    (Class::Heavy, 4),
    (Class::Bulk, 4),
    (Class::Upkeep, 1),
];
/// The least allowance, as a share of all cores.
const FLOOR: f64 = 0.125;
/// An urgent job is late if, from being made to its end, it takes this much more than twice its time with no bulk work.
const LATE: Duration = Duration::from_millis(20);
/// Bulk work that takes less than this share of the cores counts as none, if none waits or runs either.
const NONE: f64 = 0.02;
/// The allowance is judged this often. It shrinks if more than this share of urgent jobs were late.
const WINDOW: Duration = Duration::from_millis(100);
const LATE_SHARE: f64 = 0.1;
const SHRINK: f64 = 0.8;
const GROW: f64 = 0.02;
/// The node is strained while the allowance, averaged over about this long, is under this.
const STRAIN_MEMORY: Duration = Duration::from_secs(3);
const STRAINED: f64 = 0.6;
/// The allowance is saved up for this long, so that only a flood is held back. No job puts the next off for longer.
const BURST: Duration = Duration::from_millis(200);

pub(super) enum Next<T> {
    Run(T),
    /// There is work, which may start at this time.
    At(Duration),
    Nothing,
}

struct Line<T> {
    jobs: VecDeque<T>,
    running: usize,
    /// Its processor time so far, over its share.
    spent: Duration,
}

/// All times count from the start of the node.
pub(super) struct Schedule<T> {
    cores: usize,
    lines: [Line<T>; SHARES.len()],
    /// What the line that was last served had spent. A line that was idle starts from there.
    level: Duration,
    /// As a share of all cores.
    allowance: f64,
    mean_allowance: f64,
    /// When the work so far will have been paid for.
    paid: Duration,
    window: Window,
    /// What an urgent job takes with no bulk work.
    usual: Duration,
}

#[derive(Default)]
struct Window {
    since: Duration,
    urgent: u32,
    late: u32,
    urgent_time: Duration,
    bulk_cpu: Duration,
}

fn index(class: Class) -> usize {
    SHARES.iter().position(|(scheduled, _)| *scheduled == class).expect("the class is scheduled")
}

impl<T> Schedule<T> {
    pub fn new(cores: usize) -> Self {
        let lines = std::array::from_fn(|_| Line { jobs: VecDeque::new(), running: 0, spent: Duration::ZERO });
        Schedule {
            cores,
            lines,
            level: Duration::ZERO,
            allowance: 1.0,
            mean_allowance: 1.0,
            paid: Duration::ZERO,
            window: Window::default(),
            usual: Duration::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.jobs.len()).sum()
    }

    pub fn push(&mut self, class: Class, job: T) {
        let line = &mut self.lines[index(class)];
        line.spent = line.spent.max(self.level);
        line.jobs.push_back(job);
    }

    /// An urgent job has ended, this long after it was made.
    pub fn on_urgent(&mut self, took: Duration, now: Duration) {
        self.judge(now);
        self.window.urgent += 1;
        self.window.late += u32::from(took > 2 * self.usual + LATE);
        self.window.urgent_time += took;
    }

    /// Whether urgent jobs have been late for some seconds.
    pub fn is_strained(&self) -> bool {
        self.mean_allowance < STRAINED
    }

    fn judge(&mut self, now: Duration) {
        let span = now.saturating_sub(self.window.since);
        if span >= WINDOW {
            let Window { urgent, late, urgent_time, bulk_cpu, .. } = std::mem::take(&mut self.window);
            let is_idle = self.lines.iter().all(|line| line.running == 0 && line.jobs.is_empty());
            if urgent > 0 && is_idle && bulk_cpu < span.mul_f64(NONE * self.cores as f64) {
                self.usual = (self.usual * 7 + urgent_time / urgent) / 8;
            }
            let is_crowded = late > 1 && f64::from(late) > LATE_SHARE * f64::from(urgent);
            let grown = self.allowance + GROW * span.div_duration_f64(WINDOW);
            // Less than was used, or it would take a while to have any effect.
            let used = bulk_cpu.div_duration_f64(span) / self.cores as f64;
            self.allowance =
                if is_crowded { self.allowance.min(used.max(self.allowance / 2.0)) * SHRINK } else { grown }
                    .clamp(FLOOR, 1.0);
            self.mean_allowance += (self.allowance - self.mean_allowance) * span.div_duration_f64(span + STRAIN_MEMORY);
            self.window.since = now;
        }
    }

    pub fn next(&mut self, now: Duration) -> Next<T> {
        self.judge(now);
        // No class takes every thread, since its jobs may be long.
        let open = (0..SHARES.len()).filter(|n| !self.lines[*n].jobs.is_empty() && self.lines[*n].running < self.cores);
        let is_spent = self.paid > now && self.allowance < 1.0;
        let waits = |n: usize| is_spent && SHARES[n].0 != Class::Blocking;
        let Some(chosen) = open.min_by_key(|n| (waits(*n), self.lines[*n].spent)) else { return Next::Nothing };
        if waits(chosen) {
            return Next::At(self.paid);
        }
        let line = &mut self.lines[chosen];
        (line.running, self.level) = (line.running + 1, self.level.max(line.spent));
        Next::Run(line.jobs.pop_front().expect("the line was not empty"))
    }

    /// A scheduled job has ended.
    pub fn charge(&mut self, class: Class, cpu: Duration, now: Duration) {
        self.window.bulk_cpu += cpu;
        if class != Class::Blocking {
            let cost = cpu.div_f64(self.allowance * self.cores as f64);
            self.paid = (self.paid.max(now.saturating_sub(BURST)) + cost).min(now + BURST);
        }
        let index = index(class);
        self.lines[index].running -= 1;
        self.lines[index].spent += cpu.min(BURST) / SHARES[index].1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The milliseconds in each second that each flood gets of one core, from 25 s to 30. The floods begin at 10 s, and
    /// their jobs take the given milliseconds. `took` gives an urgent job's time.
    fn served<const N: usize>(floods: [(Class, u32); N], took: impl Fn(Duration) -> Duration) -> [u32; N] {
        let (mut schedule, mut now, mut served) = (Schedule::new(1), Duration::ZERO, [0; N]);
        while now < 10_000 * MS {
            schedule.on_urgent(took(now), now);
            now += 10 * MS;
        }
        floods.iter().enumerate().for_each(|(index, (class, _))| schedule.push(*class, index));
        while now < 30_000 * MS {
            (0..2).for_each(|_| schedule.on_urgent(took(now), now));
            let Next::Run(index) = schedule.next(now) else {
                now += MS;
                continue;
            };
            let (class, cost_ms) = floods[index];
            now += cost_ms * MS;
            schedule.charge(class, cost_ms * MS, now);
            schedule.push(class, index);
            served[index] += if now > 25_000 * MS { cost_ms } else { 0 };
        }
        served.map(|ms| ms / 5)
    }

    #[test]
    fn bulk_takes_all_while_ticks_are_prompt_and_a_floor_while_they_are_not() {
        let late_from = |from_ms: u32, to_ms: u32| {
            served([(Class::Bulk, 10)], |now| if (from_ms * MS..to_ms * MS).contains(&now) { 50 * MS } else { MS })[0]
        };
        assert!(late_from(0, 0) >= 1_000);
        assert!(late_from(10_000, 30_000).abs_diff(125) <= 5);
        assert!(late_from(10_000, 18_000) >= 1_000);
    }

    #[test]
    fn a_disk_that_is_slow_or_jittery_anyway_does_not_hold_bulk_back() {
        assert!(served([(Class::Bulk, 10)], |_| 60 * MS)[0] >= 1_000);
        let jitter = |now: Duration| if now.as_millis() % 200 < 10 { 16 * MS } else { MS };
        assert!(served([(Class::Bulk, 10)], jitter)[0] >= 1_000);
    }

    #[test]
    fn a_backlog_of_ticks_is_not_held_back_by_the_delays_that_it_causes() {
        assert!(served([(Class::Blocking, 10)], |now| if now >= 10_000 * MS { 50 * MS } else { MS })[0] >= 1_000);
    }

    #[test]
    fn a_backlog_of_ticks_leaves_tablets_their_share() {
        let late = |now| if now >= 10_000 * MS { 50 * MS } else { MS };
        let [_, saving] = served([(Class::Blocking, 10), (Class::Saving, 10)], late);
        assert!(saving >= 120, "{saving}");
    }

    #[test]
    fn delays_are_not_taken_for_usual_while_bulk_is_running() {
        let mut schedule = Schedule::new(1);
        schedule.push(Class::Bulk, ());
        assert!(matches!(schedule.next(Duration::ZERO), Next::Run(())));
        (0..300).for_each(|n| schedule.on_urgent(50 * MS, n * 10 * MS));
        assert_eq!((schedule.usual, schedule.allowance), (Duration::ZERO, FLOOR));
    }

    #[test]
    fn seconds_of_lateness_are_strain_and_a_moment_is_not() {
        for (late_ms, is_strained) in [(300, false), (4_000, true)] {
            let mut schedule = Schedule::<()>::new(2);
            schedule.push(Class::Bulk, ());
            let mut after = |ms: u32| {
                schedule.on_urgent(if ms < late_ms { 50 * MS } else { MS }, ms * MS);
                schedule.is_strained()
            };
            let strained = Vec::from_iter((0..20_000).step_by(10).map(&mut after));
            assert_eq!((strained.contains(&true), strained.last()), (is_strained, Some(&false)));
        }
    }

    #[test]
    fn classes_share_by_the_time_that_their_jobs_take_and_not_by_their_number() {
        let served = served([(Class::Saving, 20), (Class::Heavy, 1), (Class::Bulk, 7)], |_| MS);
        assert!(served.iter().zip([667, 167, 167]).all(|(ms, share)| ms.abs_diff(share) <= 20), "{served:?}");
    }
}
