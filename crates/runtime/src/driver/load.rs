//! How full a plant's cores have been.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);
/// Each window moves the figure by this part of its difference.
const WEIGHT: f64 = 0.25;

pub(super) struct Load {
    cores: f64,
    since: Instant,
    own_time: Duration,
    machine: Ticks,
    share: f64,
}

/// How the cores that this process may use have spent their time. All but `idle` went to some program, or to the host.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
struct Ticks {
    all: u64,
    idle: u64,
}

#[cfg(target_os = "linux")]
fn parse_stat(stat: &str, is_ours: impl Fn(usize) -> bool) -> Ticks {
    let mut ticks = Ticks::default();
    for (core, times) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if core.parse().is_ok_and(&is_ours) {
            // User, nice, system, idle, waiting for a disk, two kinds of interrupt, and stolen.
            let times = times.split(' ').take(8).map(|time| time.parse::<u64>().unwrap_or(0));
            ticks.all += times.clone().sum::<u64>();
            ticks.idle += times.skip(3).take(2).sum::<u64>();
        }
    }
    ticks
}

/// The processor time of this process, and that of its cores.
#[cfg(target_os = "linux")]
fn read() -> (Duration, Ticks) {
    use rustix::thread::{CpuSet, sched_getaffinity};
    use rustix::time::{ClockId, clock_gettime};
    let (stat, cores) = (std::fs::read_to_string("/proc/stat").unwrap_or_default(), sched_getaffinity(None));
    let is_ours = |core| core < CpuSet::MAX_CPU && cores.is_ok_and(|cores| cores.is_set(core));
    (clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(), parse_stat(&stat, is_ours))
}

#[cfg(not(target_os = "linux"))]
fn read() -> (Duration, Ticks) {
    Default::default()
}

impl Load {
    pub fn new() -> Load {
        let (cores, (own_time, machine)) = (std::thread::available_parallelism().map_or(1, usize::from), read());
        Load { cores: cores as f64, since: Instant::now(), own_time, machine, share: 0.0 }
    }

    /// The new figure, once in each window.
    pub fn percent_if_due(&mut self) -> Option<u64> {
        let passed = Some(self.since.elapsed()).filter(|passed| *passed >= WINDOW)?;
        let (own_time, machine) = read();
        // A container's quota can be used up on a machine that is idle.
        let own = own_time.saturating_sub(self.own_time).div_duration_f64(passed) / self.cores;
        let all = machine.all.saturating_sub(self.machine.all);
        let used = all.saturating_sub(machine.idle.saturating_sub(self.machine.idle));
        self.share += WEIGHT * (own.max(used as f64 / all.max(1) as f64) - self.share);
        (self.since, self.own_time, self.machine) = (Instant::now(), own_time, machine);
        Some((100.0 * self.share) as u64)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_counts_as_used_and_other_cores_do_not_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 2 3 40 5 6 7 80 1 1\ncpu1 9 9 9 9 9 9 9 9 9 9\nintr 5 0\n";
        assert_eq!(parse_stat(stat, |core| core == 0), Ticks { all: 144, idle: 45 });
    }
}
