//! What other threads send to the core.
//!
//! A channel wakes its receiver while it holds a lock. The core then takes the processor from a sender of low priority, and
//! soon waits for that lock, as does every other sender. So the core never sleeps in the channel, and is woken with no lock held.

use crate::core::Core;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::{self, Thread};
use std::time::Duration;
use twinlaw_exchange::Done;

pub(super) enum Input {
    Call(Done<Core>),
    Observe(super::observers::Observer),
    Stop,
}

#[derive(Clone)]
pub(super) struct Inputs {
    pub sender: Sender<Input>,
    pub core: Thread,
}

impl Inputs {
    /// After a stop, the input is dropped.
    pub fn send(&self, input: Input) {
        let _ = self.sender.send(input);
        self.core.unpark();
    }
}

/// For the core's thread. It may return none before the time is up.
pub(super) fn next(receiver: &Receiver<Input>, time: Duration) -> Option<Input> {
    receiver.try_recv().inspect_err(|_| thread::park_timeout(time)).ok()
}
