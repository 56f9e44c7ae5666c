//! Orders on their way to the core. Waking it costs more than an order does, so those that would only wait for the next
//! tick are left here until it wakes for something else.

use crate::WaitingOrder;
use crate::{OrderAnswer, Reply};
use parking_lot::Mutex;

type Posted = (WaitingOrder, Reply<OrderAnswer>);

#[derive(Default)]
pub(super) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    orders: Vec<Posted>,
    /// How many may gather while the core sleeps. None while it is awake, or is being woken.
    quiet: Option<usize>,
    is_closed: bool,
}

impl Inbox {
    /// True if the core must be woken.
    pub fn post(&self, orders: impl IntoIterator<Item = Posted>) -> bool {
        let mut state = self.0.lock();
        if state.is_closed {
            return false;
        }
        state.orders.extend(orders);
        let gathered = state.orders.len();
        state.quiet.take_if(|quiet| gathered > *quiet).is_some()
    }

    pub fn take(&self) -> Vec<Posted> {
        let mut state = self.0.lock();
        state.quiet = None;
        std::mem::take(&mut state.orders)
    }

    /// False if the core must not sleep, since more than `quiet` orders have come already.
    pub fn may_sleep(&self, quiet: usize) -> bool {
        let mut state = self.0.lock();
        state.quiet = Some(quiet).filter(|quiet| state.orders.len() <= *quiet);
        state.quiet.is_some()
    }

    /// Drops the orders that are here and all that come, whose replies then say that the node is stopping.
    pub fn close(&self) {
        self.0.lock().is_closed = true;
        self.take();
    }
}
