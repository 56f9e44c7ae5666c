//! The run's time: microseconds after the start that all hosts were given.

use std::time::Duration;

use tokio::time::Instant;

/// A year into the run.
pub const NEVER_US: i64 = 365 * 86_400_000_000;

/// Reads the wall clock once, so that a later step of it moves nothing.
#[derive(Clone, Copy)]
pub struct Clock {
    read_at: Instant,
    read_us: i64,
}

impl Clock {
    pub fn starting_at(start_unix_ms: i64) -> Clock {
        Clock { read_at: Instant::now(), read_us: jiff::Timestamp::now().as_microsecond() - start_unix_ms * 1_000 }
    }

    pub fn now_us(self) -> i64 {
        self.read_us + elapsed_us(self.read_at)
    }

    pub async fn until(self, due_us: i64) {
        if due_us > self.now_us() {
            tokio::time::sleep_until(self.instant(due_us)).await;
        }
    }

    /// A time that had passed when the clock was read counts as that moment.
    pub fn instant(self, due_us: i64) -> Instant {
        self.read_at + micros(due_us - self.read_us)
    }
}

pub fn elapsed_us(since: Instant) -> i64 {
    since.elapsed().as_micros() as i64
}

pub fn micros(duration_us: i64) -> Duration {
    Duration::from_micros(duration_us.max(0) as u64)
}
