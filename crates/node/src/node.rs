//! A server: open the folder, listen, run until a signal, and stop in good order.

use crate::api::{self, ApiSecurity, Server};
use crate::life::{self, Life, REOPENING_TIME, Stopped, keep_port};
use crate::tokens::Tokens;
use crate::{Running, open_files};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use twinlaw_archive::Archive;
use twinlaw_history::Role;
use twinlaw_runtime::Config;
use twinlaw_runtime::Roles;
use twinlaw_runtime::folder::{DataFolder, FolderError};

/// Where a plant listens for peers unless it is told, and where a second plant on the machine does.
const PLANT_LISTEN: &str = "0.0.0.0:7420";
const PLANT_LISTEN_ELSE: &str = "0.0.0.0:0";
/// A plant's threads for its API, and again for its links, if it has twice as many cores. Spare ones only wake each other. A tablet
/// uses only its main thread.
const NETWORK_THREADS: usize = 4;
/// Threads for blocking calls. They start on demand, and end when idle.
const BLOCKING_THREADS: usize = 64;
const BLOCKING_IDLE_TIME: Duration = Duration::from_secs(2);
const PUBLISHING_RETRY_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct Settings {
    pub data: PathBuf,
    pub api: String,
    pub api_security: ApiSecurity,
    pub listen: Option<String>,
    /// Where a plant keeps its old history.
    pub archive: Option<Archive>,
    /// How long `/health` fails before a stop, while calls are still answered. If none, that follows from how often it is checked.
    pub drain: Option<Duration>,
    pub runtime: Config,
}

/// Why a node did not start, or did not go on.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Runtime(#[from] twinlaw_runtime::Error),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("cannot use the API's certificate: {0}")]
    Certificate(String),
    #[error("the store must be opened again, and is still in use after {REOPENING_TIME:?}: start the node again")]
    StillOpen,
    #[error("this plant's older history is in an archive: give --archive, as when it last ran")]
    NoArchive,
    #[error("cannot start: {0}")]
    System(#[from] io::Error),
}

/// Runs a node until SIGTERM or SIGINT. After SIGTERM it drains first, unless another signal comes.
pub fn serve(settings: Settings) -> Result<(), NodeError> {
    let folder = DataFolder::open(&settings.data)?;
    let _lock = folder.lock()?;
    Running::clear(folder.path());
    open_files::raise_file_limit();
    let role = folder.identity()?.role();
    if role == Role::Plant {
        open_files::grow_file_table();
        twinlaw_runtime::Slice::Brief.take();
    }
    let threads = network_threads(role, "node")?;
    // A thread serves its sockets in turn. Other plants' holds and keepers' answers must not wait behind thousands of requests.
    let links = (role == Role::Plant).then(|| network_threads(role, "links")).transpose()?;
    let served = threads.block_on(run(settings, links.as_ref().unwrap_or(&threads).handle()));
    // A long read, such as a verification, must not hold up the stop.
    links.into_iter().chain([threads]).for_each(Runtime::shutdown_background);
    served
}

fn network_threads(role: Role, name: &str) -> io::Result<Runtime> {
    let mut threads = if role == Role::Plant { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    threads.worker_threads((std::thread::available_parallelism()?.get() / 2).clamp(1, NETWORK_THREADS));
    threads.max_blocking_threads(BLOCKING_THREADS).thread_keep_alive(BLOCKING_IDLE_TIME);
    threads.thread_name(name).enable_all().build()
}

/// The sockets and tasks that `start` makes belong to these threads.
fn start_on<T>(threads: &Handle, start: impl FnOnce() -> T) -> T {
    let _entered = threads.enter();
    start()
}

pub(crate) fn bind(address: &str) -> Result<(TcpListener, SocketAddr), NodeError> {
    life::bind(address).map_err(|cause| NodeError::Listen { address: address.to_owned(), cause })
}

struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    async fn next(&mut self) -> SignalKind {
        tokio::select! {
            _ = self.terminate.recv() => SignalKind::terminate(),
            _ = self.interrupt.recv() => SignalKind::interrupt(),
        }
    }
}

async fn run(mut settings: Settings, links: &Handle) -> Result<(), NodeError> {
    let mut signals =
        Signals { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? };
    // A write past a limit on file size then fails like one to a full disk, and does not end the process.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    // The hooks of renewal tools send this, and a renewed certificate is taken up without it.
    let is_renewed = matches!(settings.api_security, ApiSecurity::Certificate { .. });
    let _hang_up = is_renewed.then(|| signal(SignalKind::hangup())).transpose()?;
    if let Ok(room_bytes) = room_for_store(&DataFolder::open(&settings.data)?) {
        settings.runtime.archiving = settings.runtime.archiving.within(room_bytes);
    }
    while let Some((running, stopped, is_leap)) = run_once(&settings, links, &mut signals).await? {
        keep_port(&mut settings.api, running.api);
        settings.listen.iter_mut().zip(running.listen).for_each(|(address, bound)| keep_port(address, bound));
        // The operator spoke for the store as it was. Opening it again may cut its log.
        settings.runtime.start_alone &= is_leap;
        tokio::select! {
            is_closed = stopped.closes() => is_closed.then_some(()).ok_or(NodeError::StillOpen)?,
            _ = signals.next() => return Ok(()),
        }
    }
    Ok(())
}

/// The size of the store's disk. How much of that is free may change at any time.
fn room_for_store(folder: &DataFolder) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder.store_path()).or_else(|_| rustix::fs::statvfs(folder.path()))?;
    // A file system with no limit says 0.
    Ok(Some(disk.f_blocks.saturating_mul(disk.f_frsize)).filter(|bytes| *bytes > 0).unwrap_or(u64::MAX))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

/// Serves until a signal, or until the data must be opened again. In that case it returns what it had open, and whether
/// that is for a leap, which loses nothing.
async fn run_once(
    settings: &Settings,
    links: &Handle,
    signals: &mut Signals,
) -> Result<Option<(Running, Stopped, bool)>, NodeError> {
    let folder = DataFolder::open(&settings.data)?;
    folder.note_an_earlier_run();
    let (identity, tokens) = (folder.identity()?, Tokens::open(&folder)?);
    let bind_for_peers = |address| start_on(links, || bind(address));
    let (peers, listen) = match &settings.listen {
        Some(address) => Some(bind_for_peers(address.as_str())?),
        None if identity.role() == Role::Plant => Some(bind_for_peers(PLANT_LISTEN).or_else(|error| {
            tracing::warn!(%error, "listening on a free port instead: give --listen to choose one");
            bind_for_peers(PLANT_LISTEN_ELSE)
        })?),
        None => None,
    }
    .unzip();
    let server = Server::bind(&settings.api, &settings.api_security, &folder)?;
    let running = Running { api: server.local_address(), listen, pid: std::process::id() };

    // Opening the store takes any room that is left, and commands cannot deliver from a node that they cannot find.
    drop(running.draft(&settings.data));
    let replica = Arc::new(folder.open_replica_with(|options| {
        options.archive.clone_from(&settings.archive);
        settings.archive.iter().for_each(|_| settings.runtime.archiving.fit(options));
    })?);
    if replica.store().snapshot().floor().is_some() && settings.archive.is_none() {
        return Err(NodeError::NoArchive);
    }
    let publish = || running.publish(&settings.data);
    let mut published = match replica.tablet().map_or_else(publish, |tablet| tablet.with_reserve(publish)) {
        // A node that cannot start cannot hand over what only it has.
        Err(FolderError::Io { cause, path }) if is_full(&cause) => {
            tracing::error!(%cause, path = %path.display(), "this file is missing until the disk has room");
            None
        }
        published => Some(published?),
    };
    let _sign = published.is_none().then(|| running.leave_sign(&settings.data)).transpose().unwrap_or_else(|error| {
        tracing::error!(%error, "commands cannot find this node until its disk has room");
        None
    });
    let publish_later = async {
        while published.is_none() {
            tokio::time::sleep(PUBLISHING_RETRY_TIME).await;
            published = running.publish(&settings.data).ok();
        }
        std::future::pending().await
    };
    let mut config = settings.runtime.clone();
    config.advertise = config.advertise.or(listen.map(|listen| listen.to_string()));
    let life = start_on(links, || Life::start(replica.clone(), config, peers));
    let api = api::Shared::start(life.runtime().clone(), folder, tokens, life.traffic().clone());
    let (name, role, fleet) = (identity.enrolment().name(), identity.role(), identity.fleet());
    let listen = listen.map(tracing::field::display);
    tracing::info!(name, %role, %fleet, api = server.url(), listen, "serving");

    let mut reopening = false;
    let ending = async {
        let signal = tokio::select! {
            signal = signals.next() => Some(signal),
            () = life.needs_reopening() => None,
            () = publish_later => None,
        };
        reopening = signal.is_none();
        if signal == Some(SignalKind::terminate()) {
            tokio::select! { () = api.drain(settings.drain) => {}, _ = signals.next() => {} }
        }
        tracing::info!(reopening, "stopping");
    };
    // Requests in progress finish first, while the links that their answers may wait on are still up.
    server.run(api.clone(), ending).await;
    drop(api);
    let stopped = life.stop().await?;
    tracing::info!("stopped");
    Ok(reopening.then(|| (running, stopped, replica.store().is_to_leap())))
}
