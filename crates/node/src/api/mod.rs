//! The HTTP API. `docs/api.md` and `openapi.json` describe it; each group of calls has a file in `routes/`.

mod access;
mod certificate;
mod crowding;
mod door;
mod download;
mod end_mark;
mod health;
mod input;
mod limits;
mod metrics;
mod pace;
mod problem;
mod routes;
mod server;
mod table;
#[cfg(test)]
mod tests;
mod trail;
mod unparsed;
mod unread;
mod waiting;
mod work;

pub use certificate::ApiSecurity;
pub(crate) use server::{Server, connections_max};
pub use work::Progress;

use crate::tokens::Tokens;
use crate::transport::Traffic;
use std::sync::Arc;
use tokio::sync::Semaphore;
use twinlaw_runtime::Runtime;
use twinlaw_runtime::folder::DataFolder;
use work::{LongJobs, Pool};

/// The API's description in OpenAPI 3.1.
pub const OPENAPI: &str = include_str!("../../openapi.json");

pub(crate) type Api = Arc<Shared>;

/// What all requests share.
pub(crate) struct Shared {
    runtime: Runtime,
    folder: DataFolder,
    tokens: Tokens,
    metrics: metrics::Metrics,
    body_bytes: Arc<Semaphore>,
    crowding: Arc<crowding::Crowding>,
    /// A permit for each further stream of orders.
    order_streams: Arc<Semaphore>,
    reads: Pool,
    /// A listing may have many lanes to fold.
    recalls: Pool,
    tables: table::Tables,
    writes: Pool,
    statuses: Pool,
    health: Arc<health::Health>,
    health_checks: Pool,
    /// One thread, so that changes to the list take turns.
    work_list: Pool,
    /// One thread, since an export is built in memory.
    exports: Pool,
    /// One thread, since the list of writers looks up a witness for each tablet.
    writers: Pool,
    long_jobs: LongJobs,
    waiting: Arc<waiting::Waiting>,
    pace: pace::Pace,
}

impl Shared {
    pub fn start(runtime: Runtime, folder: DataFolder, tokens: Tokens, traffic: Traffic) -> Api {
        Arc::new(Shared {
            folder,
            tokens,
            metrics: metrics::Metrics::new(traffic),
            body_bytes: Arc::new(Semaphore::new(limits::BODIES_BYTES)),
            crowding: crowding::Crowding::new(connections_max()),
            order_streams: Arc::new(Semaphore::new(limits::ORDER_STREAMS)),
            reads: Pool::new(&runtime, limits::READ_THREADS),
            recalls: Pool::new(&runtime, limits::RECALL_THREADS),
            tables: table::Tables::new(&runtime),
            writes: Pool::new(&runtime, limits::WRITE_THREADS),
            health: health::Health::start(&runtime),
            health_checks: Pool::new(&runtime, 1),
            statuses: Pool::new(&runtime, limits::STATUS_THREADS),
            work_list: Pool::new(&runtime, 1),
            exports: Pool::new(&runtime, 1),
            writers: Pool::new(&runtime, 1),
            long_jobs: LongJobs::new(&runtime),
            waiting: waiting::Waiting::start(&runtime),
            pace: pace::Pace::default(),
            runtime,
        })
    }

    /// As [`health::Health::drain`].
    pub async fn drain(&self, time: Option<std::time::Duration>) {
        self.health.drain(&self.runtime, time).await;
    }
}
