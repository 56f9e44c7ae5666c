//! A node's whole behaviour as one state machine, with no threads, sockets or clock.
//!
//! [`Runtime`](crate::Runtime) drives it on threads, and the simulator drives the same code in virtual time.

mod host;
mod plant_calls;
mod status;
mod suffix_file;

pub(crate) use plant_calls::NO_ORDERS;
pub use status::{Fork, Recovery, Status};
pub use suffix_file::{Clocks, Contents, clocks_of_news, write_suffix};

use crate::{Code, Error, Replica, Reply};
use std::sync::Arc;
use twinlaw_archive::{Cold, Pins};
use twinlaw_exchange::{
    self as exchange, Deferral, Delay, Exchange, Imported, Job, Now, Patience, Problem, SyncCall, SyncWith, Synced,
};
use twinlaw_history::PhotoId;
use twinlaw_merge::TabletCore;
use twinlaw_ordered::{PlantConfig, PlantCore};
use twinlaw_replica::{Chores, Machine, Shared};
use twinlaw_store::Spool;

#[derive(Debug, Clone, Default)]
pub struct Config {
    /// Addresses to keep in sync with.
    pub peers: Vec<String>,
    /// Names of the only plants that may keep this one's ticks. If empty, the nearest do.
    pub keepers: Vec<String>,
    /// The name of this plant's site. If none, round trips show which plants share it.
    pub site: Option<String>,
    /// Take orders at once, without hearing from the keepers.
    pub start_alone: bool,
    /// Where other plants can reach this one.
    pub advertise: Option<String>,
    pub tuning: exchange::Tuning,
    /// Only a plant that has an [archive](crate::Options::archive) goes by it.
    pub archiving: crate::Archiving,
    /// The disk that a tablet stays within. With none it is [`TABLET_BUDGET_BYTES`](crate::TABLET_BUDGET_BYTES).
    pub disk_budget_bytes: Option<u64>,
    /// The filler that opens a long link's windows. A network that has no windows needs none.
    pub warming_bytes: usize,
}

pub type Output = twinlaw_replica::Output<Core>;

pub enum Core {
    Plant(Box<PlantCore>),
    Tablet(Box<TabletCore>),
}

/// Evaluates the same expression for either role's state machine.
macro_rules! in_either_role {
    ($core:expr, |$role:ident| $call:expr) => {
        match $core {
            Core::Plant($role) => $call,
            Core::Tablet($role) => $call,
        }
    };
}

fn relay<T: 'static>(reply: Reply<T>) -> exchange::Reply<T> {
    Box::new(move |result| reply(result.map_err(Error::from)))
}

/// A role's output as the core's. `role` finds that role in the core when a job ends.
fn of_core<M: 'static>(output: twinlaw_replica::Output<M>, role: fn(&mut Core) -> Option<&mut M>) -> Output {
    use twinlaw_replica::Output::{Committed, Job as Work, Network};
    match output {
        Network(command) => Network(command),
        Committed(readable) => Committed(readable),
        Work(Job { class, run }) => {
            Work(Job::new(class, run, move |core, done| done(role(core).expect("a node's role never changes"))))
        }
    }
}

impl Core {
    /// `seed` must be fresh at each start.
    pub fn new(replica: Arc<Replica>, config: Config, seed: u64, now: Now) -> Core {
        let Config {
            peers,
            keepers,
            site,
            start_alone,
            advertise,
            tuning,
            archiving,
            disk_budget_bytes,
            warming_bytes,
        } = config;
        replica.keep_commits();
        let peers = exchange::Config {
            warming_bytes,
            peers,
            advertise,
            site: site.clone(),
            tuning,
            provenance: replica.provenance(),
            start_alone,
            archive_copies_min: archiving.copies_min,
        };
        let exchange = Exchange::new(Arc::new(host::Host(replica.clone())), peers, seed, now);
        if let Some(tablet) = Shared::new(&replica) {
            return Core::Tablet(
                TabletCore::new(tablet, exchange, Chores::new(&tuning), disk_budget_bytes, now).into(),
            );
        }
        let plant = Shared::new(&replica).expect("a replica is a plant's or a tablet's");
        let config = PlantConfig { keepers, site, start_alone, tuning, archiving };
        Core::Plant(PlantCore::new(plant, exchange, config, seed, now).into())
    }

    pub fn replica(&self) -> &Arc<Replica> {
        in_either_role!(self, |role| role.replica())
    }

    /// For the events of links: `link_up`, `received` and `link_down`.
    pub fn exchange(&mut self) -> &mut Exchange {
        in_either_role!(self, |role| role.exchange())
    }

    /// None at a tablet.
    pub fn plant(&mut self) -> Option<&mut PlantCore> {
        if let Core::Plant(plant) = self { Some(plant) } else { None }
    }

    /// For a caller that knows the role. It panics at a tablet.
    #[track_caller]
    pub fn as_plant(&self) -> &PlantCore {
        let Core::Plant(plant) = self else { panic!("the caller knows the role") };
        plant
    }

    fn tablet(&mut self) -> Option<&mut TabletCore> {
        if let Core::Tablet(tablet) = self { Some(tablet) } else { None }
    }

    /// Call this before each batch of other calls.
    pub fn set_time(&mut self, now: Now) {
        in_either_role!(self, |role| role.set_time(now));
    }

    /// One exchange with one node, both ways and to its end.
    pub fn sync(&mut self, peer: impl Into<SyncCall>, reply: Reply<Synced>) {
        let peer = peer.into();
        if matches!(peer.with(), SyncWith::Any) && !self.exchange().has_peers() {
            return reply(Err(Error::new(
                Code::BadInput,
                "no peer was named, and this node has no --peer and knows no plant",
            )));
        }
        self.exchange().sync(peer, relay(reply));
    }

    /// Admits a suffix from a file.
    pub fn import(&mut self, suffix: Spool, reply: Reply<Imported>) {
        // No peer is involved, so trouble with a disk is this node's own.
        let own = |problem| match problem {
            Problem::Deferred(Deferral { delay: Delay::DiskFull, reason }) => Error::new(Code::DiskFull, reason),
            Problem::Deferred(Deferral { delay: Delay::DiskFailed, reason }) => Error::new(Code::Storage, reason),
            problem => problem.into(),
        };
        self.exchange().import(suffix, Box::new(move |imported| reply(imported.map_err(own))));
    }

    pub fn note_clocks(&mut self, Clocks { shown_ms, lags }: Clocks, reply: Reply<()>) {
        self.exchange().note_lags(shown_ms, lags, relay(reply));
    }

    /// Asks a connected peer for a photo. The reply does not say that the peer had it.
    pub fn fetch_photo(&mut self, id: PhotoId, reply: Reply<()>) {
        self.exchange().fetch_photo(id, relay(reply));
    }

    /// Gets a photo that a plant does not hold from a plant that does, or from an archive. None if it is in neither.
    pub fn find_photo(&mut self, id: PhotoId, reply: Reply<Option<bytes::Bytes>>) {
        let explain = |problem| match problem {
            exchange::Problem::Deferred(why) if why.delay == exchange::Delay::Archive => Error::archive_stalled(why),
            problem => Error::from(problem),
        };
        self.exchange().find_photo(id, Box::new(move |found| reply(found.map_err(explain))));
    }

    /// Fetches what a read has found [cold](Error::unfetched). The read should keep the pins through all its later tries.
    pub fn fetch(&mut self, cold: Cold, reply: Reply<Pins>) {
        self.exchange().fetch_cold(cold, Patience::Long, |_, fetched| reply(fetched.map_err(Error::archive_stalled)));
    }

    /// Acts on all that happened since the last call. Call it after each batch of other calls, after recording patches
    /// or changing the work list, and at [`Core::wake_ms`].
    pub fn advance(&mut self) {
        in_either_role!(self, |role| role.advance());
    }

    /// When to call [`Core::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        in_either_role!(self, |role| role.wake_ms())
    }

    pub fn poll(&mut self) -> Option<Output> {
        match self {
            Core::Plant(plant) => plant.outputs().pop_front().map(|output| of_core(output, Core::plant)),
            Core::Tablet(tablet) => tablet.outputs().pop_front().map(|output| of_core(output, Core::tablet)),
        }
    }

    /// Adds a job whose end needs nothing of the core.
    fn lone_job<R: Send + 'static>(
        &mut self,
        class: exchange::Class,
        work: impl FnOnce(&Replica) -> R + Send + 'static,
        then: impl FnOnce(R) + Send + 'static,
    ) {
        let replica = self.replica().clone();
        let work = move || work(&replica);
        in_either_role!(self, |role| {
            role.outputs().push_back(twinlaw_replica::Output::Job(Job::new(class, work, |_, result| then(result))));
        });
    }
}
