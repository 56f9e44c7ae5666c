//! Ties the letters of a question and its echo to the links of one moment, and to the roster of the plant that echoes.
//!
//! A letter can outlive a link, and overtake what is sent there. An asker whose memory was restored repeats its own times and
//! random numbers, but it loses its links. So only the ids that other plants give to links show that a letter is from before.

use crate::LinkId;
use twinlaw_history::cbor_struct;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The ends of links that a question and its echo have passed an odd number of times. An echo counts only if there are none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Track {
    sum: u64,
}
cbor_struct!(Track { sum });

impl Track {
    /// The letter comes to this start of a plant, or leaves it.
    pub fn cross(&mut self, start: u64, link: LinkId) {
        self.sum ^= xxh3_64_with_seed(&link.0.to_le_bytes(), start);
    }

    pub(super) fn is_empty(self) -> bool {
        self.sum == 0
    }
}

/// An asker gets one on the link itself, behind the giver's roster, and must show it for an echo by letter. The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pass {
    /// The giver's id for the link, and how often its roster had changed.
    pub link: u64,
    pub roster: u64,
}
cbor_struct!(Pass { link, roster });

/// How a question or an echo is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Letter,
    Link,
    BehindRoster,
}

impl Way {
    pub(super) fn of(by_letter: bool) -> Way {
        if by_letter { Way::Letter } else { Way::Link }
    }
}
