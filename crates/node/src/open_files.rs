//! Room for a server's connections among its open files.

use std::io;

/// Makes the kernel's table of open files large enough for a storm. Call it before any thread starts: after that, each
/// time the table doubles, the thread that accepts connections stands still for about 10 ms.
pub(crate) fn grow_file_table() {
    const FILES: u64 = 32_768;
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let last = limit.map_or(FILES, |limit| limit.min(FILES)).saturating_sub(1);
    // If this fails, the table grows when it must.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32);
}

/// The files that this process may open, less those that the API's clients may take.
pub(crate) fn left_by_clients() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.map_or(usize::MAX, |files| files as usize - crate::api::connections_max())
}

/// Lifts the limit on open files as far as this process may. The usual 1,024 is too few for a plant's tablets.
pub(crate) fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
