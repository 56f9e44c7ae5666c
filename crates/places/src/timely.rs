//! Makes a place that hangs into one that fails.
//!
//! A call into a dead share cannot be cancelled, so each is made on another thread. A long call may only be a large one. So
//! its caller sends a small *probe* beside it, and the place is down once that too goes unanswered. From then on each call
//! fails at once, until a probe is answered. On a slow link a probe can wait behind large reads, so their bytes count as an answer.

use crate::{SHARERS_MAX, THREADS, time_for};
use bytes::Bytes;
use parking_lot::Mutex;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use twinlaw_archive::{LABEL, Place, Shape};

/// A caller looks at its place so many times in one `patience`.
const LOOKS: u32 = 5;
/// A probe may never return, though the share has been mounted again. So another follows after this share of the time
/// that the place has been silent, which costs about ninety threads in a week.
const PROBES_APART: u32 = 8;

pub struct Timely {
    place: Arc<dyn Place>,
    patience: Duration,
    health: Arc<Mutex<Health>>,
}

#[derive(Default)]
struct Health {
    /// When the first probe was sent that has had no answer since.
    silent_since: Option<Instant>,
    /// When the latest probe was sent, while that is under way.
    probed_at: Option<Instant>,
    /// How long the latest reads of its label took. A plant reads that every few seconds.
    round_trips: [Duration; 3],
    /// What the place had given at the last look.
    arrived_bytes: u64,
}

fn silence() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it does not answer")
}

/// A thread inherits its parent's priority, and one that starved would pass for a dead place. So the caller starts none.
fn elsewhere(work: impl FnOnce() + Send + 'static) {
    THREADS.spawn(async { drop(tokio::task::spawn_blocking(work)) });
}

fn read_label(place: &dyn Place, health: &Mutex<Health>) -> io::Result<Bytes> {
    let (began, answer) = (Instant::now(), place.get(LABEL));
    let mut health = health.lock();
    health.round_trips.rotate_right(1);
    health.round_trips[0] = began.elapsed();
    answer
}

impl Timely {
    pub fn new(place: Arc<dyn Place>, patience: Duration) -> Timely {
        LazyLock::force(&THREADS);
        Timely { place, patience, health: Arc::default() }
    }

    fn silent_for(&self) -> Duration {
        let (mut health, arrived_bytes) = (self.health.lock(), self.place.arrived_bytes());
        if std::mem::replace(&mut health.arrived_bytes, arrived_bytes) != arrived_bytes {
            health.silent_since = None;
        }
        health.silent_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Sends a probe, if one is due.
    fn probe(&self) {
        let (mut health, now) = (self.health.lock(), Instant::now());
        let gap = self.patience.max((now - *health.silent_since.get_or_insert(now)) / PROBES_APART);
        if health.probed_at.is_some_and(|at| now < at + gap) {
            return;
        }
        health.probed_at = Some(now);
        let (place, health, patience) = (self.place.clone(), self.health.clone(), self.patience);
        elsewhere(move || {
            let has_failed = read_label(&*place, &health).is_err_and(|error| error.kind() != ErrorKind::NotFound);
            let mut health = health.lock();
            // A late failure is only the place's own time limit.
            let is_answered = !has_failed || now.elapsed() < patience;
            health.silent_since.take_if(|_| is_answered);
            health.probed_at.take_if(|at| is_answered || *at == now);
        });
    }

    fn call<T: Send + 'static>(
        &self,
        size_bytes: u64,
        work: impl FnOnce(&dyn Place) -> T + Send + 'static,
    ) -> io::Result<T> {
        if self.silent_for() >= self.patience {
            self.probe();
            return Err(silence());
        }
        let (place, (sender, receiver), began) = (self.place.clone(), channel(), Instant::now());
        let before_bytes = place.arrived_bytes();
        elsewhere(move || _ = sender.send(work(&*place)));
        loop {
            match receiver.recv_timeout(self.patience / LOOKS) {
                Err(RecvTimeoutError::Timeout) => self.probe(),
                answer => return answer.map_err(io::Error::other),
            }
            let shared_bytes = (self.place.arrived_bytes() - before_bytes).min(SHARERS_MAX * size_bytes);
            if self.silent_for() >= self.patience || began.elapsed() >= time_for(size_bytes + shared_bytes) {
                return Err(silence());
            }
        }
    }
}

impl Place for Timely {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        let (name, health) = (name.to_owned(), self.health.clone());
        match name == LABEL {
            true => self.call(0, move |place| read_label(place, &health))?,
            false => self.call(Shape::default().object_bytes.into(), move |place| place.get(&name))?,
        }
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let (size_bytes, wanted) = (ranges.iter().map(|(_, range)| range.end - range.start).sum(), ranges.to_vec());
        let answers = self.call(size_bytes, move |place| place.get_ranges(&wanted));
        answers.unwrap_or_else(|_| ranges.iter().map(|_| Err(silence())).collect())
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.call(Shape::default().object_bytes.into(), move |place| place.settle(&name))?
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (folder, after) = (folder.to_owned(), after.to_owned());
        self.call(Shape::default().object_bytes.into(), move |place| place.list(&folder, &after))?
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let name = name.to_owned();
        self.call(bytes.len() as u64, move |place| place.put(&name, bytes))?
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        let name = name.to_owned();
        self.call(bytes.len() as u64, move |place| place.put_if_absent(&name, bytes))?
    }

    fn address(&self) -> io::Result<String> {
        self.call(0, |place| place.address())?
    }

    fn arrived_bytes(&self) -> u64 {
        self.place.arrived_bytes()
    }

    fn takes_calls_at_once(&self) -> bool {
        true
    }

    fn delay(&self) -> Duration {
        let mut round_trips = self.health.lock().round_trips;
        round_trips.sort_unstable();
        round_trips[1].max(self.silent_for())
    }
}

impl std::fmt::Display for Timely {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.place.fmt(f)
    }
}
