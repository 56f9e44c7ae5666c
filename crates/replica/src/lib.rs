//! A node's copy of the history, and all that a plant and a tablet do alike with it: admitting, reading, listing and exporting.
//!
//! `twinlaw-ordered` and `twinlaw-merge` each add one role. This crate knows a role only as an [`Overlay`].
//!
//! # Invariants
//!
//! The code asserts each of these:
//!
//! - Nothing is acknowledged before it is durable, and the exchange is told only of commits that are durable.
//! - The ledger has the commits in the order of the log.
//! - A node seals only its own chain.
//! - A replica's role never changes. Exactly the tablets have a journal, and a plant follows everything.
//!
//! History reaches the store only through [`Replica::admit`] and [`Replica::commit_own`]. Locks are taken in this order: the
//! journal, the chain, the store's writer, one lane. The other locks are leaves.

mod error;
mod export;
mod machine;
mod overlay;
pub mod read;
pub mod recall;
pub mod replica;
mod yielding;

pub use error::{Code, Error, Result};
pub use export::{ExportRequest, KnownAt};
pub use machine::{Chores, Machine, Output, Readable, Reply};
pub use overlay::{InRole, JournalCopy, Latest, Offline, Overlay, Shared, Unsealed, UnsealedRuns};
pub use read::{At, ChangesPage, FindingMarks, FrontierFile, PartStatus, Showing, Signer, Trail, WriterStatus};
pub use recall::{Component, Count, Counts, Filter, Listed, PartsPage, Survey, Surveyed, Upkeep, Use, Uses};
pub use replica::{
    Admission, BackedUp, Excerpt, FeedLives, IncomingLanes, LaneAnswer, Opening, Options, Replica, Sealed,
    Verification, VerifyProgress, unused_revocation,
};
pub use yielding::{Slice, lower_priority};
