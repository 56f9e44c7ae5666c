//! Requests that wait for history to arrive.
//!
//! While any request waits, one thread looks at those whose part has had a commit. After looking at many it rests, so that
//! its cost does not grow with the rate of commits.

use super::limits::{WAIT_MS, WAITING_REQUESTS};
use super::problem::{Answer, Problem};
use foldhash::{HashMap, HashSet};
use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, SetOnce, oneshot};
use twinlaw_runtime::{Code, Readable, Replica, Runtime};

/// About twenty times what a look at one waiter costs. The look is not timed, since on a busy machine its time is
/// mostly a wait for a core, and would be multiplied into every answer's delay.
const REST_FOR_EACH_WAITER: Duration = Duration::from_micros(20);
/// A shorter rest would cost more in waking than it saves.
const REST_MIN: Duration = Duration::from_millis(1);
const REST_MAX: Duration = Duration::from_millis(50);
/// The thread looks at all waiters this often, whatever has been committed.
const IDLE_MAX: Duration = Duration::from_secs(1);

struct Waiter {
    part: Option<String>,
    arrived: Box<dyn FnMut(&Replica) -> bool + Send>,
    wake: oneshot::Sender<()>,
}

#[derive(Default)]
struct News {
    /// Those that the thread has not taken over yet.
    newcomers: Vec<Waiter>,
    worth_a_look: bool,
    has_thread: bool,
    /// How many requests wait for each part, and how many for any.
    by_part: HashMap<String, usize>,
    for_any: usize,
    moved: Moved,
}

/// What has had a commit since the last look.
#[derive(Default)]
struct Moved {
    /// Only those that are waited for.
    parts: HashSet<String>,
    is_anything: bool,
}

impl Moved {
    fn concerns(&self, part: Option<&str>) -> bool {
        self.is_anything || part.is_none_or(|part| self.parts.contains(part))
    }
}

impl News {
    fn count(&mut self, part: Option<&str>, step: isize) {
        let count = part.map_or(&mut self.for_any, |part| self.by_part.entry(part.to_owned()).or_default());
        *count = count.checked_add_signed(step).expect("only a request that was counted leaves");
        if let Some(part) = part.filter(|_| *count == 0) {
            self.by_part.remove(part);
        }
    }

    /// True if any request may have waited for it.
    fn note(&mut self, readable: &Readable) -> bool {
        let mut is_concerned = self.for_any > 0;
        match readable {
            _ if self.by_part.is_empty() => {}
            Readable::Anything => (self.moved.is_anything, is_concerned) = (true, true),
            Readable::Suffixes(suffixes) => {
                for part in suffixes.iter().flat_map(|it| it.parts()).filter(|it| self.by_part.contains_key(*it)) {
                    self.moved.parts.insert(part.to_owned());
                    is_concerned = true;
                }
            }
        }
        is_concerned
    }
}

/// Counts a request as waiting, until it is dropped.
struct Interest<'a> {
    news: &'a Mutex<News>,
    part: Option<&'a str>,
}

impl<'a> Interest<'a> {
    fn new(news: &'a Mutex<News>, part: Option<&'a str>) -> Self {
        news.lock().count(part, 1);
        Interest { news, part }
    }
}

impl Drop for Interest<'_> {
    fn drop(&mut self) {
        self.news.lock().count(self.part, -1);
    }
}

pub(crate) struct Waiting {
    replica: Arc<Replica>,
    news: Mutex<News>,
    look: Condvar,
    slots: Semaphore,
    stopped: SetOnce<()>,
}

/// When a wait of `wait_ms` from now ends.
pub(crate) fn deadline(wait_ms: u64) -> Answer<Instant> {
    if wait_ms > WAIT_MS {
        return Err(Problem::bad_input(format!("wait_ms is at most {WAIT_MS}")));
    }
    Ok(Instant::now() + Duration::from_millis(wait_ms))
}

impl Waiting {
    pub fn start(runtime: &Runtime) -> Arc<Waiting> {
        let waiting = Arc::new(Waiting {
            replica: runtime.replica().clone(),
            news: Mutex::default(),
            look: Condvar::new(),
            slots: Semaphore::new(WAITING_REQUESTS),
            stopped: SetOnce::new(),
        });
        let watched = waiting.clone();
        runtime.on_commit(Box::new(move |readable| {
            let is_concerned = watched.news.lock().note(readable);
            if is_concerned {
                watched.ask_for_a_look();
            }
        }));
        waiting
    }

    /// Returns once `arrived` holds, or at the deadline. `arrived` must be quick. If it is about one `part`, only a
    /// commit to that part may make it true.
    pub async fn until(
        self: &Arc<Self>,
        deadline: Instant,
        part: Option<&str>,
        arrived: impl FnMut(&Replica) -> bool + Send + 'static,
    ) -> Answer<()> {
        let _slot = self.slots.try_acquire().map_err(|_| Problem::new(Code::Busy, "too many requests are waiting"))?;
        let _interest = Interest::new(&self.news, part);
        let (wake, woken) = oneshot::channel();
        let had_thread = {
            let mut news = self.news.lock();
            news.newcomers.push(Waiter { part: part.map(str::to_owned), arrived: Box::new(arrived), wake });
            std::mem::replace(&mut news.has_thread, true)
        };
        // The commit may have come between the caller's own look and now.
        self.ask_for_a_look();
        if !had_thread {
            let waiting = self.clone();
            tokio::task::spawn_blocking(move || waiting.watch());
        }
        tokio::select! {
            biased;
            () = self.stopped.wait() => Err(Problem::stopping()),
            _ = tokio::time::timeout_at(deadline.into(), woken) => Ok(()),
        }
    }

    pub fn count(&self) -> usize {
        WAITING_REQUESTS - self.slots.available_permits()
    }

    /// Ends every wait, now and later.
    pub fn stop(&self) {
        let _ = self.stopped.set(());
        self.ask_for_a_look();
    }

    pub async fn stopped(&self) {
        self.stopped.wait().await;
    }

    fn ask_for_a_look(&self) {
        self.news.lock().worth_a_look = true;
        self.look.notify_one();
    }

    /// Runs until nobody waits.
    fn watch(&self) {
        let (mut waiters, mut swept_at) = (Vec::<Waiter>::new(), Instant::now());
        loop {
            let mut news = self.news.lock();
            if self.stopped.initialized() || (waiters.is_empty() && news.newcomers.is_empty()) {
                news.has_thread = false;
                return;
            }
            self.look.wait_while_for(&mut news, |news| !news.worth_a_look, IDLE_MAX);
            news.worth_a_look = false;
            let (mut due, mut moved) = (std::mem::take(&mut news.newcomers), std::mem::take(&mut news.moved));
            drop(news);
            if swept_at.elapsed() >= IDLE_MAX {
                (moved.is_anything, swept_at) = (true, Instant::now());
            }
            due.extend(waiters.extract_if(.., |it| it.wake.is_closed() || moved.concerns(it.part.as_deref())));
            // Dropping a waiter wakes its request.
            due.retain_mut(|waiter| !waiter.wake.is_closed() && !(waiter.arrived)(&self.replica));
            let rest = REST_FOR_EACH_WAITER * due.len() as u32;
            waiters.append(&mut due);
            if rest >= REST_MIN {
                std::thread::sleep(rest.min(REST_MAX));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{Identity, Role, SecretKey};
    use twinlaw_runtime::Roles;
    use twinlaw_runtime::{Options, TickInput, WaitingOrder};
    use twinlaw_store::MemoryDisk;

    #[test]
    fn a_commit_is_worth_a_look_only_while_someone_waits_for_one_of_its_parts_or_for_any() {
        let root = Identity::found(SecretKey::from_seed([0; 32]));
        let identity = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
        let options = Options::new(&identity, 1);
        let plant = twinlaw_runtime::open_replica(Arc::new(MemoryDisk::new(1)), identity, 1, options).unwrap();
        plant.set_ready(true);
        let hold = br#"{"key":"k","by":"q","steps":[{"kind":"hold","part":"P","ref":"H","text":""}]}"#;
        let input = TickInput { orders: vec![WaitingOrder::parse(hold, "owner").unwrap()], ..TickInput::default() };
        let tick = Readable::Suffixes(vec![plant.as_plant().tick(input).unwrap().tick.unwrap().suffix]);

        let news = Mutex::new(News::default());
        let concerned = || [&tick, &Readable::Anything].map(|readable| news.lock().note(readable));
        assert_eq!(concerned(), [false, false]);
        let (_other, own) = (Interest::new(&news, Some("Q")), Interest::new(&news, Some("P")));
        news.lock().note(&tick);
        assert_eq!([Some("P"), Some("Q"), None].map(|part| news.lock().moved.concerns(part)), [true, false, true]);
        drop(own);
        for part in [Some("P"), None] {
            assert_eq!(concerned(), [false, true]);
            let (first, _second) = (Interest::new(&news, part), Interest::new(&news, part));
            drop(first);
            assert_eq!(concerned(), [true, true]);
        }
        assert_eq!((concerned(), news.lock().by_part.len()), ([false, true], 1));
    }
}
