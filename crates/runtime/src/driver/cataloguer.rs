//! The thread that keeps a plant's catalogue of parts up, and its filters of orders' keys. For those it only saves time: a listing
//! does whatever is left, and an order searches the index. Its folds also find the released parts that rest on values in question.

use super::pool;
use crate::{Replica, Upkeep};
use crossbeam_channel::{RecvTimeoutError, Sender};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// The lowest priority there is, so that it takes only time that nothing else wants.
const NICENESS: i32 = 19;
/// How often it looks for work, and how long traffic is watched for.
const PERIOD: Duration = Duration::from_secs(1);
const AFTER_ERROR: Duration = Duration::from_secs(60);
/// A plant that admits more entries than this in a second is busy.
const QUIET_ENTRIES_MAX: f64 = 1000.0;
/// On a busy plant it rests this many times as long as it worked, and so takes a twentieth of one core at most.
const BUSY_REST_FACTOR: u32 = 19;
/// Past this many entries a second it only skims. A fold takes its lane's lock, and when the cores are full this thread
/// may not run again for a second, while a tick waits for that lock. Most folds would soon be out of date anyway.
const FOLDING_ENTRIES_MAX: f64 = 50_000.0;

/// Dropping it ends the thread.
pub(super) struct Cataloguer {
    thread: Option<(Sender<()>, JoinHandle<()>)>,
    is_paused: Arc<AtomicBool>,
}

impl Cataloguer {
    pub fn start(replica: Arc<Replica>, on_marked_parts: impl Fn() + Send + 'static) -> Cataloguer {
        let (running, stopped) = crossbeam_channel::bounded(0);
        let is_paused = Arc::<AtomicBool>::default();
        let pauses = is_paused.clone();
        let thread = pool::spawn("catalogue", move || {
            super::Slice::Long.take();
            twinlaw_replica::lower_priority(NICENESS);
            let entries = || replica.store().snapshot().entries();
            let (mut watched, mut last_rate, mut rest) = ((Instant::now(), entries()), 0.0_f64, PERIOD);
            while stopped.recv_timeout(rest) == Err(RecvTimeoutError::Timeout) {
                // The store mends an index that this finds damaged.
                let _ = replica.store().snapshot().filter_order_keys();
                let (started, span, now) = (Instant::now(), watched.0.elapsed(), entries());
                let new_rate = (now - watched.1) as f64 / span.max(PERIOD).as_secs_f64();
                let rate = new_rate.max(last_rate);
                if span >= PERIOD {
                    (watched, last_rate) = ((started, now), new_rate);
                }
                let outcome = match replica.is_ready() && !pauses.load(Relaxed) {
                    false => Ok(Upkeep::Done),
                    true if rate > FOLDING_ENTRIES_MAX => replica.skim_for_catalogue(),
                    true => replica.tend_catalogue().and_then(|upkeep| {
                        replica.has_marked_parts()?.then(&on_marked_parts);
                        Ok(upkeep)
                    }),
                };
                let earned =
                    if rate > QUIET_ENTRIES_MAX { started.elapsed() * BUSY_REST_FACTOR } else { Duration::ZERO };
                rest = earned.max(match outcome {
                    Ok(Upkeep::More) => Duration::ZERO,
                    Ok(Upkeep::Done) => PERIOD,
                    Err(error) if error.is_below_floor() => PERIOD,
                    Err(error) => {
                        tracing::warn!(%error, "cannot keep the catalogue of parts up");
                        AFTER_ERROR
                    }
                });
            }
        });
        Cataloguer { thread: Some((running, thread)), is_paused }
    }

    /// A flood of shifts or a backlog needs all the time there is.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Relaxed);
    }
}

impl Drop for Cataloguer {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.thread.take() {
            drop(running);
            thread.join().expect("no panic leaves its thread");
        }
    }
}
