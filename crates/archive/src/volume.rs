//! A volume: an era's packs as they travel, in a causal order. All else in the archive can be made again from volumes.

use crate::block::{self, Block, BlockRef, kind};
use crate::overlap::Begun;
use crate::{Archive, Blocks, Eras, Manifest, Result};
use bytes::Bytes;
use std::sync::Arc;
use twinlaw_history::{FleetId, Hash};

/// About this much of a volume is asked for at once.
const AHEAD_BYTES: u64 = 4 << 20;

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

/// Reads an era's volume, one batch ahead of its caller.
struct Volume {
    archive: Archive,
    fleet: FleetId,
    /// Its blocks are listed while the caller gets ready.
    listing: Option<Begun<Result<Vec<BlockRef>>>>,
    /// The blocks that have yet to be asked for.
    ahead: Vec<BlockRef>,
    next: Option<Begun<Result<Vec<Bytes>>>>,
}

impl Volume {
    fn new(archive: &Archive, manifest: &Manifest) -> Volume {
        let (fleet, era, source) = (manifest.fleet(), manifest.era(), archive.clone());
        let blocks = Arc::new(Blocks::new(fleet, 0, 0));
        let eras = Eras::new(manifest.clone(), blocks.clone());
        let listing = Some(archive.begin(move || blocks.warm(&source, || eras.volume(era))));
        Volume { archive: archive.clone(), fleet, listing, ahead: Vec::new(), next: None }
    }

    /// None if no block is left.
    fn next_packs(&mut self) -> Result<Option<Vec<Bytes>>> {
        if let Some(listing) = self.listing.take() {
            self.ahead = listing.wait()?;
            self.next = self.ask();
        }
        let after = self.ask();
        std::mem::replace(&mut self.next, after).map(Begun::wait).transpose()
    }

    fn ask(&mut self) -> Option<Begun<Result<Vec<Bytes>>>> {
        let ahead = Some(&mut self.ahead).filter(|ahead| !ahead.is_empty())?;
        let wanted = Vec::from_iter(ahead.drain(..block::count_within(ahead.iter(), AHEAD_BYTES)));
        let (archive, fleet) = (self.archive.clone(), self.fleet);
        Some(self.archive.begin(move || archive.packs_in(&wanted, fleet)))
    }
}

impl Archive {
    /// The packs of this manifest's own era, in their order. It uses no plant's cache, and ends after an error.
    pub fn volume(&self, manifest: &Manifest) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let mut volume = Some(Volume::new(self, manifest));
        let batches =
            std::iter::from_fn(move || volume.as_mut()?.next_packs().inspect_err(|_| volume = None).transpose());
        batches.flat_map(|batch| match batch {
            Ok(packs) => Vec::from_iter(packs.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    fn packs_in(&self, wanted: &[BlockRef], fleet: FleetId) -> Result<Vec<Bytes>> {
        let ((found, outcome), mut packs) = (self.read(wanted), Vec::new());
        outcome?;
        for block in wanted {
            packs.extend_from_slice(&Block::parse(&found[block], fleet)?.packs()?.0);
        }
        Ok(packs)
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
