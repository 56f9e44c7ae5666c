//! Where objects are kept.

mod folder;
mod memory;
mod read_only;
mod watched;

pub use folder::Folder;
pub use memory::{Fault, MemoryPlace};
pub use read_only::ReadOnly;
pub(crate) use watched::{Watched, name_of};

use bytes::Bytes;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, io};

/// The small object that has a place's id.
pub const LABEL: &str = "id";
/// A place that offers a larger object is refused, so that it cannot fill a plant's memory.
pub const OBJECT_BYTES_MAX: u64 = 3 * twinlaw_history::limits::PACK_BYTES as u64;

/// What an object store such as S3 offers, less deleting. Each call may block for long, and nothing that it
/// returns is trusted. A name is a few words of lower-case letters and digits, with `/` between them.
pub trait Place: fmt::Display + Send + Sync {
    /// A whole object. It fails with [`io::ErrorKind::NotFound`] if there is none.
    fn get(&self, name: &str) -> io::Result<Bytes>;

    /// One result for each range, in their order. A place that is far away should ask for all at once.
    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>>;

    /// Durably makes an object, whole or not at all, in place of any with this name.
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// The same, but false if the name is taken. Of several callers at once, one gets true.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool>;

    /// Makes an object that can be read durable too.
    fn settle(&self, name: &str) -> io::Result<()>;

    /// The last words of the names in a folder, of which it may leave out those up to `after`. It fails with
    /// [`io::ErrorKind::Unsupported`] if the place never lists them.
    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>>;

    /// Where it is, in words that do not depend on how the operator spelt that.
    fn address(&self) -> io::Result<String> {
        Ok(self.to_string())
    }

    /// How many bytes of objects have come from it so far, also for reads that are still under way. The [`LABEL`] does not count.
    /// This call does not block.
    fn arrived_bytes(&self) -> u64 {
        0
    }

    /// Whether calls from several threads at once end sooner than in turn. A simulated place must get them in a fixed order.
    fn takes_calls_at_once(&self) -> bool {
        false
    }

    /// About how long a small request would take just now. This call does not block.
    fn delay(&self) -> Duration {
        Duration::ZERO
    }
}
