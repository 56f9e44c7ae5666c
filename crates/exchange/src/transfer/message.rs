//! What two nodes say about one transfer.

use crate::Problem;
use twinlaw_history::{Hash, PhotoId, Tip, WriterId, cbor_enum, cbor_struct};

#[derive(Debug, Clone)]
pub(crate) enum Want {
    /// The packs of these chains that lie beyond each one's locator. With `shelf`, also those on the sender's shelf.
    Chains {
        chains: Vec<(WriterId, Vec<Tip>)>,
        shelf: bool,
        /// If there are any, nothing is sent that follows all of these in the sender's log. That may rest on chains which
        /// the asker has not heard of.
        until: Vec<(WriterId, Tip)>,
    },
    Photos(Vec<PhotoId>),
    /// The same from a plant of a finalised fleet. Each photo is sent as its bytes alone, and only from the sender's disk.
    BarePhotos(Vec<PhotoId>),
    /// One photo in that form, which the sender may have to get from its archives.
    AnyPhoto(PhotoId),
    /// These lanes beyond their locators, with proofs, for a suffix that the asker has had to defer.
    Causes(crate::held::Lanes),
    /// The suffixes with these names, which the peer has listed as stuck.
    Stuck(Vec<Hash>),
    /// One pack and this many before it in its chain, to mend damaged copies.
    Pack {
        writer: WriterId,
        tip: Tip,
        earlier: u64,
    },
}
cbor_enum!(Want, "a kind of want" {
    0 => Chains { chains, shelf, until }, 2 => Photos(ids), 3 => Pack { writer, tip, earlier },
    4 => Causes(lanes), 30 => Stuck(names), 140 => BarePhotos(ids), 141 => AnyPhoto(id),
});

impl Want {
    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Want::Chains { chains, until, .. } => {
                size_of_val(&chains[..])
                    + size_of_val(&until[..])
                    + chains.iter().map(|(_, tips)| size_of_val(&tips[..])).sum::<usize>()
            }
            Want::Causes(lanes) => {
                size_of_val(&lanes[..])
                    + lanes.iter().map(|(part, held)| part.len() + size_of_val(&held[..])).sum::<usize>()
            }
            Want::Stuck(names) => size_of_val(&names[..]),
            Want::Photos(ids) | Want::BarePhotos(ids) => size_of_val(&ids[..]),
            Want::Pack { .. } | Want::AnyPhoto(_) => 0,
        }
    }
}

/// The start of a suffix, left from a transfer that broke off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Staged {
    pub bytes: u64,
    pub xxh3: u64,
}
cbor_struct!(Staged { bytes, xxh3 });

#[derive(Debug, Clone)]
pub(crate) enum End {
    Done,
    Failed(Problem),
}
cbor_enum!(End, "a kind of ending" { 0 => Done, 3 => Failed(problem) });
