//! A plant's behaviour as a state machine, with no threads, sockets or clock.

mod adopt;
mod blocked;
mod cold;
mod eras;
mod founding;
mod keepers;
mod plant;
mod queue;
mod releases;
mod retiring;
mod revoked;
mod start;
mod status;
mod strangers;
mod sweeping;
mod under_way;

pub use adopt::Adoption;
pub use eras::ArchiveStatus;
pub use founding::Founded;
pub use keepers::fold_site_name;
pub use plant::OrderAnswer;
pub use releases::RepeatHearing;
pub use status::PlantStatus;

use crate::{Archiving, Plant, WaitingOrder};
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_exchange::{self as exchange, Class, Exchange, Job, Notice, Now};
use twinlaw_replica::{Chores, Machine, Output, Replica, Reply, Shared};

#[derive(Debug, Clone)]
pub struct PlantConfig {
    /// Names of the only plants that may keep this one's ticks. If empty, the nearest do.
    pub keepers: Vec<String>,
    /// The name of this plant's site. If none, round trips show which plants share it.
    pub site: Option<String>,
    /// Take orders at once, without hearing from the keepers.
    pub start_alone: bool,
    pub tuning: exchange::Tuning,
    /// Only a plant that has an [archive](twinlaw_replica::Options::archive) goes by it.
    pub archiving: Archiving,
}

pub struct PlantCore {
    replica: Shared<Plant>,
    config: PlantConfig,
    exchange: Exchange,
    plant: plant::Scheduler,
    /// None with no archive.
    eras: Option<Box<eras::Eras>>,
    hearsay: eras::Hearsay,
    handings_on: revoked::HandingsOn,
    cold: cold::Awaited,
    /// When the plant became ready, and the size of its log then.
    ready_at: Option<(u64, u64)>,
    chores: Chores,
    now: Now,
    clock: releases::Clock,
    out: VecDeque<Output<PlantCore>>,
}

impl PlantCore {
    /// `seed` must be fresh at each start.
    pub fn new(replica: Shared<Plant>, exchange: Exchange, config: PlantConfig, seed: u64, now: Now) -> PlantCore {
        PlantCore {
            eras: eras::Eras::new(&replica, config.archiving, seed, now.steady_ms),
            handings_on: Vec::new(),
            hearsay: eras::Hearsay::new(&replica),
            chores: Chores::new(&config.tuning),
            replica,
            config,
            exchange,
            plant: plant::Scheduler::new(now),
            ready_at: None,
            cold: Default::default(),
            now,
            clock: releases::Clock::Told(Arc::new(now.steady_ms.into())),
            out: VecDeque::new(),
        }
    }

    pub fn set_time(&mut self, now: Now) {
        assert!(now.steady_ms >= self.now.steady_ms, "the steady clock never goes back");
        self.allow_for_pause(now.steady_ms - self.now.steady_ms);
        self.now = now;
        self.clock.tell(now.steady_ms);
        self.exchange.set_time(now);
    }

    /// Lets jobs read the real steady clock, which stood at 0 at `zero`.
    pub fn set_clock(&mut self, zero: std::time::Instant) {
        self.clock = releases::Clock::Since(zero);
    }

    pub fn order(&mut self, order: WaitingOrder, reply: Reply<OrderAnswer>) {
        let reply = queue::telling_its_stream(&order, reply);
        let checked = self.replica.require_ready().and_then(|()| self.replica.check_order(&order));
        match checked.and_then(|()| self.check_room(&order)) {
            Ok(()) => {
                self.eras.iter_mut().for_each(|eras| eras.on_order());
                self.fetch_for_order(&order);
                match order.needs_touch() {
                    true => self.submit_release(order, reply),
                    false => self.plant.queue.submit(order, Some(reply), self.now.steady_ms),
                }
            }
            Err(error) => match error.unfetched() {
                Some(cold) => self.fetch_then(cold.clone(), exchange::Patience::Long, |core, pins| match pins {
                    Ok(_) => core.order(order, reply),
                    Err(error) => reply(Err(error)),
                }),
                None => reply(Err(error)),
            },
        }
    }

    /// Acts on all that happened since the last call.
    pub fn advance(&mut self) {
        self.exchange.advance();
        self.take_from_exchange();
        self.replica.set_unsaved_history(self.exchange.unsaved_history().cloned(), self.exchange.lags_for_its_disk());
        self.answer_foundings();
        self.answer_retirements();
        self.answer_censuses();
        self.answer_handings_on();
        self.advance_eras();
        self.advance_start();
        self.adopt_orphans();
        self.advance_cold();
        self.advance_plant();
        self.take_from_exchange();
        self.advance_chores();
    }

    /// When to call [`PlantCore::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        let sweep_ms = self.plant.sweeping.wake_ms().filter(|_| self.replica.is_ready());
        let eras_ms = self.eras.as_ref().map(|eras| eras.wake_ms());
        [self.plant.wake_ms(), sweep_ms, eras_ms, self.chores.wake_ms(self.now)]
            .into_iter()
            .flatten()
            .fold(self.exchange.wake_ms(), u64::min)
    }

    fn job<R: Send + 'static>(
        &mut self,
        class: Class,
        work: impl FnOnce(&Plant) -> R + Send + 'static,
        then: impl FnOnce(&mut PlantCore, R) + Send + 'static,
    ) {
        let replica = self.replica.clone();
        self.out.push_back(Output::Job(Job::new(class, move || work(&replica), then)));
    }
}

impl Machine for PlantCore {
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
        self.act_on_notice(notice);
    }
}
