//! Lets an auditor replay a part with no node, trusting only the fleet's id. There is no I/O here.
//!
//! [`write_export`] makes a file, [`Dossier::open`] checks everything in one, and a [`View`] reads and explains one of
//! its lanes at a basis. `spec/format.md` gives the file's layout and rules.

mod contents;
mod dating;
mod dossier;
mod explain;
mod fault;
mod file;
mod lanes;
pub mod limits;
mod sighting;
mod view;

pub use contents::check_size;
pub use dating::{Dating, KnownAt};
pub use dossier::{Dossier, Unchecked};
pub use explain::{Comparison, Confirmation, Incomparable};
pub use fault::{Fault, Place};
pub use file::{Claim, claim_of, suffix_of, write_export};
pub use sighting::Sighting;
pub use view::{NotInExport, View};
