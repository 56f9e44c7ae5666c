//! The blocks that are at hand, and getting those that are not.

use crate::block::{Block, BlockRef};
use crate::{Archive, Cache, Error, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use twinlaw_history::{FleetId, Hash};

/// Name sets have a cache of their own, so that no read of old parts makes a new serial number wait for a fetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Names,
    Other,
}

/// A read needs blocks that are not at hand. It says nothing about what they hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("some of this history is in the archive, and has yet to be fetched")]
pub struct Cold(Vec<(BlockRef, Use)>);

/// An error that may be [`Cold`].
pub trait MaybeCold: From<Error> {
    fn into_cold(self) -> Result<Cold, Self>;
}

impl MaybeCold for Error {
    fn into_cold(self) -> Result<Cold> {
        if let Error::Cold(cold) = self { Ok(cold) } else { Err(self) }
    }
}

/// Collects many reads. If some are cold it goes on, so that one fetch gets what all of them lack.
pub fn gather<T, E: MaybeCold>(reads: impl IntoIterator<Item = Result<T, E>>) -> Result<Vec<T>, E> {
    let (mut found, mut lacking) = (Vec::new(), Vec::new());
    for read in reads {
        match read {
            Ok(read) => found.push(read),
            Err(error) => lacking.extend(error.into_cold()?.0),
        }
    }
    if lacking.is_empty() { Ok(found) } else { Err(Error::Cold(Cold(lacking)).into()) }
}

/// Keeps fetched blocks at hand, however small the cache is. Whoever holds one through all its tries gets to an end,
/// since no block is then cold twice.
#[derive(Default)]
pub struct Pins(Vec<Arc<Block>>);

/// Checked and decoded blocks, within a bound. What is [pinned](Pins) comes on top of that.
pub struct Blocks {
    fleet: FleetId,
    /// This much stays in the cache of name sets, as long as nothing is added to it.
    pub(crate) kept_name_bytes: usize,
    /// By [`Use`].
    caches: [Cache<Hash, Block>; 2],
    pinned: Mutex<HashMap<Hash, Weak<Block>>>,
}

impl Blocks {
    pub fn new(fleet: FleetId, name_bytes: usize, other_bytes: usize) -> Blocks {
        let caches = [name_bytes, other_bytes].map(Cache::new);
        Blocks { fleet, kept_name_bytes: name_bytes / 2, caches, pinned: Mutex::default() }
    }

    pub(crate) fn get(&self, block: &BlockRef, used: Use) -> Result<Arc<Block>> {
        let found =
            self.caches[used as usize].get(block.hash).or_else(|| self.pinned.lock().get(&block.hash)?.upgrade());
        found.ok_or_else(|| Cold(vec![(*block, used)]).into())
    }

    /// Waits for the archive. If it fails, the blocks that did come are kept.
    pub fn fetch(&self, Cold(wanted): &Cold, archive: &Archive, pins: &mut Pins) -> Result<()> {
        let (mut found, outcome) = archive.read(&Vec::from_iter(wanted.iter().map(|(block, _)| *block)));
        for (named, used) in wanted {
            let Some(bytes) = found.remove(named) else { continue };
            let block = Block::parse(&bytes, self.fleet)?;
            let size_bytes = block.size_bytes();
            let mut pinned = self.pinned.lock();
            if pinned.len() == pinned.capacity() {
                pinned.retain(|_, block| block.strong_count() > 0);
            }
            // Another caller's pin must go on being found.
            let block = pinned.get(&named.hash).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(block));
            pinned.insert(named.hash, Arc::downgrade(&block));
            drop(pinned);
            pins.0.push(self.caches[*used as usize].put(named.hash, block, size_bytes));
        }
        outcome
    }

    /// Tries a read until nothing that it needs is cold. It waits for the archive, so only a job may call it.
    pub fn warm<T, E: MaybeCold>(&self, archive: &Archive, mut read: impl FnMut() -> Result<T, E>) -> Result<T, E> {
        let mut pins = Pins::default();
        loop {
            match read() {
                Ok(found) => return Ok(found),
                Err(error) => self.fetch(&error.into_cold()?, archive, &mut pins)?,
            }
        }
    }
}
