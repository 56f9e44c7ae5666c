//! Moving suffixes over links, with flow control and resumption.
//!
//! | module | job |
//! | --- | --- |
//! | `message` | wants and endings |
//! | `download`, `purpose` | the part that receives transfers, and what each is for |
//! | `staging`, `spill` | gathering pieces into suffixes, and keeping the start of one on a tablet's disk |
//! | `rests` | the part that waits before what a full disk could not take is fetched again |
//! | `upload`, `reader` | the part that sends transfers, and the job that reads their next messages |
//! | `squeezed` | compressing a backlog for a long link |
//! | `source`, `causal` | the bytes that answer each want, and their order in a tablet's file |

mod causal;
mod download;
pub(crate) mod message;
mod purpose;
mod reader;
mod rests;
pub(crate) mod source;
mod spill;
mod squeezed;
mod staging;
#[cfg(test)]
mod tests;
mod upload;

pub(crate) use download::{Awaited, Downloads, Ended};
pub(crate) use purpose::Purpose;
pub(crate) use reader::Recipe;
pub(crate) use rests::{Cargo, Rests};
pub use source::{write_spool, write_suffix};
pub(crate) use squeezed::Squeezed;
pub(crate) use staging::Added;
pub(crate) use upload::Uploads;

/// Bytes of one transfer that may be on their way.
const WINDOW_BYTES: u64 = 4 << 20;
/// Between plants it is this much for each millisecond of the round trip, if that is more, up to a limit.
const WINDOW_BYTES_PER_MS: u64 = 64 << 10;
const WINDOW_BYTES_MAX: u64 = 12 << 20;

fn window_bytes(link: &crate::link::Link) -> u64 {
    let round_trip_ms = link.pulse.least_round_trip_ms().filter(|_| link.mesh).unwrap_or(0);
    round_trip_ms.saturating_mul(WINDOW_BYTES_PER_MS).clamp(WINDOW_BYTES, WINDOW_BYTES_MAX)
}

/// What a piece counts against the window. It is never nothing, so that empty pieces cannot come without end.
fn cost(piece: &bytes::Bytes) -> u64 {
    piece.len() as u64 + 16
}
