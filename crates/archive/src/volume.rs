//! A volume: an era's packs as they travel, in a causal order. All else in the archive can be made again from volumes.

use crate::Result;
use crate::block::{self, kind};
use bytes::Bytes;

/// One block of a volume.
pub(crate) struct Packs(pub Vec<Bytes>);

impl Packs {
    /// `suffix` has each pack behind its length.
    pub fn block(suffix: &[u8]) -> Vec<u8> {
        block::squeezed(kind::PACKS, suffix)
    }

    pub fn parse(body: &[u8]) -> Result<Packs> {
        let (mut suffix, mut packs) = (Bytes::from(block::expanded(body)?), Vec::new());
        while !suffix.is_empty() {
            packs.push(twinlaw_history::take_pack(&mut suffix)?);
        }
        Ok(Packs(packs))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|pack| size_of::<Bytes>() + pack.len()).sum()
    }
}
