//! How much of its cores a plant has been using.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);
/// Each window moves the figure by this part of its difference.
const WEIGHT: f64 = 0.25;

pub(super) struct Load {
    cores: f64,
    since: (Instant, Duration),
    share: f64,
}

fn processor_time() -> Duration {
    #[cfg(target_os = "linux")]
    return rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    #[cfg(not(target_os = "linux"))]
    Duration::ZERO
}

impl Load {
    pub fn new() -> Load {
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        Load { cores, since: (Instant::now(), processor_time()), share: 0.0 }
    }

    /// The new figure, once in each window.
    pub fn percent_if_due(&mut self) -> Option<u64> {
        let passed = Some(self.since.0.elapsed()).filter(|passed| *passed >= WINDOW)?;
        let (_, earlier) = std::mem::replace(&mut self.since, (Instant::now(), processor_time()));
        self.share +=
            WEIGHT * (self.since.1.saturating_sub(earlier).div_duration_f64(passed) / self.cores - self.share);
        Some((100.0 * self.share) as u64)
    }
}
