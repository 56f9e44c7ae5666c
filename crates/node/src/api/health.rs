//! What `/health` knows beyond the disk's state, and how a node drains before it stops.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use twinlaw_runtime::{Code, Error, Result, Runtime};

/// So many passed checks are remembered, since several balancers make the gaps uneven.
const CHECKS_MAX: usize = 16;
/// Balancers usually take a node out after two or three failed checks.
const DRAINING_PERIODS: u32 = 4;
const DRAINING_TIME_MAX: Duration = Duration::from_secs(30);
const HANDOVER_LOOK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Health {
    stall: Mutex<Option<Error>>,
    is_draining: AtomicBool,
    /// When the latest checks were passed.
    checks: Mutex<VecDeque<Instant>>,
}

impl Health {
    pub fn start(runtime: &Runtime) -> Arc<Health> {
        let health = Arc::<Health>::default();
        let observed = health.clone();
        runtime.observe(move |core| *observed.stall.lock() = core.require_commits_to_end().err());
        health
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    /// It never waits for the disk or the core.
    pub fn require_fit(&self) -> Result<()> {
        match self.is_draining() {
            true => Err(Error::new(Code::Stopping, "the node is stopping: send new calls to another")),
            false => self.stall.lock().clone().map_or(Ok(()), Err),
        }
    }

    pub fn on_check_passed(&self) {
        let mut checks = self.checks.lock();
        checks.truncate(CHECKS_MAX - 1);
        checks.push_front(Instant::now());
    }

    /// How long whoever checks this node regularly takes to see it fail. It is zero if nobody does.
    fn time_to_be_noticed(&self) -> Duration {
        let checks = self.checks.lock();
        let gaps = checks.iter().zip(checks.iter().skip(1)).map(|(later, earlier)| *later - *earlier);
        let mut gaps = Vec::from_iter(gaps);
        gaps.sort_unstable();
        // A gap that is the only one of its length is no period.
        let period = gaps.into_iter().nth_back(1).filter(|period| checks[0].elapsed() <= 2 * *period);
        period.map_or(Duration::ZERO, |period| (DRAINING_PERIODS * period).min(DRAINING_TIME_MAX))
    }

    /// Fails each check from now on, and returns once balancers and the other plants have had time to do without this node.
    pub async fn drain(&self, runtime: &Runtime, given: Option<Duration>) {
        self.is_draining.store(true, Relaxed);
        let time = given.unwrap_or_else(|| self.time_to_be_noticed());
        if !time.is_zero() {
            tracing::info!(?time, "draining: /health fails, and calls are still answered");
            sleep(time).await;
        }
        while runtime.require_running().is_ok() {
            let (reply, is_done) = super::work::reply();
            runtime.hand_over(reply);
            if tokio::time::timeout(super::limits::FINISHING_TIME, is_done)
                .await
                .is_ok_and(|it| matches!(it, Ok(false)))
            {
                sleep(HANDOVER_LOOK).await;
            } else {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stop_waits_only_for_one_who_is_still_checking_regularly() {
        let cases: [(&[u64], u64); 5] =
            [(&[], 0), (&[5, 0], 0), (&[9, 2, 2, 1], 8), (&[2, 2, 2, 5], 0), (&[1, 19, 1, 19, 1], 30)];
        for (gaps_s, expected_s) in cases {
            let health = Health::default();
            for gap_s in gaps_s {
                health.on_check_passed();
                sleep(Duration::from_secs(*gap_s)).await;
            }
            assert_eq!(health.time_to_be_noticed().as_secs(), expected_s, "{gaps_s:?}");
        }
    }
}
