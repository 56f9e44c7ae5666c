//! The threads that run a node's jobs.
//!
//! Each class of job has a queue and threads of its own, and the kernel shares the processor among them by their
//! niceness. So no core idles while there is work, and a tick takes a core from an import without waiting for it to end.
//!
//! A tablet has no ticks, so none of its threads is nice. One that is would starve beside other programs, with a lock held.

use super::pool::{Pool, Work};
use super::priority::Idlers;
use std::collections::BTreeMap;
use twinlaw_exchange::Class;

const CORES_MAX: usize = 8;
/// At a plant, threads that are at least this nice are in [the idle class](super::priority) during a flood, if they can be.
const IDLE_NICENESS: i32 = 7;

/// Three steps of niceness halve a thread's share of a full core.
fn niceness(class: Class) -> i32 {
    match class {
        Class::Urgent | Class::Commit | Class::Fetch => 0,
        Class::Listing => 1,
        Class::Sending | Class::Blocking | Class::Giant | Class::LateEra => 5,
        Class::Photo => 6,
        Class::Saving => 7,
        Class::Hurried => 9,
        Class::Bulk => 12,
        Class::Heavy => 13,
        Class::Upkeep => 17,
        Class::Era => 19,
    }
}

/// None if each job has a thread to itself, for which a stop does not wait.
fn threads_max(class: Class, cores: usize) -> Option<usize> {
    match class {
        // These mostly wait for the disk.
        Class::Urgent => Some(20),
        Class::Photo => Some(8),
        Class::Sending => Some(4),
        Class::Commit => Some(3),
        Class::Giant
        | Class::Listing
        | Class::Blocking
        | Class::Saving
        | Class::Hurried
        | Class::Bulk
        | Class::Heavy
        | Class::Upkeep => Some(cores),
        Class::Fetch | Class::Era | Class::LateEra => None,
    }
}

pub(super) struct Workers {
    cores: usize,
    pools: BTreeMap<Class, Pool>,
    has_ticks: bool,
    idlers: Option<Idlers>,
}

impl Workers {
    pub fn new(has_ticks: bool) -> Workers {
        let cores = std::thread::available_parallelism().map_or(2, usize::from).min(CORES_MAX);
        let idlers = has_ticks.then(Idlers::start).flatten();
        Workers { cores, has_ticks, idlers, pools: BTreeMap::new() }
    }

    pub fn set_pressed(&self, is_pressed: bool) {
        self.idlers.iter().for_each(|idlers| idlers.set_pressed(is_pressed));
    }

    pub fn run(&mut self, class: Class, mut work: Work) {
        let name = || format!("{class:?}").to_lowercase();
        let niceness = self.has_ticks.then(|| niceness(class));
        let idlers = self.idlers.as_ref().filter(|_| niceness >= Some(IDLE_NICENESS));
        if let Some(idlers) = idlers {
            work = idlers.counted(work);
        }
        let threads_max = threads_max(class, self.cores);
        self.pools.entry(class).or_insert_with(|| Pool::new(name(), threads_max, niceness, idlers.cloned())).run(work);
    }
}

impl Drop for Workers {
    /// No pool starts another job while the jobs of one are awaited.
    fn drop(&mut self) {
        self.pools.values().for_each(Pool::close);
        // Ending is work too, and a job that never runs keeps the warden watching until then.
        self.idlers.iter().for_each(|idlers| drop(idlers.counted(Box::new(|| {}))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crossbeam_channel::unbounded;

    #[test]
    fn a_flood_of_long_jobs_keeps_no_other_class_from_running() {
        let (mut workers, (go_on, may_go_on)) = (Workers::new(true), unbounded::<()>());
        for class in [Class::Upkeep, Class::Heavy, Class::Bulk, Class::Saving, Class::Sending, Class::Urgent] {
            let (ran, has_run) = unbounded();
            workers.run(class, Box::new(move || ran.send(()).unwrap()));
            assert_eq!(has_run.recv_timeout(std::time::Duration::from_secs(60)), Ok(()), "{class:?}");
            for may_go_on in vec![may_go_on.clone(); 100] {
                workers.run(class, Box::new(move || _ = may_go_on.recv()));
            }
        }
        drop(go_on);
    }
}
