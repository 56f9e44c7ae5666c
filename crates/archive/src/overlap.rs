//! Requests that overlap with each other, or with work. A place may be hundreds of milliseconds away.
//!
//! Nothing overlaps unless every place [takes calls at once](crate::Place::takes_calls_at_once). A simulated place then gets
//! its calls in a fixed order.

use crate::{Archive, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{Builder, JoinHandle};

const AT_ONCE_MAX: usize = 32;

fn thread() -> Builder {
    Builder::new().name("era-request".into())
}

/// Work that goes on beside its caller. If it is dropped, the work may or may not be done.
pub struct Begun<T>(Work<T>);

enum Work<T> {
    Running(JoinHandle<T>),
    /// It is done when its result is wanted.
    Deferred(Box<dyn FnOnce() -> T + Send + Sync>),
}

impl<T> Begun<T> {
    /// Whether [`Begun::wait`] would wait for another thread.
    pub fn is_running(&self) -> bool {
        matches!(&self.0, Work::Running(thread) if !thread.is_finished())
    }

    pub fn wait(self) -> T {
        match self.0 {
            Work::Running(thread) => thread.join().expect("a request does not panic"),
            Work::Deferred(work) => work(),
        }
    }
}

impl Archive {
    pub(crate) fn takes_calls_at_once(&self) -> bool {
        self.places.iter().all(|watched| watched.place.takes_calls_at_once())
    }

    pub fn begin<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Begun<T> {
        // A thread that cannot be started drops what it was given.
        let shared = Arc::new(Mutex::new(Some(work)));
        let once = move || shared.lock().take().expect("it is done once")();
        let running = self.takes_calls_at_once().then(|| thread().spawn(once.clone()).ok()).flatten();
        Begun(running.map_or_else(|| Work::Deferred(Box::new(once)), Work::Running))
    }

    /// Does both, at once if the places allow that. Otherwise the second is not begun if the first fails.
    pub(crate) fn both<A: Send, B>(
        &self,
        first: impl Fn() -> Result<A> + Sync,
        second: impl FnOnce() -> Result<B>,
    ) -> Result<(A, B)> {
        std::thread::scope(|scope| {
            match self.takes_calls_at_once().then(|| thread().spawn_scoped(scope, &first).ok()).flatten() {
                Some(helper) => {
                    let second = second();
                    Ok((helper.join().expect("a request does not panic")?, second?))
                }
                None => Ok((first()?, second()?)),
            }
        })
    }

    /// Does `work` for each index below `count`, all at once if the places allow that. The results are in the order of their indexes.
    pub fn at_once<T: Send>(&self, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        if !self.takes_calls_at_once() {
            return (0..count).map(work).collect();
        }
        let next = AtomicUsize::new(0);
        let take_turns = || {
            let indexes = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|index| *index < count);
            Vec::from_iter(indexes.map(|index| (index, work(index))))
        };
        let mut results = std::thread::scope(|scope| {
            // If no further thread can be had, this one does more.
            let spawn = |_| thread().spawn_scoped(scope, take_turns).ok();
            let (helpers, mut results) = (Vec::from_iter((1..count.min(AT_ONCE_MAX)).map_while(spawn)), take_turns());
            results.extend(helpers.into_iter().flat_map(|helper| helper.join().expect("a request does not panic")));
            results
        });
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }
}
