//! Threads that serve one queue of jobs. They start when there is work and end when there has been none for a while, so
//! an idle tablet has none.

use super::schedule::Next;
use parking_lot::{Condvar, Mutex};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use twinlaw_exchange::Class;

const IDLE: Duration = Duration::from_secs(5);

pub(super) type Work = Box<dyn FnOnce() + Send>;

/// The state machines bound how many jobs they have out.
pub(super) trait Queue: Send + 'static {
    fn push(&mut self, class: Class, work: Work);
    fn len(&self) -> usize;
    fn next(&mut self, now: Duration) -> Next<Work>;
}

struct State<Q> {
    /// None once the pool is stopping.
    queue: Option<Q>,
    threads: usize,
    idle: usize,
}

pub(super) struct Shared<Q> {
    state: Mutex<State<Q>>,
    wake: Condvar,
    started: Instant,
}

pub(super) struct Pool<Q> {
    name: &'static str,
    threads_max: usize,
    niceness: i32,
    shared: Arc<Shared<Q>>,
    handles: Vec<JoinHandle<()>>,
}

/// A panic is a broken invariant. Going on without the thread would leave requests unanswered for ever, while a
/// restart loses nothing, so it ends the process.
pub(super) fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let guarded = || catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
    std::thread::Builder::new().name(name.to_owned()).spawn(guarded).expect("the system has room for a thread")
}

/// Only Linux has a niceness for each thread.
pub(crate) fn lower_priority(niceness: i32) {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(niceness);
    #[cfg(not(target_os = "linux"))]
    let _ = niceness;
}

impl<Q: Queue> Pool<Q> {
    pub fn new(name: &'static str, threads_max: usize, niceness: i32, queue: Q) -> Self {
        let state = Mutex::new(State { queue: Some(queue), threads: 0, idle: 0 });
        let shared = Arc::new(Shared { state, wake: Condvar::new(), started: Instant::now() });
        Pool { name, threads_max, niceness, shared, handles: Vec::new() }
    }

    pub fn handle(&self) -> Arc<Shared<Q>> {
        self.shared.clone()
    }

    pub fn run(&mut self, class: Class, work: Work) {
        let mut state = self.shared.state.lock();
        let queue = state.queue.as_mut().expect("only dropping the pool stops it");
        queue.push(class, work);
        let more = queue.len() > state.idle && state.threads < self.threads_max;
        state.threads += usize::from(more);
        drop(state);
        self.shared.wake.notify_one();
        if more {
            let (shared, niceness) = (self.shared.clone(), self.niceness);
            self.handles.retain(|handle| !handle.is_finished());
            self.handles.push(spawn(self.name, move || {
                lower_priority(niceness);
                while let Some(work) = shared.next() {
                    work();
                }
            }));
        }
    }
}

impl<Q: Queue> Shared<Q> {
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Calls `visit` with the queue and the time, unless the pool is stopping.
    pub fn with(&self, visit: impl FnOnce(&mut Q, Duration)) {
        if let Some(queue) = &mut self.state.lock().queue {
            visit(queue, self.now());
        }
    }

    /// None if the thread is to end.
    fn next(&self) -> Option<Work> {
        let (mut state, until) = (self.state.lock(), self.now() + IDLE);
        state.idle += 1;
        let work = loop {
            let now = self.now();
            match state.queue.as_mut().map(|queue| queue.next(now)) {
                Some(Next::Run(work)) => break Some(work),
                Some(Next::At(time)) => _ = self.wake.wait_for(&mut state, time - now),
                Some(Next::Nothing) if now < until => _ = self.wake.wait_for(&mut state, until - now),
                Some(Next::Nothing) | None => break None,
            }
        };
        state.idle -= 1;
        state.threads -= usize::from(work.is_none());
        work
    }
}

impl<Q> Drop for Pool<Q> {
    fn drop(&mut self) {
        let unstarted = self.shared.state.lock().queue.take();
        drop(unstarted);
        self.shared.wake.notify_all();
        self.handles.drain(..).for_each(|handle| handle.join().expect("a panic ends the process"));
    }
}
