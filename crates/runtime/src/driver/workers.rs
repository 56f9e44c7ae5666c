//! The threads that run a node's jobs.

use super::pool::{Pool, Queue, Work};
use super::schedule::{Next, Schedule};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::time::Duration;
use twinlaw_exchange::Class;

/// Urgent jobs mostly wait for the disk.
const URGENT_THREADS: usize = 10;
const COMMIT_THREADS: usize = 2;
const CORES_MAX: usize = 8;
/// Scheduled jobs yield the processor to all others.
const NICENESS: i32 = 10;
const ERA_NICENESS: i32 = 19;

impl Queue for VecDeque<Work> {
    fn push(&mut self, _: Class, work: Work) {
        self.push_back(work);
    }

    fn len(&self) -> usize {
        self.len()
    }

    fn next(&mut self, _: Duration) -> Next<Work> {
        self.pop_front().map_or(Next::Nothing, Next::Run)
    }
}

impl Queue for Schedule<Work> {
    fn push(&mut self, class: Class, work: Work) {
        self.push(class, work);
    }

    fn len(&self) -> usize {
        self.len()
    }

    fn next(&mut self, now: Duration) -> Next<Work> {
        self.next(now)
    }
}

pub(super) struct Workers {
    urgent: Pool<VecDeque<Work>>,
    commit: Pool<VecDeque<Work>>,
    scheduled: Pool<Schedule<Work>>,
    /// Only a plant has ticks to leave room for.
    has_ticks: bool,
}

fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl Workers {
    pub fn new(has_ticks: bool) -> Workers {
        let cores = std::thread::available_parallelism().map_or(2, usize::from).min(CORES_MAX);
        Workers {
            urgent: Pool::new("urgent", URGENT_THREADS, 0, VecDeque::new()),
            commit: Pool::new("commit", COMMIT_THREADS, 0, VecDeque::new()),
            scheduled: Pool::new("bulk", cores + 2, NICENESS, Schedule::new(cores)),
            has_ticks,
        }
    }

    pub fn is_strained(&self) -> bool {
        let mut is_strained = false;
        self.scheduled.handle().with(|schedule, _| is_strained = schedule.is_strained());
        is_strained
    }

    pub fn run(&mut self, class: Class, work: Work) {
        if class == Class::Fetch {
            return drop(super::pool::spawn("fetch", work));
        }
        if class == Class::Era {
            return drop(super::pool::spawn("era", || {
                super::pool::lower_priority(ERA_NICENESS);
                work();
            }));
        }
        let schedule = self.scheduled.handle();
        if class == Class::Urgent {
            let made = self.has_ticks.then(|| schedule.now());
            let timed = move || {
                work();
                made.into_iter().for_each(|made| schedule.with(|it, now| it.on_urgent(now - made, now)));
            };
            return self.urgent.run(class, Box::new(timed));
        }
        if class == Class::Commit {
            return self.commit.run(class, work);
        }
        let charged = Box::new(move || {
            let started = thread_time();
            work();
            let cpu = thread_time() - started;
            schedule.with(|it, now| it.charge(class, cpu, now));
        });
        self.scheduled.run(class, charged);
    }
}
