//! How the threads of jobs give way to ticks in a flood.
//!
//! Niceness is not enough: a core that runs a nice thread still counts as taken, so two threads of a tick may share the
//! other core. The kernel's *idle class* has no such cost. But a thread in it gets almost no time while other programs
//! fill the machine, and it may hold a lock meanwhile. So threads enter that class only if this process is allowed to take
//! them out again, and a warden does that whenever they starve.
//!
//! They enter it only in a flood. At other times their work is a small part of the plant's and a tablet waits for it, so
//! the warden makes them only a little nice.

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
/// But if this process had so much of the window, its own ticks took the time, and the respite is a short one. Nice threads can
/// keep a whole core from ticks, whose backlog would then starve them in the next window too.
const OWN_TIME: Duration = Duration::from_millis(60);
const SHORT_RESPITE: Duration = Duration::from_millis(20);

/// It is a flood while the exchange says so, while this many jobs are out, or some have been out all through this many
/// windows. It lasts a little longer.
const FLOOD_JOBS: usize = 12;
const FLOOD_WINDOWS: u32 = 50;
const FLOOD_LINGER: Duration = Duration::from_secs(1);
/// Outside a flood a thread has a third of its niceness, unless it has this much. Nobody waits for such a thread.
const UNAWAITED_NICENESS: i32 = 15;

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

    pub fn set_niceness(thread: i32, niceness: i32) {
        if let Some(thread) = processor_time(thread).and(rustix::process::Pid::from_raw(thread)) {
            let _ = rustix::process::setpriority_process(Some(thread), niceness);
        }
    }

    pub fn own_niceness() -> i32 {
        rustix::process::getpriority_process(None).unwrap_or(0)
    }

    /// None unless it is a thread of this process.
    pub fn processor_time(thread: i32) -> Option<Duration> {
        // This is how the kernel numbers a thread's clock.
        read_clock(!thread << 3 | 6)
    }

    pub fn process_time() -> Duration {
        read_clock(libc::CLOCK_PROCESS_CPUTIME_ID).unwrap_or_default()
    }

    fn read_clock(clock: libc::clockid_t) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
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

    pub fn set_niceness(_: i32, _: i32) {}

    pub fn own_niceness() -> i32 {
        0
    }

    pub fn processor_time(_: i32) -> Option<std::time::Duration> {
        None
    }

    pub fn process_time() -> std::time::Duration {
        std::time::Duration::ZERO
    }
}

/// The warden shares no lock with the threads that it must rescue.
enum News {
    Started { thread: i32, niceness: i32 },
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
    /// Many shifts are on their way, or a backlog.
    is_pressed: AtomicBool,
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
        let warden = Warden { told, jobs: jobs.clone(), threads: BTreeMap::new(), standing: Standing::Prompt };
        spawn("warden", move || _ = warden.run());
        Some(Idlers { jobs, news })
    }

    /// This thread is one of them while it does `work`, and must end afterwards.
    pub fn with_thread(&self, niceness: i32, work: impl FnOnce()) {
        let _ = self.news.send(News::Started { thread: kernel::thread(), niceness });
        work();
        // A stop waits for its end.
        kernel::set_idle(kernel::thread(), false);
        let _ = self.news.send(News::Ending(kernel::thread()));
    }

    pub fn set_pressed(&self, is_pressed: bool) {
        self.jobs.is_pressed.store(is_pressed, SeqCst);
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Prompt,
    Nice,
    Idle,
}

impl Standing {
    /// `niceness` counts from the calling thread's.
    fn give(self, thread: i32, niceness: i32) {
        let is_raised = self == Standing::Prompt && niceness < UNAWAITED_NICENESS;
        kernel::set_niceness(thread, kernel::own_niceness() + if is_raised { niceness / 3 } else { niceness });
        kernel::set_idle(thread, self == Standing::Idle);
    }
}

/// The length of the next one.
struct Respite(Duration);

impl Respite {
    /// `own_time` is what the whole process had of the window.
    fn after_starving(&mut self, own_time: Duration) -> Duration {
        if own_time >= OWN_TIME {
            self.shorten();
            return SHORT_RESPITE;
        }
        let doubled = RESPITE_MAX.min(2 * self.0);
        std::mem::replace(&mut self.0, doubled)
    }

    fn shorten(&mut self) {
        self.0 = RESPITE_MIN.max(self.0 / 2);
    }
}

struct Warden {
    told: Receiver<News>,
    jobs: Arc<Jobs>,
    /// With its niceness, and the processor time that it had at the last look.
    threads: BTreeMap<i32, (i32, Duration)>,
    standing: Standing,
}

impl Warden {
    /// This and the two below fail once the plant has stopped.
    fn run(mut self) -> Result<(), RecvTimeoutError> {
        let (mut respite, mut full_windows, mut flood_end) = (Respite(RESPITE_MIN), 0, Instant::now());
        loop {
            self.await_jobs()?;
            full_windows = if self.jobs.had_none.swap(false, SeqCst) { 0 } else { full_windows + 1 };
            let is_full = self.jobs.count.load(SeqCst) >= FLOOD_JOBS || full_windows >= FLOOD_WINDOWS;
            if is_full || self.jobs.is_pressed.load(SeqCst) {
                flood_end = Instant::now() + FLOOD_LINGER;
            }
            if Instant::now() >= flood_end {
                self.pass(WINDOW, Standing::Prompt)?;
                continue;
            }
            self.gained();
            let own_time = kernel::process_time();
            self.pass(WINDOW, Standing::Idle)?;
            if self.gained() < LEAST && !self.jobs.had_none.load(SeqCst) && self.jobs.count.load(SeqCst) > 0 {
                self.pass(respite.after_starving(kernel::process_time().saturating_sub(own_time)), Standing::Nice)?;
            } else {
                respite.shorten();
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

    fn pass(&mut self, time: Duration, standing: Standing) -> Result<(), RecvTimeoutError> {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.threads.iter().for_each(|(thread, (niceness, _))| standing.give(*thread, *niceness));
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
            News::Started { thread, niceness } => {
                self.standing.give(thread, niceness);
                self.threads.insert(thread, (niceness, Duration::ZERO));
            }
            News::Ending(thread) => _ = self.threads.remove(&thread),
            News::HasJobs => {}
        }
    }

    /// The processor time that the threads have had since the last call.
    fn gained(&mut self) -> Duration {
        let gain = |(thread, (_, earlier)): (&i32, &mut (i32, Duration))| {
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
    fn respites_grow_only_while_other_programs_take_the_time() {
        let mut respite = Respite(RESPITE_MIN);
        let after = |own_ms| respite.after_starving(Duration::from_millis(own_ms)).as_millis();
        assert_eq!([5, 5, 5, 150, 150, 150, 5].map(after), [100, 200, 400, 20, 20, 20, 100]);
    }

    #[test]
    fn a_thread_is_in_the_idle_class_only_in_a_flood_and_leaves_it_for_a_while_if_it_gets_no_time() {
        let Some(idlers) = Idlers::start() else { return assert!(!is_idle()) };
        let (flooded, prompt) = (idlers.clone(), 19.min(kernel::own_niceness() + 3));
        let job = idlers.counted(Box::new(move || {
            let comes = |test: &dyn Fn() -> bool| (0..6_000).any(|_| (std::thread::sleep(WINDOW / 10), test()).1);
            let is_prompt = || !is_idle() && kernel::own_niceness() == prompt;
            assert!(comes(&is_prompt));
            let _flood = [(); FLOOD_JOBS].map(|()| flooded.counted(Box::new(|| {})));
            assert!(comes(&is_idle) && comes(&|| !is_idle()) && comes(&is_idle));
        }));
        std::thread::spawn(move || idlers.with_thread(9, job)).join().unwrap();
    }
}
