//! One opening of a node's data, with its threads and its links. A server has the API on top of it, and an app has nothing.

use crate::listener;
use crate::transport::{Traffic, Transport, limits::CLOSING_TIME};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use twinlaw_history::Role;
use twinlaw_runtime::{Config, Replica, Runtime};

/// As much as Linux lets one socket have on its way.
const WARMING_BYTES: usize = 4 << 20;
/// For work that had begun, such as a verification, to let go of a store that must be opened again.
pub(crate) const REOPENING_TIME: Duration = Duration::from_secs(120);
const ENDING_POLL_TIME: Duration = Duration::from_millis(5);

pub struct Life {
    runtime: Runtime,
    transport: Arc<Transport>,
    traffic: Traffic,
    links: JoinHandle<()>,
    must_reopen: Arc<Notify>,
}

/// A life that has stopped. A long read may still have its store open.
pub struct Stopped(Weak<()>);

/// Listens at the first address of this name.
pub fn bind(address: &str) -> io::Result<(TcpListener, SocketAddr)> {
    let listener = listener::bind(address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?)?;
    listener.local_addr().map(|local| (listener, local))
}

/// Puts the port that was bound in place of port 0, so that the next life is found where this one was.
pub fn keep_port(address: &mut String, bound: SocketAddr) {
    if let Some(host) = address.strip_suffix(":0") {
        *address = format!("{host}:{}", bound.port());
    }
}

/// No peer has a copy of the packs that a tablet's lanes came in. Only a start can cut them out of the log, after which
/// the lanes are fetched again, and nobody looks after a tablet's process. A plant keeps serving what it can read,
/// unless it can no longer commit.
fn must_reopen(replica: &Replica) -> bool {
    let store = replica.store();
    let is_due = || store.damage().iter().any(|damage| damage.pack.is_none()) && !store.needs_maintenance();
    store.is_stuck() || (replica.role() == Role::Tablet && is_due())
}

/// False if `limit` passes first.
async fn comes_within(limit: Duration, has_come: impl Fn() -> bool) -> bool {
    let come = async {
        while !has_come() {
            tokio::time::sleep(ENDING_POLL_TIME).await;
        }
    };
    tokio::time::timeout(limit, come).await.is_ok()
}

impl Life {
    /// Its links run on the caller's Tokio runtime.
    pub fn start(replica: Arc<Replica>, config: Config, peers: Option<TcpListener>) -> Life {
        let (transport, driver) = Transport::new(replica.identity());
        let driver = driver.with_brokers(config.advertise.clone(), &config.peers);
        let runtime = Runtime::start(replica, Config { warming_bytes: WARMING_BYTES, ..config }, transport.clone());
        let (traffic, notice) = (driver.traffic(), Arc::new(Notify::new()));
        let links = tokio::spawn(driver.run(runtime.clone(), peers));
        let life = Life { runtime, transport, traffic, links, must_reopen: notice.clone() };
        life.runtime.observe(move |core| {
            if must_reopen(core.replica()) {
                notice.notify_one();
            }
        });
        life
    }

    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    /// Waits until only a new start can go on with the data.
    pub async fn needs_reopening(&self) {
        self.must_reopen.notified().await;
    }

    /// Lets the jobs that are running finish, and then closes the links.
    pub async fn stop(self) -> io::Result<Stopped> {
        let Life { runtime, transport, traffic, links, .. } = self;
        let stopped = Stopped(runtime.replica().openness());
        let stop = move || {
            runtime.stop();
            runtime.replica().undo_refused();
            runtime.replica().save_feed_lives();
            runtime.replica().look_for_cuts();
        };
        let has_stopped = tokio::task::spawn_blocking(stop).await;
        links.abort();
        // It has the peers' port until it is gone.
        let _ = links.await;
        transport.close_all();
        comes_within(CLOSING_TIME, || traffic.links.get() == 0).await;
        transport.end().await;
        Ok(has_stopped.map(|()| stopped)?)
    }
}

impl Stopped {
    /// Waits until the store is closed. False if it is still in use after two minutes.
    pub async fn closes(&self) -> bool {
        comes_within(REOPENING_TIME, || self.0.strong_count() == 0).await
    }
}
