//! Lets calls from many threads share one write, with no thread of its own.

use parking_lot::{Condvar, Mutex};
use std::collections::BTreeMap;

/// Whoever finds nobody writing writes for all who wait. It holds at most one call for each blocked thread.
pub(super) struct Group<Call, Answer> {
    state: Mutex<State<Call, Answer>>,
    written: Condvar,
}

struct State<Call, Answer> {
    waiting: Vec<Call>,
    /// Calls are numbered as they come.
    next: u64,
    is_writing: bool,
    answers: BTreeMap<u64, Answer>,
}

/// Ends a write, also if it panics, so that nobody waits for ever.
struct Turn<'a, Call, Answer>(&'a Group<Call, Answer>);

impl<Call, Answer> Drop for Turn<'_, Call, Answer> {
    fn drop(&mut self) {
        self.0.state.lock().is_writing = false;
        self.0.written.notify_all();
    }
}

impl<Call, Answer> Group<Call, Answer> {
    pub fn new() -> Self {
        let state = State { waiting: Vec::new(), next: 0, is_writing: false, answers: BTreeMap::new() };
        Group { state: Mutex::new(state), written: Condvar::new() }
    }

    /// Has `call` written, by this thread's `write` or another's. That gives one answer for each call, in order.
    pub fn submit(&self, call: Call, write: impl FnOnce(Vec<Call>) -> Vec<Answer>) -> Answer {
        let mut state = self.state.lock();
        let number = state.next;
        state.next += 1;
        state.waiting.push(call);
        // A call that is answered must not wait out the next write too, or each write would carry only newcomers.
        self.written.wait_while(&mut state, |state| state.is_writing && !state.answers.contains_key(&number));
        if let Some(answer) = state.answers.remove(&number) {
            return answer;
        }
        state.is_writing = true;
        let calls = std::mem::take(&mut state.waiting);
        let numbers = state.next - calls.len() as u64..state.next;
        drop(state);

        let _turn = Turn(self);
        let mut answers: BTreeMap<_, _> = numbers.zip(write(calls)).collect();
        let own = answers.remove(&number);
        self.state.lock().answers.append(&mut answers);
        own.expect("the write that took this call did not panic")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_come_during_a_write_share_the_next() {
        const THREADS: u64 = 8;
        let (group, writes) = (Group::new(), Mutex::new(Vec::new()));
        let write = |calls: Vec<u64>| {
            while group.state.lock().next < THREADS {
                std::thread::yield_now();
            }
            writes.lock().push(calls.len() as u64);
            calls.into_iter().map(|call| call * 10).collect()
        };
        std::thread::scope(|scope| {
            for call in 0..THREADS {
                let group = &group;
                scope.spawn(move || assert_eq!(group.submit(call, write), call * 10));
            }
        });
        assert_eq!(*writes.lock(), [1, THREADS - 1]);
    }
}
