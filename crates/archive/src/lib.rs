//! Old history, as immutable objects that a whole fleet shares.
//!
//! An [`EraWriter`] puts one era into an [`Archive`], and gives its [`Manifest`]. Whoever trusts a manifest's id can read
//! that era and all before it through [`Eras`]. Such a read never waits for a [`Place`]: it gives [`Cold`], which names
//! the blocks that it lacks. [`Blocks::fetch`] gets those and checks them, and the caller tries again.
//!
//! `spec/archive-format.md` gives the objects to the byte.

mod addresses;
mod archive;
mod block;
mod blocks;
mod book;
mod cache;
mod certificate;
mod chain;
mod cold;
mod copies;
mod directories;
mod eras;
mod error;
mod keys;
mod label;
mod lane_reading;
mod lane_row;
mod lanes;
mod lines;
mod manifest;
mod memo;
mod names;
mod original;
mod overlap;
mod page;
mod photos;
mod place;
mod plans;
mod publish;
mod record;
mod rows;
mod scrub;
mod shift;
mod strays;
mod strikes;
mod table;
mod terms;
mod uploads;
mod volume;
mod write;

pub use archive::Archive;
pub use blocks::{Blocks, Fetched, Pins, Stash};
pub use book::{BookRun, Page};
pub use cache::Cache;
pub use certificate::{Attestation, Certificate, EraId, SIGNATURES_MAX};
pub use chain::{Branch, Chain};
pub use cold::{
    Cold, ColdBlock, MaybeCold, gather, listing, may_do_without_blocks, noting, pinning, unscoped, without_waiting,
};
pub use copies::{Depth, Secured};
pub use directories::Directory;
pub use eras::Eras;
pub use error::{Error, Result};
pub use keys::{KeyReach, OrderKeys};
pub use lane_reading::{ListedRun, Listing, OpenRow, StoredFrame};
pub use lane_row::Proofs;
pub use lines::{Line, last_passing};
pub use manifest::{Format, Manifest, Shape, Standing};
pub use overlap::Begun;
pub use photos::SecuredPhotos;
pub use place::{Fault, Folder, LABEL, MemoryPlace, OBJECT_BYTES_MAX, Place, ReadOnly};
pub use record::{Record, Search};
pub use rows::{Heads, ItemAt, PackAt};
pub use strays::StraySearch;
pub use strikes::may_strike;
pub use terms::{ANY_PART, Indexing, LineFields, Term, TermKind, field_terms, gauge_terms, note_terms};
pub use write::EraWriter;
