//! A volume: an era's packs as they travel, in a causal order. All else in the archive can be made again from volumes.

use crate::block::{self, Block, kind};
use crate::{Archive, Blocks, Eras, Manifest, PackAt, Result, gather};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::Hash;

/// About this much of a volume is asked for at once.
const AHEAD_BYTES: usize = 4 << 20;
/// The first request is for this many packs, whose sizes are not known yet.
const FIRST_PACKS: u32 = 16;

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

impl Archive {
    /// The packs of this manifest's own era, in their order. It uses no plant's cache, and ends after an error.
    pub fn volume(&self, manifest: &Manifest) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let (archive, era) = (self.clone(), manifest.era());
        let blocks = Arc::new(Blocks::new(manifest.fleet(), 0, AHEAD_BYTES));
        let (eras, mut next) = (Eras::new(manifest.clone(), blocks.clone()), Some(0..FIRST_PACKS));
        let batches = std::iter::from_fn(move || {
            let wanted = next.take()?;
            let read = || {
                let indexes = wanted.start..wanted.end.min(eras.packs_in(era)?);
                gather(indexes.map(|index| eras.pack(PackAt { era, index })))
            };
            Some(blocks.warm(&archive, read).inspect(|packs| {
                let mean_bytes = packs.iter().map(Bytes::len).sum::<usize>() / packs.len().max(1);
                let count = (AHEAD_BYTES / mean_bytes.max(1)).clamp(1, 8 * wanted.len()) as u32;
                next = (packs.len() == wanted.len()).then_some(wanted.end..wanted.end.saturating_add(count));
            }))
        });
        batches.flat_map(|batch| match batch {
            Ok(packs) => Vec::from_iter(packs.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    /// Leaves some packs for the plant that writes the next era. `suffix` has each behind its length.
    pub fn leave_packs(&self, suffix: &[u8]) -> Result<Hash> {
        self.put(Packs::block(suffix).into())
    }

    /// The packs that were [left](Archive::leave_packs) as this object. Nothing has checked them.
    pub fn left_packs(&self, object: Hash) -> Result<Vec<Bytes>> {
        Ok(Block::parse(&self.get(object)?, Default::default())?.packs()?.0.clone())
    }
}
