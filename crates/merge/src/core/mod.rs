//! A tablet's behaviour as a state machine, with no threads, sockets or clock.

mod budget;

pub use budget::BudgetStatus;

use crate::{TABLET_BUDGET_BYTES, Tablet};
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{Class, Exchange, Job, Notice, Now};
use twinlaw_replica::{Chores, Machine, Output, Replica, Shared};

pub struct TabletCore {
    replica: Shared<Tablet>,
    exchange: Exchange,
    budget_bytes: u64,
    budget: budget::Budget,
    chores: Chores,
    now: Now,
    out: VecDeque<Output<TabletCore>>,
}

impl TabletCore {
    /// With no budget, the tablet stays within [`TABLET_BUDGET_BYTES`].
    pub fn new(
        replica: Shared<Tablet>,
        exchange: Exchange,
        chores: Chores,
        budget_bytes: Option<u64>,
        now: Now,
    ) -> Self {
        let budget_bytes = budget_bytes.unwrap_or(TABLET_BUDGET_BYTES);
        TabletCore { replica, exchange, budget_bytes, budget: Default::default(), chores, now, out: VecDeque::new() }
    }

    pub fn set_time(&mut self, now: Now) {
        assert!(now.steady_ms >= self.now.steady_ms, "the steady clock never goes back");
        self.now = now;
        self.exchange.set_time(now);
    }

    /// Acts on all that happened since the last call.
    pub fn advance(&mut self) {
        self.exchange.advance();
        self.take_from_exchange();
        self.advance_budget();
        self.advance_chores();
        self.listen_for_recalls();
    }

    /// When to call [`TabletCore::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        self.chores.wake_ms(self.now).into_iter().fold(self.exchange.wake_ms(), u64::min)
    }

    /// A tablet writes no voids. It only notes when it hears of orders.
    fn listen_for_recalls(&mut self) {
        if let Some(position) = self.replica.take_news_of_orders() {
            let wall_ms = self.now.wall_ms;
            self.job(Class::Heavy, move |replica| replica.hear_orders(position, wall_ms), |_, ()| {});
        }
    }

    fn job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&Tablet) -> R + Send + 'static,
        then: impl FnOnce(&mut TabletCore, R) + Send + 'static,
    ) {
        let replica = self.replica.clone();
        self.out.push_back(Output::Job(Job::new(class, move || work(&replica), then)));
    }
}

impl Machine for TabletCore {
    fn replica(&self) -> &Arc<Replica> {
        self.replica.replica()
    }

    fn now(&self) -> Now {
        self.now
    }

    fn exchange(&mut self) -> &mut Exchange {
        &mut self.exchange
    }

    fn outputs(&mut self) -> &mut VecDeque<Output<Self>> {
        &mut self.out
    }

    fn chores(&mut self) -> &mut Chores {
        &mut self.chores
    }

    fn on_notice(&mut self, notice: Notice) {
        if let Notice::Assured(things) = notice {
            self.budget.assured.extend(things);
        }
    }
}
