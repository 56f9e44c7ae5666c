//! Which bulk job runs next, and when.
//!
//! Ticks never wait here. All else shares an allowance of processor time, and each job is charged what it really took.
//! The allowance is every core while urgent jobs start promptly, and shrinks while they have to queue, down to a floor.
//! A slow disk does not make them queue, so it does not slow the bulk down as well.
//!
//! A low priority alone is not enough: each import also brings packets, a write and a turn at the commit lock.

use std::collections::VecDeque;
use std::time::Duration;
use twinlaw_exchange::Class;

/// The classes that are scheduled, and their shares of the allowance while all have work.
const SHARES: [(Class, u32); 4] = [(Class::Saving, 8), (Class::Hurried, 8), (Class::Heavy, 2), (Class::Bulk, 1)];
/// The least allowance, as a share of all cores.
const FLOOR: f64 = 0.25;
/// An urgent job is late if it starts this long after it was made.
const LATE: Duration = Duration::from_millis(5);
/// The allowance is judged this often. It shrinks if more than this share of urgent jobs were late.
const WINDOW: Duration = Duration::from_millis(100);
const LATE_SHARE: f64 = 0.1;
const SHRINK: f64 = 0.85;
const GROW: f64 = 0.03;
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
    /// When the work so far will have been paid for.
    paid: Duration,
    window: (Duration, u32, u32),
}

fn index(class: Class) -> Option<usize> {
    SHARES.iter().position(|(scheduled, _)| *scheduled == class)
}

impl<T> Schedule<T> {
    pub fn new(cores: usize) -> Self {
        let lines = std::array::from_fn(|_| Line { jobs: VecDeque::new(), running: 0, spent: Duration::ZERO });
        Schedule {
            cores,
            lines,
            level: Duration::ZERO,
            allowance: 1.0,
            paid: Duration::ZERO,
            window: Default::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.jobs.len()).sum()
    }

    pub fn push(&mut self, class: Class, job: T) {
        let line = &mut self.lines[index(class).expect("the class is scheduled")];
        line.spent = line.spent.max(self.level);
        line.jobs.push_back(job);
    }

    /// An urgent job has started, `delay` after it was made.
    pub fn on_urgent(&mut self, delay: Duration, now: Duration) {
        self.judge(now);
        (self.window.1, self.window.2) = (self.window.1 + 1, self.window.2 + u32::from(delay > LATE));
    }

    fn judge(&mut self, now: Duration) {
        let (since, jobs, late) = self.window;
        if now >= since + WINDOW {
            let is_crowded = late > 1 && f64::from(late) > LATE_SHARE * f64::from(jobs);
            let grown = self.allowance + GROW * (now - since).div_duration_f64(WINDOW);
            self.allowance = if is_crowded { self.allowance * SHRINK } else { grown }.clamp(FLOOR, 1.0);
            self.window = (now, 0, 0);
        }
    }

    pub fn next(&mut self, now: Duration) -> Next<T> {
        self.judge(now);
        // No class takes every thread, since its jobs may be long.
        let open = (0..SHARES.len()).filter(|n| !self.lines[*n].jobs.is_empty() && self.lines[*n].running < self.cores);
        let Some(chosen) = open.min_by_key(|n| self.lines[*n].spent) else { return Next::Nothing };
        if self.paid > now && self.allowance < 1.0 {
            return Next::At(self.paid);
        }
        let line = &mut self.lines[chosen];
        (line.running, self.level) = (line.running + 1, self.level.max(line.spent));
        Next::Run(line.jobs.pop_front().expect("the line was not empty"))
    }

    /// A job has ended. Commits are charged too, though they never wait.
    pub fn charge(&mut self, class: Class, cpu: Duration, now: Duration) {
        let cost = cpu.div_f64(self.allowance * self.cores as f64);
        self.paid = (self.paid.max(now.saturating_sub(BURST)) + cost).min(now + BURST);
        if let Some(index) = index(class) {
            self.lines[index].running -= 1;
            self.lines[index].spent += cpu.min(BURST) / SHARES[index].1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The milliseconds that each flood gets of one core in the last of 20 seconds. Jobs take the given milliseconds.
    fn served<const N: usize>(floods: [(Class, u32); N], delay: impl Fn(Duration) -> Duration) -> [u32; N] {
        let (mut schedule, mut now, mut served) = (Schedule::new(1), Duration::ZERO, [0; N]);
        floods.iter().enumerate().for_each(|(index, (class, _))| schedule.push(*class, index));
        while now < 20_000 * MS {
            (0..2).for_each(|_| schedule.on_urgent(delay(now), now));
            let Next::Run(index) = schedule.next(now) else {
                now += MS;
                continue;
            };
            let (class, cost_ms) = floods[index];
            now += cost_ms * MS;
            schedule.charge(class, cost_ms * MS, now);
            schedule.push(class, index);
            served[index] += if now > 19_000 * MS { cost_ms } else { 0 };
        }
        served
    }

    #[test]
    fn bulk_takes_all_while_ticks_are_prompt_and_a_floor_while_they_are_not() {
        assert_eq!(served([(Class::Bulk, 10)], |_| MS), [1_000]);
        assert!(served([(Class::Bulk, 10)], |_| 50 * MS)[0].abs_diff(250) <= 10);
        assert_eq!(served([(Class::Bulk, 10)], |now| if now < 15_000 * MS { 50 * MS } else { MS }), [1_000]);
    }

    #[test]
    fn classes_share_by_the_time_that_their_jobs_take_and_not_by_their_number() {
        let served = served([(Class::Saving, 20), (Class::Heavy, 1), (Class::Bulk, 7)], |_| MS);
        assert!(served.iter().zip([727, 182, 91]).all(|(ms, share)| ms.abs_diff(share) <= 20), "{served:?}");
    }
}
