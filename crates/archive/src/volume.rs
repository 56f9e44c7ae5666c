//! A volume: an era's packs as they travel, in a causal order. All else in the archive can be made again from volumes.

use crate::block::{self, Block, BlockRef, kind};
use crate::{Archive, Blocks, Eras, Manifest, Result};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::Hash;

/// About this much of a volume is asked for at once.
const AHEAD_BYTES: u64 = 8 << 20;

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
        let (archive, manifest, mut ahead) = (self.clone(), manifest.clone(), None);
        let batches = std::iter::from_fn(move || {
            let batch = archive.next_packs(&manifest, &mut ahead).inspect_err(|_| ahead = Some(Vec::new()));
            batch.transpose()
        });
        batches.flat_map(|batch| match batch {
            Ok(packs) => Vec::from_iter(packs.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    /// `ahead` has the volume's blocks that have yet to be read, once they have been listed. None if none is left.
    fn next_packs(&self, manifest: &Manifest, ahead: &mut Option<Vec<BlockRef>>) -> Result<Option<Vec<Bytes>>> {
        let ahead = match ahead {
            Some(ahead) => ahead,
            None => {
                let blocks = Arc::new(Blocks::new(manifest.fleet(), 0, 0));
                let eras = Eras::new(manifest.clone(), blocks.clone());
                ahead.insert(blocks.warm(self, || eras.volume(manifest.era()))?)
            }
        };
        let wanted = Vec::from_iter(ahead.drain(..block::count_within(ahead.iter(), AHEAD_BYTES)));
        let ((found, outcome), mut packs) = (self.read(&wanted), Vec::new());
        outcome?;
        for block in &wanted {
            packs.extend_from_slice(&Block::parse(&found[block], manifest.fleet())?.packs()?.0);
        }
        Ok((!wanted.is_empty()).then_some(packs))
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
