//! A node's durable history: the pack log, the index over it, atomic import and recovery.
//!
//! A suffix arrives in a [`Spool`], becomes [`Verified`] with no lock held, and is admitted whole or not at all through
//! a [`Writer`]. Everything is read through a [`Snapshot`]. What cannot be admitted yet waits on the [`Shelf`].
//!
//! The store reads no clock or randomness, and only a [`RealDisk`] starts threads, so a simulator can run it on a
//! [`MemoryDisk`].
//! `README.md` gives the files to the byte.

mod admit;
mod by_writer;
mod checksum;
mod disk;
mod enrolments;
mod error;
mod floor;
mod index;
mod log;
mod lookup;
mod loss;
mod manifest;
mod options;
mod packs;
mod photo_files;
mod position;
mod shelf;
mod snapshot;
mod state;
mod store;
mod successor;
mod suffix;
mod upkeep;

pub use admit::{Admitted, Ahead, Appended, Batch, Commit, Missing, Outcome, Prepared, Writer};
pub use disk::{
    Disk, File, FileLock, Guest, LOCK_FILE, MemoryDisk, NO_ROLLBACK_FILE, Overlay, RealDisk, Reserving, Share, StandIn,
    Standstill, is_unreadable, read_file, replace_file,
};
pub use error::{Damage, Error, Result};
pub use floor::{Comparison, NewEra, Rise, nonce_after};
pub use log::{Gap, RecordFile, records_offset};
pub use lookup::{Lookup, Whereabouts};
pub use loss::Loss;
pub use manifest::{Manifest, Notes, Sign};
pub use options::{Holding, Options, limits};
pub use photo_files::{PhotoFiles, PhotoNews};
pub use position::LogPosition;
pub use shelf::{Shelf, Shelved};
pub use snapshot::{
    Changes, Cursor, LoggedPack, NotACursor, RunName, RunPlace, RunReader, SLICE_RUNS_MIN, Slice, Snapshot, Witnessed,
};
pub use store::Store;
pub use successor::{MergePause, Successor};
pub use suffix::{
    CheckedPack, Chunk, Gathering, SealFacts, Source, Spool, UNSEALED_FRAME_BYTES, Verified, patch_run_fact_bytes,
};
pub use upkeep::{Recovery, TOKENS_MEMO};
