//! The blocks that are at hand, and getting those that are not.

use crate::block::{Block, BlockRef, hash};
use crate::cold::{self, ColdBlock, Use};
use crate::{Archive, Cache, Cold, MaybeCold, Result, noting};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use twinlaw_history::{FleetId, Hash};

/// A stray past this many is forgotten. Whoever needs it asks again.
const STRAYS_MAX: usize = 4_096;
const STASHED_AT_ONCE: usize = 256;

/// Copies of blocks on a node's own disk. It may forget any, and nothing that it gives is trusted.
pub trait Stash: Send + Sync {
    fn get(&self, hash: Hash) -> Option<Bytes>;
    /// Whether it has a copy that is not among the next to go.
    fn is_fresh(&self, hash: Hash) -> bool;
    /// In place of any copy that it has. True if it will keep this one for longer than any read takes.
    fn put(&self, hash: Hash, bytes: &[u8]) -> bool;
    /// Tries to make what it has outlast a power cut.
    fn sync(&self);
}

/// A block in memory. Its bytes are kept for the plants that may ask for them.
pub(crate) struct Held {
    block: Block,
    bytes: Bytes,
    size_bytes: usize,
}

impl Held {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl std::ops::Deref for Held {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

/// Keeps fetched blocks at hand, however small the cache is. Whoever holds one through all its tries gets to an end,
/// since no block is then cold twice.
#[derive(Clone, Default)]
pub struct Pins {
    blocks: Vec<Arc<Held>>,
    size_bytes: usize,
}

impl Pins {
    pub fn add(&mut self, more: &Pins) {
        self.blocks.extend_from_slice(&more.blocks);
        self.size_bytes += more.size_bytes;
    }

    /// About how much memory they hold.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    fn of(block: Arc<Held>) -> Pins {
        Pins { size_bytes: block.size_bytes(), blocks: vec![block] }
    }
}

/// Blocks that are now at hand, each with its pin.
pub type Fetched = Vec<(ColdBlock, Pins)>;

/// Checked and decoded blocks, within a bound. What is [pinned](Pins) comes on top of that.
pub struct Blocks {
    fleet: FleetId,
    /// This much stays in the cache of name sets, as long as nothing is added to it.
    pub(crate) kept_name_bytes: usize,
    /// By [`Use`].
    caches: [Cache<Hash, Held>; 2],
    pinned: Mutex<HashMap<Hash, Weak<Held>>>,
    stash: Option<Box<dyn Stash>>,
    strays: Mutex<BTreeSet<ColdBlock>>,
}

impl Blocks {
    pub fn new(fleet: FleetId, name_bytes: usize, other_bytes: usize) -> Blocks {
        let (caches, (pinned, stash, strays)) = ([name_bytes, other_bytes].map(Cache::new), Default::default());
        Blocks { fleet, kept_name_bytes: name_bytes / 2, caches, pinned, stash, strays }
    }

    pub fn with_stash(self, stash: impl Stash + 'static) -> Blocks {
        Blocks { stash: Some(Box::new(stash)), ..self }
    }

    pub fn sync_stash(&self) {
        self.stash.iter().for_each(|stash| stash.sync());
    }

    fn renew(&self, hash: Hash, bytes: &[u8]) {
        self.stash.iter().filter(|stash| !stash.is_fresh(hash)).for_each(|stash| _ = stash.put(hash, bytes));
    }

    /// Keeps these blocks on disk, and decodes none. It fetches up to `room_bytes` for that, and so waits for the archive.
    pub fn stash(&self, blocks: &[ColdBlock], archive: &Archive, room_bytes: &mut u64) -> Result<()> {
        let (Some(stash), mut lacking) = (&self.stash, Vec::new()) else { return Ok(()) };
        for block in blocks.iter().filter(|block| !stash.is_fresh(block.hash())) {
            match self.copy(block.hash()) {
                Some(bytes) => _ = stash.put(block.hash(), &bytes),
                None if *room_bytes == 0 => {}
                None => {
                    *room_bytes = room_bytes.saturating_sub(block.size_bytes() as u64);
                    lacking.push(block.0);
                }
            }
        }
        lacking.sort_unstable();
        lacking.chunks(STASHED_AT_ONCE).try_for_each(|some| {
            let (found, outcome) = archive.read(some);
            found.iter().for_each(|(block, bytes)| _ = stash.put(block.hash, bytes));
            outcome
        })
    }

    pub(crate) fn get(&self, block: &BlockRef, used: Use) -> Result<Arc<Held>> {
        let wanted = ColdBlock(*block, used);
        let found = self.at_hand(wanted);
        found.iter().filter(|_| cold::is_keeping()).for_each(|held| self.renew(block.hash, &held.bytes));
        found.ok_or_else(|| {
            if !cold::note(wanted) {
                let mut strays = self.strays.lock();
                let has_room = strays.len() < STRAYS_MAX;
                strays.extend(has_room.then_some(wanted));
            }
            Cold(vec![wanted]).into()
        })
    }

    fn at_hand(&self, block @ ColdBlock(BlockRef { hash, .. }, used): ColdBlock) -> Option<Arc<Held>> {
        let in_memory = self.caches[used as usize].get(hash).or_else(|| self.pinned.lock().get(&hash)?.upgrade());
        in_memory.or_else(|| {
            let bytes = cold::may_read_disk().then(|| self.stashed(hash))??;
            self.renew(hash, &bytes);
            self.decode(block, &bytes).ok()
        })
    }

    pub fn name_of(bytes: &[u8]) -> Hash {
        hash(bytes)
    }

    /// A block's bytes, if they are at hand.
    pub fn copy(&self, block: Hash) -> Option<Bytes> {
        let held = self.pinned.lock().get(&block).and_then(Weak::upgrade);
        held.map(|held| held.bytes.clone()).or_else(|| self.stashed(block))
    }

    fn stashed(&self, block: Hash) -> Option<Bytes> {
        self.stash.as_ref()?.get(block).filter(|bytes| hash(bytes) == block)
    }

    /// `bytes` have been checked.
    fn decode(&self, ColdBlock(named, used): ColdBlock, bytes: &[u8]) -> Result<Arc<Held>> {
        let block = Block::parse(bytes, self.fleet)?;
        let size_bytes = block.size_bytes() + bytes.len();
        let block = Held { block, bytes: Bytes::copy_from_slice(bytes), size_bytes };
        let mut pinned = self.pinned.lock();
        if pinned.len() == pinned.capacity() {
            pinned.retain(|_, block| block.strong_count() > 0);
        }
        // Another caller's pin must go on being found.
        let block = pinned.get(&named.hash).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(block));
        pinned.insert(named.hash, Arc::downgrade(&block));
        drop(pinned);
        Ok(self.caches[used as usize].put(named.hash, block, size_bytes))
    }

    fn keep(&self, block: ColdBlock, bytes: &[u8]) -> Result<(ColdBlock, Pins)> {
        let decoded = self.decode(block, bytes)?;
        // Thousands of long reads at once would otherwise pin more than memory holds.
        let is_safe = self.stash.as_ref().is_some_and(|stash| stash.put(block.hash(), bytes));
        Ok((block, if is_safe { Pins::default() } else { Pins::of(decoded) }))
    }

    /// What reads have found cold since the last call, while nobody was [`noting`].
    pub fn take_strays(&self) -> Option<Cold> {
        Cold::of(std::mem::take(&mut *self.strays.lock()))
    }

    /// Pins those of these blocks that need no archive, and gives the others.
    pub fn pin(&self, wanted: &[ColdBlock]) -> (Fetched, Vec<ColdBlock>) {
        let (mut fetched, mut lacking) = (Vec::new(), Vec::new());
        for block in wanted.iter().copied() {
            match self.at_hand(block) {
                Some(found) => fetched.push((block, Pins::of(found))),
                None => lacking.push(block),
            }
        }
        (fetched, lacking)
    }

    /// Waits for the archive. It gives the blocks that came, and why another did not.
    pub fn fetch_each(&self, wanted: &[ColdBlock], archive: &Archive) -> (Fetched, Result<()>) {
        let (found, mut outcome) = archive.read(&Vec::from_iter(wanted.iter().map(|block| block.0)));
        let mut fetched = Vec::new();
        for kept in wanted.iter().filter_map(|block| Some(self.keep(*block, found.get(&block.0)?))) {
            outcome = outcome.and(kept.map(|kept| fetched.push(kept)));
        }
        (fetched, outcome)
    }

    /// Takes those of a peer's copies that are right.
    pub fn accept(&self, copies: Vec<(ColdBlock, Bytes)>) -> Fetched {
        let right = copies.into_iter().filter(|(block, bytes)| hash(bytes) == block.hash());
        right.filter_map(|(block, bytes)| self.keep(block, &bytes).ok()).collect()
    }

    /// Waits for the archive. If it fails, the blocks that did come are kept.
    pub fn fetch(&self, cold: &Cold, archive: &Archive, pins: &mut Pins) -> Result<()> {
        let (at_hand, lacking) = self.pin(cold.blocks());
        let (fetched, outcome) = self.fetch_each(&lacking, archive);
        at_hand.iter().chain(&fetched).for_each(|(_, pin)| pins.add(pin));
        outcome
    }

    /// Tries a read until nothing that it needs is cold. It waits for the archive, so only a job may call it.
    pub fn warm<T, E: MaybeCold>(&self, archive: &Archive, mut read: impl FnMut() -> Result<T, E>) -> Result<T, E> {
        let mut pins = Pins::default();
        loop {
            match noting(&mut read) {
                (Ok(found), _) => return Ok(found),
                (Err(error), missed) => self.fetch(&error.into_cold()?.and(missed), archive, &mut pins)?,
            }
        }
    }
}
