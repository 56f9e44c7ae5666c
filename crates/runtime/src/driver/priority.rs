//! How a thread gives way to ticks. Only Linux has a priority for each thread.
//!
//! Niceness is not enough: a core that runs a nice thread still counts as taken, so two threads of a tick may share the
//! other core. The kernel's *idle class* has no such cost. But a thread in it gets almost no time while other programs
//! fill the machine, and it may hold a lock meanwhile. So threads enter that class only if this process is allowed to take
//! them out again, and a warden does that whenever they starve.

use super::pool::{Work, spawn};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// Threads starve if they had work all through a window, and got less than this in all.
const WINDOW: Duration = Duration::from_millis(100);
const LEAST: Duration = Duration::from_millis(20);
/// They are then only nice for a while, which doubles each time that they starve again and halves otherwise.
const RESPITE_MIN: Duration = Duration::from_millis(100);
const RESPITE_MAX: Duration = Duration::from_secs(10);

/// Makes this thread nicer by so much.
pub(crate) fn lower_priority(niceness: i32) {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(niceness);
    #[cfg(not(target_os = "linux"))]
    let _ = niceness;
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod kernel {
    use std::time::Duration;

    pub fn thread() -> i32 {
        // SAFETY: the call has no arguments.
        unsafe { libc::syscall(libc::SYS_gettid) as i32 }
    }

    /// False if it is not allowed. The thread keeps its niceness.
    pub fn set_idle(thread: i32, is_idle: bool) -> bool {
        let (policy, priority) = (if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER }, 0 as libc::c_int);
        // It may have ended just now.
        if processor_time(thread).is_none() {
            return false;
        }
        // SAFETY: the kernel's `sched_param` is one `int`, which outlives the call.
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) == 0 }
    }

    /// None unless it is a thread of this process.
    pub fn processor_time(thread: i32) -> Option<Duration> {
        // This is how the kernel numbers a thread's clock.
        let (clock, mut time) = (!thread << 3 | 6, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the call only writes to `time`.
        let is_read = unsafe { libc::clock_gettime(clock, &raw mut time) } == 0;
        is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    pub fn thread() -> i32 {
        0
    }

    pub fn set_idle(_: i32, _: bool) -> bool {
        false
    }

    pub fn processor_time(_: i32) -> Option<std::time::Duration> {
        None
    }
}

/// The warden shares no lock with the threads that it must rescue.
enum News {
    Started(i32),
    Ending(i32),
    HasJobs,
}

#[derive(Default)]
struct Jobs {
    /// Those that wait or run.
    count: AtomicUsize,
    /// There has been none at some time since the warden's last look.
    had_none: AtomicBool,
    is_watched: AtomicBool,
}

/// The threads of one plant that are in the idle class. The warden ends with the last clone.
#[derive(Clone)]
pub(super) struct Idlers {
    jobs: Arc<Jobs>,
    news: Sender<News>,
}

impl Idlers {
    /// None unless this process may take a thread out of the idle class. That takes root, or a limit on niceness that allows it.
    pub fn start() -> Option<Idlers> {
        // A thread that has put itself into the idle class might not run again for long, so this one moves another.
        let ((started, has_started), (end, may_end)) =
            (crossbeam_channel::bounded(1), crossbeam_channel::bounded::<()>(0));
        spawn("probe", move || _ = started.send(kernel::thread()).map(|()| may_end.recv()));
        let probe = has_started.recv().ok()?;
        (kernel::set_idle(probe, true) && kernel::set_idle(probe, false)).then(|| drop(end))?;
        let ((news, told), jobs) = (crossbeam_channel::unbounded(), Arc::<Jobs>::default());
        let warden = Warden { told, jobs: jobs.clone(), threads: BTreeMap::new(), are_idle: true };
        spawn("warden", move || _ = warden.run());
        Some(Idlers { jobs, news })
    }

    /// This thread is one of them while it does `work`, and must end afterwards.
    pub fn with_thread(&self, work: impl FnOnce()) {
        let _ = self.news.send(News::Started(kernel::thread()));
        work();
        // A stop waits for its end.
        kernel::set_idle(kernel::thread(), false);
        let _ = self.news.send(News::Ending(kernel::thread()));
    }

    /// The same job, which counts as work for these threads from now until its end.
    pub fn counted(&self, work: Work) -> Work {
        let jobs = self.jobs.clone();
        jobs.count.fetch_add(1, SeqCst);
        if !jobs.is_watched.swap(true, SeqCst) {
            let _ = self.news.send(News::HasJobs);
        }
        Box::new(move || {
            work();
            jobs.had_none.fetch_or(jobs.count.fetch_sub(1, SeqCst) == 1, SeqCst);
        })
    }
}

struct Warden {
    told: Receiver<News>,
    jobs: Arc<Jobs>,
    /// With the processor time that each had at the last look.
    threads: BTreeMap<i32, Duration>,
    are_idle: bool,
}

impl Warden {
    /// This and the two below fail once the plant has stopped.
    fn run(mut self) -> Result<(), RecvTimeoutError> {
        let mut respite = RESPITE_MIN;
        loop {
            self.await_jobs()?;
            self.jobs.had_none.store(false, SeqCst);
            self.gained();
            self.pass(WINDOW, true)?;
            if self.gained() < LEAST && !self.jobs.had_none.load(SeqCst) && self.jobs.count.load(SeqCst) > 0 {
                self.pass(respite, false)?;
                respite = RESPITE_MAX.min(2 * respite);
            } else {
                respite = RESPITE_MIN.max(respite / 2);
            }
        }
    }

    fn await_jobs(&mut self) -> Result<(), RecvTimeoutError> {
        loop {
            self.jobs.is_watched.store(false, SeqCst);
            if self.jobs.count.load(SeqCst) > 0 {
                return Ok(());
            }
            self.hear(self.told.recv()?);
        }
    }

    fn pass(&mut self, time: Duration, are_idle: bool) -> Result<(), RecvTimeoutError> {
        if std::mem::replace(&mut self.are_idle, are_idle) != are_idle {
            self.threads.keys().for_each(|thread| _ = kernel::set_idle(*thread, are_idle));
        }
        let end = Instant::now() + time;
        loop {
            match self.told.recv_deadline(end) {
                Err(RecvTimeoutError::Timeout) => return Ok(()),
                news => self.hear(news?),
            }
        }
    }

    fn hear(&mut self, news: News) {
        match news {
            News::Started(thread) => {
                kernel::set_idle(thread, self.are_idle);
                self.threads.insert(thread, Duration::ZERO);
            }
            News::Ending(thread) => _ = self.threads.remove(&thread),
            News::HasJobs => {}
        }
    }

    /// The processor time that the threads have had since the last call.
    fn gained(&mut self) -> Duration {
        let gain = |(thread, earlier): (&i32, &mut Duration)| {
            let time = kernel::processor_time(*thread).unwrap_or_default();
            time.saturating_sub(std::mem::replace(earlier, time))
        };
        self.threads.iter_mut().map(gain).sum()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn is_idle() -> bool {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit(')').next().unwrap().split_whitespace().nth(38) == Some("5")
    }

    #[test]
    fn a_thread_that_gets_no_time_for_its_job_leaves_the_idle_class_for_a_while() {
        let Some(idlers) = Idlers::start() else { return assert!(!is_idle()) };
        let becomes = |wanted| (0..6_000).any(|_| (std::thread::sleep(WINDOW / 10), is_idle() == wanted).1);
        let job = idlers.counted(Box::new(move || assert!(becomes(true) && becomes(false) && becomes(true))));
        std::thread::spawn(move || idlers.with_thread(job)).join().unwrap();
    }
}
