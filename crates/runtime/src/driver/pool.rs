//! Threads that serve one queue of jobs. They start when there is work and end when there has been none for a while, so
//! an idle tablet has none.

use super::priority::Idlers;
use parking_lot::{Condvar, Mutex};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use twinlaw_replica::{Slice, lower_priority};

const IDLE: Duration = Duration::from_secs(5);

pub(super) type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    /// The state machines bound how many jobs they have out.
    queue: VecDeque<Work>,
    is_closed: bool,
    threads: usize,
    idle: usize,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    wake: Condvar,
}

pub(super) struct Pool {
    name: String,
    threads_max: usize,
    niceness: Option<i32>,
    idlers: Option<Idlers>,
    shared: Arc<Shared>,
    handles: Vec<JoinHandle<()>>,
    /// Otherwise its jobs may never end, and a stop leaves their threads behind.
    is_awaited: bool,
}

/// A panic is a broken invariant. Going on without the thread would leave requests unanswered for ever, while a
/// restart loses nothing. So it ends the process, or blows the fuse of a node that is only a guest there.
pub(super) fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let fuse = super::Fuse::current();
    let guarded = move || match fuse {
        Some(fuse) => drop(fuse.guard(run)),
        None => catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort()),
    };
    std::thread::Builder::new().name(name.to_owned()).spawn(guarded).expect("the system has room for a thread")
}

/// Starts a thread for jobs. Only at a plant does that have a `niceness`.
fn spawn_below(
    name: &str,
    niceness: Option<i32>,
    idlers: Option<Idlers>,
    run: impl FnOnce() + Send + 'static,
) -> JoinHandle<()> {
    spawn(name, move || {
        let Some(niceness) = niceness else { return run() };
        if niceness == 0 { Slice::Short } else { Slice::Long }.take();
        lower_priority(niceness);
        match idlers {
            Some(idlers) => idlers.with_thread(niceness, run),
            None => run(),
        }
    })
}

impl Pool {
    /// With no `threads_max` no job waits for another, and a stop waits for none.
    pub fn new(name: String, threads_max: Option<usize>, niceness: Option<i32>, idlers: Option<Idlers>) -> Pool {
        let (is_awaited, threads_max) = (threads_max.is_some(), threads_max.unwrap_or(usize::MAX));
        Pool { name, threads_max, niceness, idlers, shared: Arc::default(), handles: Vec::new(), is_awaited }
    }

    pub fn run(&mut self, work: Work) {
        let mut state = self.shared.state.lock();
        state.queue.push_back(work);
        let more = state.queue.len() > state.idle && state.threads < self.threads_max;
        state.threads += usize::from(more);
        drop(state);
        self.shared.wake.notify_one();
        if more {
            let shared = self.shared.clone();
            self.handles.retain(|handle| !handle.is_finished());
            self.handles.push(spawn_below(&self.name, self.niceness, self.idlers.clone(), move || {
                while let Some(work) = shared.next() {
                    work();
                }
            }));
        }
    }

    /// Drops the jobs that have not started. Each thread ends after its job.
    pub fn close(&self) {
        let mut state = self.shared.state.lock();
        let unstarted = std::mem::take(&mut state.queue);
        state.is_closed = true;
        drop((state, unstarted));
        self.shared.wake.notify_all();
    }
}

impl Shared {
    /// None if the thread is to end.
    fn next(&self) -> Option<Work> {
        let mut state = self.state.lock();
        state.idle += 1;
        self.wake.wait_while_for(&mut state, |state| state.queue.is_empty() && !state.is_closed, IDLE);
        let work = state.queue.pop_front();
        state.idle -= 1;
        state.threads -= usize::from(work.is_none());
        work
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.close();
        self.handles.retain(|_| self.is_awaited);
        self.handles.drain(..).for_each(|handle| handle.join().expect("no panic leaves its thread"));
    }
}
