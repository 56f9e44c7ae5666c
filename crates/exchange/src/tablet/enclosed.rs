//! A small suffix that a tablet sends with its offer. The plant need not ask for it, so it waits behind no other tablet.

use bytes::Bytes;
use twinlaw_history::{Tip, cbor_struct};
use twinlaw_store::Verified;

#[derive(Debug, Clone)]
pub(crate) struct Enclosed {
    /// A plant that lacks this seal pulls the chain as usual.
    pub previous: Option<Tip>,
    pub tip: Tip,
    pub suffix: Bytes,
}
cbor_struct!(Enclosed { previous, tip, suffix });

impl Enclosed {
    /// It cannot be resumed, and is wasted if the tablet is referred to another plant.
    const BYTES_MAX: u64 = 16 << 10;

    pub fn is_small(&self) -> bool {
        self.suffix.len() as u64 <= Self::BYTES_MAX
    }

    /// For a suffix that this tablet has just sealed. None if it is large, has photos, or does not end its shift.
    pub fn of(suffix: &Verified) -> Option<Enclosed> {
        let (first, last) = suffix.seals().first().zip(suffix.seals().last().filter(|last| !last.more))?;
        let is_plain = suffix.size_bytes() <= Self::BYTES_MAX && suffix.photo_indexes().next().is_none();
        let bytes = suffix.spool().in_memory_bytes().filter(|_| is_plain)?;
        Some(Enclosed { previous: first.previous, tip: last.tip, suffix: Bytes::copy_from_slice(bytes) })
    }
}
