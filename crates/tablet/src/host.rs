//! The thread that keeps a tablet running. It carries the links, and opens the data again after damage or a panic.

use crate::error::bad;
use crate::listener::Bell;
use crate::{Result, TabletError};
use nix::sys::signal::{SigSet, Signal};
use parking_lot::{Condvar, Mutex};
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use twinlaw_node::life::{self, Life};
use twinlaw_runtime::folder::DataFolder;
use twinlaw_runtime::{Config, Fuse, Runtime};

/// How long a call waits for the data to be opened again.
const OPENING_TIME: Duration = Duration::from_secs(150);
/// The pause after a failure, unless a call asks for the tablet sooner. It doubles while failures follow each other.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// One opening of the data.
#[derive(Clone)]
pub(crate) struct Open {
    pub runtime: Runtime,
    pub listening_at: Option<SocketAddr>,
    fuse: Fuse,
    ending: Arc<Notify>,
}

enum State {
    Opening,
    Open(Open),
    /// After a panic.
    Pausing,
    Failed(TabletError),
    Stopped,
}

pub(crate) struct Host {
    pub bell: Arc<Bell>,
    state: Mutex<State>,
    changed: Condvar,
    thread: Mutex<Option<JoinHandle<()>>>,
}

fn of_the_system(cause: std::io::Error) -> TabletError {
    TabletError::Busy(format!("the system cannot run the tablet: {cause}"))
}

impl Host {
    /// Returns once the data is open.
    pub fn start(folder: DataFolder, config: Config, listen: Option<String>) -> Result<Arc<Host>> {
        let lock = folder.lock()?;
        let (bell, changed, thread) = Default::default();
        let host = Arc::new(Host { state: Mutex::new(State::Opening), bell, changed, thread });
        let running = host.clone();
        let run = move || {
            // A write to a socket that its peer has closed must not end a program that has left this signal as it is.
            let _ = SigSet::from(Signal::SIGPIPE).thread_block();
            running.run(&folder, &config, listen);
            drop(lock);
        };
        let thread = std::thread::Builder::new().name("twinlaw".into()).spawn(run).map_err(of_the_system)?;
        *host.thread.lock() = Some(thread);
        let mut state = host.state.lock();
        host.changed.wait_while(&mut state, |state| matches!(state, State::Opening));
        let failure = if let State::Failed(error) = &*state { Some(error.clone()) } else { None };
        drop(state);
        failure.inspect(|_| host.stop()).map_or(Ok(host), Err)
    }

    /// Does `work` on the caller's thread. A panic in it is an error.
    pub fn call<T>(&self, work: impl FnOnce(&Open) -> twinlaw_runtime::Result<T>) -> Result<T> {
        let open = self.open()?;
        let guarded = || {
            let outcome = work(&open);
            open.runtime.after_read(outcome.as_ref());
            outcome
        };
        Ok(open.fuse.guard(guarded)??)
    }

    /// The same for work that changes nothing. It is done again if the tablet lets go of its log meanwhile.
    pub fn read<T>(&self, work: impl Fn(&Open) -> twinlaw_runtime::Result<T>) -> Result<T> {
        self.call(|open| open.runtime.replica().despite_letting_go(|| work(open)))
    }

    fn open(&self) -> Result<Open> {
        let (mut state, deadline, mut has_waited) = (self.state.lock(), Instant::now() + OPENING_TIME, false);
        loop {
            match &*state {
                State::Open(open) if open.fuse.check().is_ok() => return Ok(open.clone()),
                State::Stopped => return Err(TabletError::Stopping("this tablet has been stopped".into())),
                State::Failed(error) if has_waited => return Err(error.clone()),
                State::Failed(_) | State::Pausing => {
                    *state = State::Opening;
                    self.changed.notify_all();
                }
                State::Open(_) | State::Opening => {}
            }
            if self.changed.wait_until(&mut state, deadline).timed_out() {
                return Err(TabletError::Busy("the tablet is still opening its data again".into()));
            }
            has_waited = true;
        }
    }

    /// False if the tablet has been stopped.
    fn enter(&self, new: State) -> bool {
        let mut state = self.state.lock();
        let is_running = !matches!(*state, State::Stopped);
        if is_running {
            *state = new;
            self.changed.notify_all();
        }
        is_running
    }

    pub fn stop(&self) {
        let earlier = std::mem::replace(&mut *self.state.lock(), State::Stopped);
        self.changed.notify_all();
        if let State::Open(open) = earlier {
            open.ending.notify_one();
        }
        if let Some(thread) = self.thread.lock().take() {
            let _ = thread.join();
        }
    }

    fn run(&self, folder: &DataFolder, config: &Config, mut listen: Option<String>) {
        folder.note_an_earlier_run();
        let mut pause = PAUSE_MIN;
        while self.enter(State::Opening) {
            let (began, ending, mut has_opened) = (Instant::now(), Arc::new(Notify::new()), false);
            let on_blown = ending.clone();
            let fuse = Fuse::new(move || on_blown.notify_one());
            let live = async {
                let bound = listen.as_deref().map(|at| life::bind(at).map_err(bad(&format!("cannot listen on {at}"))));
                let (peers, listening_at) = bound.transpose()?.unzip();
                listen.iter_mut().zip(listening_at).for_each(|(address, bound)| life::keep_port(address, bound));
                let replica = folder.open_replica_under(Some(&fuse), |_| {})?;
                let life = Life::start(Arc::new(replica), config.clone(), peers);
                has_opened = true;
                let open = Open { runtime: life.runtime().clone(), listening_at, fuse: fuse.clone(), ending };
                self.live(life, open).await
            };
            let lived = fuse.guard(|| {
                let threads = tokio::runtime::Builder::new_current_thread().enable_all().build();
                threads.map_err(of_the_system)?.block_on(live)
            });
            match lived.map_err(TabletError::from).flatten() {
                Ok(()) => continue,
                Err(error) => self.enter(if has_opened { State::Pausing } else { State::Failed(error) }),
            };
            pause = if began.elapsed() > PAUSE_MAX { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause) };
            let is_unwanted = |state: &mut State| matches!(state, State::Pausing | State::Failed(_));
            self.changed.wait_while_for(&mut self.state.lock(), is_unwanted, pause);
        }
    }

    /// Takes calls until the tablet is stopped, or its data must be opened again.
    async fn live(&self, life: Life, open: Open) -> Result<()> {
        let ending = open.ending.clone();
        self.bell.hang_on(life.runtime());
        if self.enter(State::Open(open)) {
            self.bell.ring();
            tokio::select! { () = ending.notified() => {}, () = life.needs_reopening() => {} }
        }
        self.enter(State::Opening);
        // If a call never lets go of the store, the next opening finds it locked and says so.
        life.stop().await.map_err(of_the_system)?.closes().await;
        Ok(())
    }
}
