//! Telling a tablet which history would outlive any one site, so that it may let go of its own copy.
//!
//! The tablet names seals and photos. Its plant looks for them in its own log, and puts the same question to other plants. What
//! all of those have is *assured*. A plant has a seal only with all of its pack, and all that this builds on.
//!
//! A plant assures of nothing unless it is in touch with a majority, and knows each plant that the tablet knows.

mod asking;
mod telling;

pub(crate) use asking::Asking;
pub(crate) use telling::Telling;

use twinlaw_history::{PhotoId, Tip, WriterId, cbor_enum};

/// The most things in one question.
const QUESTION_THINGS_MAX: usize = 4_096;

/// The most plants that it names.
pub(crate) const QUESTION_PLANTS_MAX: usize = 4_096;

/// Some history that a tablet would let go of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thing {
    Seal { writer: WriterId, tip: Tip },
    Photo(PhotoId),
}

cbor_enum!(Thing, "a seal or a photo" { 0 => Seal { writer, tip }, 1 => Photo(photo) });
