//! How a thread gives way to ticks. Only Linux has a priority for each thread.

use std::time::Duration;

/// Against an import's thread, this gets a tenth of a core that both want.
const NICENESS: i32 = 15;

/// Does `work` on a thread that gives way to imports and orders. A thread cannot get its priority back, so it is a new one.
pub(crate) fn yielding<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        Slice::Long.take();
        lower_priority(NICENESS);
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Makes this thread nicer by so much.
pub fn lower_priority(niceness: i32) {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(niceness);
    #[cfg(not(target_os = "linux"))]
    let _ = niceness;
}

/// How long one of a plant's threads runs at a time. Since Linux 6.12, a thread that wakes takes the core at once from one with a
/// longer slice. Otherwise it waits out that slice, however nice the other is.
#[derive(Debug, Clone, Copy)]
pub enum Slice {
    /// For the state machine and the network.
    Brief,
    /// For ticks and commits.
    Short,
    Long,
}

impl Slice {
    /// For this thread, and those that it starts.
    pub fn take(self) {
        set_slice(Duration::from_micros(match self {
            Slice::Brief => 500,
            Slice::Short => 1_000,
            Slice::Long => 20_000,
        }));
    }
}

/// An older kernel takes no notice.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_slice(slice: Duration) {
    // The first version of the kernel's `sched_attr`, in which the fourth word is `sched_runtime`.
    let mut attributes = [0_u64; 6];
    // SAFETY: the first call writes at most the given size, and the second reads as much as the first has said.
    unsafe {
        if libc::syscall(libc::SYS_sched_getattr, 0, attributes.as_mut_ptr(), size_of_val(&attributes), 0) == 0 {
            attributes[3] = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, attributes.as_ptr(), 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn set_slice(_: Duration) {}
