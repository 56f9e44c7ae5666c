//! Which formats a fleet's nodes may write.
//!
//! A fleet is upgraded one node at a time, and any node may go back to the earlier release. So this build stores and sends only
//! what that release reads, until the root *finalises* the fleet with the decree `Schema(6)`. Every choice between an earlier
//! format and a later one is made from [`Formats`], and never from a link or a peer.

use crate::Decree;

/// The formats that the root's decrees allow. A node that lacks a decree writes the earlier formats, which every node reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Formats {
    /// The highest schema that the root has decreed. It may be one that this build cannot read.
    decreed: u64,
}

impl Formats {
    /// What the earlier release, `cb3e7c20`, reads and writes. These need no decree.
    pub const EARLIER: Formats = Formats { decreed: 5 };
    /// What a finalised fleet writes.
    pub const FINALISED: Formats = Formats { decreed: 6 };

    pub fn allowed_by<'a>(decrees: impl IntoIterator<Item = &'a Decree>) -> Formats {
        let schemas = decrees.into_iter().filter_map(Decree::schema);
        Formats { decreed: schemas.fold(Formats::EARLIER.decreed, u64::max) }
    }

    /// Whether a node may write what the earlier release cannot read.
    pub fn is_finalised(self) -> bool {
        self >= Formats::FINALISED
    }

    /// Whether a later build has finalised the fleet again, so that it may hold history which this build cannot read.
    pub fn is_beyond_this_build(self) -> bool {
        self > Formats::FINALISED
    }

    /// The highest schema that a run may have. The laws and exports have the same number.
    pub const fn schema(self) -> u64 {
        if self.decreed < Formats::FINALISED.decreed { self.decreed } else { Formats::FINALISED.decreed }
    }

    /// The decree that switches these formats on.
    pub fn decree(self) -> Decree {
        Decree::Schema(self.decreed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriterId;

    #[test]
    fn the_highest_decreed_schema_counts_in_any_order() {
        let after = |schemas: &[u64]| {
            let revocation = Decree::Revoke { writer: WriterId([1; 32]), last: None };
            let decrees = Vec::from_iter(schemas.iter().copied().map(Decree::Schema).chain([revocation]));
            let formats = Formats::allowed_by(&decrees);
            (formats.schema(), formats.is_finalised(), formats.is_beyond_this_build())
        };
        assert_eq!(after(&[]), (5, false, false));
        assert_eq!(after(&[2, 5]), (5, false, false));
        assert_eq!(after(&[6, 3]), (6, true, false));
        assert_eq!(after(&[7, 6]), (6, true, true));
    }
}
