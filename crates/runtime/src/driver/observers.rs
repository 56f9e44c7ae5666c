//! Lets others look at the core after its turns, so that they need no timers of their own.

use crate::core::Core;
use std::time::{Duration, Instant};

/// The least time between two looks.
const GAP: Duration = Duration::from_millis(250);

pub(super) type Observer = Box<dyn FnMut(&mut Core) + Send>;

#[derive(Default)]
pub(super) struct Observers {
    all: Vec<Observer>,
    looked_at: Option<Instant>,
}

impl Observers {
    pub fn add(&mut self, observer: Observer) {
        self.all.push(observer);
    }

    /// Call this after each turn. Returns how long the core may sleep, which is short if the look had to be put off.
    pub fn look(&mut self, core: &mut Core) -> Duration {
        if let Some(left) = self.looked_at.and_then(|at| GAP.checked_sub(at.elapsed())) {
            return left;
        }
        self.looked_at = Some(Instant::now());
        self.all.iter_mut().for_each(|observer| observer(core));
        Duration::MAX
    }
}
