//! What a node does when the disk cannot read a page of a mapped file.
//!
//! The system then sends `SIGBUS`, and the read cannot go on. Only the index and the catalogue stay mapped, and both are
//! made from the log. So the node removes their lists of segments as it dies, and its next start does not meet that page.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::Signal;
use std::ffi::CString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

const SEGMENT_LISTS: [&str; 2] = ["index.checkpoint", "catalogue"];
const LAST_WORDS: &[u8] =
    b"the disk cannot read a mapped file: stopping at once, and the next start rebuilds the indexes\n";

#[allow(unsafe_code)]
pub fn forget_indexes_on_bus_error(store: &Path) -> io::Result<()> {
    let path = |name| CString::new(store.join(name).into_os_string().into_vec());
    let lists = SEGMENT_LISTS.into_iter().map(path).collect::<Result<Vec<_>, _>>()?;
    let stop = move || {
        lists.iter().for_each(|list| _ = rustix::fs::unlink(list.as_c_str()));
        // A full pipe must not keep the node from ending.
        let stderr = rustix::stdio::stderr();
        if poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1) {
            _ = rustix::io::write(stderr, LAST_WORDS);
        }
        std::process::abort();
    };
    twinlaw_runtime::Replica::rely_on_bus_error_handler();
    // SAFETY: the action allocates nothing, takes no lock and cannot panic. `unlink`, `poll`, `write` and `abort` are signal-safe.
    unsafe { signal_hook_registry::register(Signal::BUS.as_raw(), stop) }.map(drop)
}
