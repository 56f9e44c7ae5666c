//! A whole tablet inside an app, with no server. UniFFI gives the same calls to Kotlin, Swift and Python.
//!
//! [`make_key`] and [`accept_enrolment`] make a data folder, and a [`Tablet`] runs on it. `docs/apps.md` is the guide.
//! This crate decides nothing about history: it puts the runtime's calls and answers into types that apps can hold.

mod enrolling;
mod error;
mod host;
mod listener;
mod loading;
mod reading;
mod recording;
mod stamping;
mod status;
mod tablet;
#[cfg(test)]
mod tests;
mod trail;
mod work;

pub use enrolling::{accept_enrolment, is_enrolled, make_key};
pub use error::{Result, TabletError};
pub use listener::{Change, Listener};
pub use loading::*;
pub use reading::*;
pub use recording::{Attachment, Concern, Further, Patch, Recorded, Taken, Verdict};
pub use stamping::{NeedState, Needs, ShownNeed, ShownStamp, Stamp, Stamped, ToSign, Warrant, make_badge, warrant_of};
pub use status::{Peer, Status, Synced};
pub use tablet::{Settings, Tablet};
pub use trail::{Entry, EntryKind, Photo};
pub use work::{Component, Ground, Lack, PartStatus, ToDo, Work};

uniffi::setup_scaffolding!();
