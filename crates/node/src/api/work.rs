//! Calls into the runtime from a request: blocking work on bounded threads, and replies that come later.

use super::limits::QUEUED_REQUESTS;
use super::problem::{Answer, Problem};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{Semaphore, oneshot};
use twinlaw_archive::{Pins, noting};
use twinlaw_runtime::{Code, Reply, Runtime};

/// Threads for one kind of work, so that no kind waits behind another.
pub(crate) struct Pool {
    runtime: Runtime,
    threads: Arc<Semaphore>,
    queue: Semaphore,
}

impl Pool {
    pub fn new(runtime: &Runtime, threads: usize) -> Pool {
        Pool {
            runtime: runtime.clone(),
            threads: Semaphore::new(threads).into(),
            queue: Semaphore::new(QUEUED_REQUESTS),
        }
    }

    /// As [`Pool::run`], for work that changes nothing. While it finds history cold, that is fetched and the work is done
    /// again. It holds no thread meanwhile.
    pub async fn read<T: Send + 'static>(
        &self,
        mut work: impl FnMut(&Runtime) -> Answer<T> + Send + 'static,
    ) -> Answer<T> {
        // A read may begin in the middle of a rise.
        let (mut pins, mut may_be_rising) = (Pins::default(), true);
        loop {
            let attempt = move |runtime: &Runtime| {
                let floor = || runtime.replica().store().snapshot().floor_position();
                let (before, tried) = (floor(), runtime.read(|| noting(|| work(runtime))));
                if tried.0.as_ref().is_err_and(|Problem(error)| error.is_below_floor()) {
                    runtime.replica().await_rise();
                }
                Ok((tried.0.is_err() && floor() != before, tried, work))
            };
            let (has_risen, (outcome, missed), same) = self.run(attempt).await?;
            work = same;
            let cold = match &outcome {
                // An answer may say that it is incomplete.
                Ok(_) => missed,
                Err(Problem(error)) if error.is_below_floor() && (has_risen || std::mem::take(&mut may_be_rising)) => {
                    continue;
                }
                Err(Problem(error)) => error.unfetched().map(|cold| cold.clone().and(missed)),
            };
            let Some(cold) = cold else { return outcome };
            let (reply, fetched) = reply();
            self.runtime.fetch(cold, reply);
            match fetched.await {
                Ok(more) => pins.add(&more),
                Err(stalled) => return outcome.or(Err(stalled)),
            }
        }
    }

    /// Work that has begun runs to its end, and keeps its thread's slot, even if its client leaves.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Runtime) -> Answer<T> + Send + 'static) -> Answer<T> {
        let queued = self.queue.try_acquire().map_err(|_| Problem::new(Code::Busy, "too many requests are queued"))?;
        let thread = self.threads.clone().acquire_owned().await.expect("a pool is never closed");
        drop(queued);
        let runtime = self.runtime.clone();
        let done = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            let outcome = work(&runtime);
            runtime.after_read(outcome.as_ref().map_err(|Problem(error)| error));
            outcome
        });
        done.await.unwrap_or_else(cut_short)
    }
}

/// For a task that gave no outcome.
pub(crate) fn cut_short<T>(ended: tokio::task::JoinError) -> Answer<T> {
    match ended.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Err(Problem::stopping()),
    }
}

/// How far the job that reads the whole history has come.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Progress {
    pub stage: String,
    pub done: u64,
    /// 0 if it is not known.
    pub total: u64,
}

/// Runs one job at a time of those that may take minutes, and tells how far it has come.
pub(crate) struct LongJobs {
    pool: Pool,
    progress: Arc<Mutex<Option<Progress>>>,
}

impl LongJobs {
    pub fn new(runtime: &Runtime) -> LongJobs {
        LongJobs { pool: Pool::new(runtime, 1), progress: Arc::default() }
    }

    pub fn progress(&self) -> Option<Progress> {
        self.progress.lock().clone()
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Runtime, &dyn Fn(&str, u64, u64)) -> Answer<T> + Send + 'static,
    ) -> Answer<T> {
        let progress = self.progress.clone();
        let reporting = move |runtime: &Runtime| {
            let report =
                |stage: &str, done, total| *progress.lock() = Some(Progress { stage: stage.into(), done, total });
            let outcome = work(runtime, &report);
            *progress.lock() = None;
            outcome
        };
        self.pool.run(reporting).await
    }
}

/// A reply for the runtime to call, and what it was called with.
pub(crate) fn reply<T: Send + 'static>() -> (Reply<T>, impl Future<Output = Answer<T>>) {
    let (sender, answer) = oneshot::channel();
    let reply: Reply<T> = Box::new(move |outcome| drop(sender.send(outcome)));
    (reply, async { answer.await.map_err(|_| Problem::stopping())?.map_err(Problem) })
}
