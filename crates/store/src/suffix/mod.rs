//! A suffix on its way in: its bytes, and what verifying them shows without a look at its causes.

mod ahead;
mod facts;
mod gather;
mod photos;
mod spool;
mod verified;
mod verify;
mod vouching;

pub use facts::patch_run_fact_bytes;
pub(crate) use facts::{Facts, Link, Mention, PackFacts, RunFacts, SuffixId};
pub use gather::{CheckedPack, Chunk, Gathering, UNSEALED_FRAME_BYTES};
pub use spool::Spool;
pub use verified::{SealFacts, Verified};
pub use verify::Source;
pub(crate) use verify::{verify, verify_all};
