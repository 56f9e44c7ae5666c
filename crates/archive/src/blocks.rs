//! The blocks that are at hand, and getting those that are not.
//!
//! A block is at hand if its bytes are, in memory or on the node's own disk. Decoded, it takes some twenty times as much room.
//! So that is done only when it is read, and has a cache of its own.

use crate::block::{Block, BlockRef, hash, kind};
use crate::cold::{self, ColdBlock, Use};
use crate::lane_reading::RowListing;
use crate::{Archive, Cache, Cold, Error, ItemAt, MaybeCold, OrderKeys, Page, Result, gather, noting};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use twinlaw_history::{FleetId, Hash};

/// A stray past this many is forgotten. Whoever needs it asks again.
const STRAYS_MAX: usize = 4_096;
const STASHED_AT_ONCE: usize = 4_096;
/// About sixteen decoded pages, so that no one lane fills the cache.
const CACHE_BYTES_PER_PAGE: usize = 2 << 20;
/// What the maps spend on a block.
const ENTRY_BYTES: usize = 192;

/// Copies of blocks on a node's own disk. It may forget any, and nothing that it gives is trusted.
pub trait Stash: Send + Sync {
    fn get(&self, hash: Hash) -> Option<Bytes>;
    /// What it gave for this block was wrong.
    fn on_damaged(&self, hash: Hash);
    /// Whether it has a copy that a read can count on. It checks one that it has reason to doubt.
    fn is_whole(&self, hash: Hash) -> bool;
    /// Whether it has a copy that is not among the next to go.
    fn is_fresh(&self, hash: Hash) -> bool;
    /// Whether it keeps such a copy for longer than any read takes.
    fn is_roomy(&self) -> bool;
    /// In place of any copy that it has.
    fn put(&self, hash: Hash, bytes: &[u8]);
    /// Makes it keep a block, whatever else is put. False if it has no copy and is given none.
    fn keep(&self, hash: Hash, bytes: Option<&[u8]>) -> bool;
    /// From now on it need keep only its copies of these. Together they take no more than three quarters of its size.
    fn keep_only(&self, hashes: &[Hash]);
    /// Tries to make what it has outlast a power cut.
    fn sync(&self);
}

/// A decoded block, which keeps its bytes at hand too.
pub(crate) struct Held {
    block: Block,
    bytes: Arc<Bytes>,
    size_bytes: usize,
}

impl Held {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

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

/// Keeps blocks at hand, however small the caches are. Whoever holds one through all its tries gets to an end, since no
/// block is then cold twice.
#[derive(Clone, Default)]
pub struct Pins {
    blocks: HashMap<Hash, Arc<Bytes>>,
    /// Of [look-ups](crate::memo).
    results: Vec<Arc<dyn Send + Sync>>,
    size_bytes: usize,
}

impl Pins {
    pub fn add(&mut self, more: &Pins) {
        more.blocks.iter().for_each(|(hash, bytes)| self.push(*hash, bytes));
        self.results.extend_from_slice(&more.results);
    }

    pub(crate) fn push_result(&mut self, result: Arc<dyn Send + Sync>) {
        self.results.push(result);
    }

    pub(crate) fn push(&mut self, hash: Hash, bytes: &Arc<Bytes>) {
        self.blocks.entry(hash).or_insert_with(|| {
            self.size_bytes += ENTRY_BYTES + bytes.len();
            bytes.clone()
        });
    }

    /// About how much memory they hold.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

/// Blocks that are now at hand, each with its pin.
pub type Fetched = Vec<(ColdBlock, Pins)>;

/// Checked blocks, within a bound. What is [pinned](Pins) comes on top of that.
pub struct Blocks {
    fleet: FleetId,
    /// This much stays in the cache of name sets, as long as nothing is added to it.
    pub(crate) kept_name_bytes: usize,
    /// So much of them is kept on disk.
    pub(crate) stashed_name_bytes: u64,
    /// A lane with no more pages keeps them in the cache whole, where they serve the neighbouring parts too.
    pub(crate) short_lane_pages: usize,
    /// For the [memos](crate::memo) of name sets and of plans, and for those of lanes.
    pub(crate) memo_bytes: [usize; 2],
    /// By [`Use`].
    decoded: [Cache<Hash, Held>; 2],
    /// Single lanes of compact pages.
    lanes: Cache<Hash, Page>,
    /// By their rows' [keys](crate::lane_row::PageRow::key).
    pub(crate) listings: Cache<(Hash, ItemAt), RowListing>,
    encoded: Cache<Hash, Bytes>,
    /// All that a cache or a pin holds.
    in_memory: Mutex<HashMap<Hash, Weak<Bytes>>>,
    stash: Option<Box<dyn Stash>>,
    strays: Mutex<BTreeSet<ColdBlock>>,
    /// Of the eras under the plant's floor.
    pub order_keys: OrderKeys,
}

/// Names something that is decoded from a block.
fn lane_key(block: &BlockRef, which: &[u8]) -> Hash {
    hash(&[&block.hash.0, which].concat())
}

impl Blocks {
    pub fn new(fleet: FleetId, name_bytes: usize, other_bytes: usize) -> Blocks {
        let decoded = [name_bytes, other_bytes / 2].map(Cache::new);
        let (lanes, encoded) = (Cache::new(other_bytes / 4), Cache::new(other_bytes / 4));
        let (in_memory, stash, strays, order_keys) = Default::default();
        Blocks {
            fleet,
            kept_name_bytes: name_bytes / 2,
            stashed_name_bytes: 0,
            short_lane_pages: other_bytes / CACHE_BYTES_PER_PAGE,
            memo_bytes: [name_bytes / 16, other_bytes / 16],
            decoded,
            lanes,
            listings: Cache::new(other_bytes / 4),
            encoded,
            in_memory,
            stash,
            strays,
            order_keys,
        }
    }

    pub fn with_stash(self, stash: impl Stash + 'static, size_bytes: u64) -> Blocks {
        Blocks { stash: Some(Box::new(stash)), stashed_name_bytes: size_bytes / 8, ..self }
    }

    pub fn name_of(bytes: &[u8]) -> Hash {
        hash(bytes)
    }

    pub(crate) fn get(&self, named: &BlockRef, used: Use) -> Result<Arc<Held>> {
        self.decode(ColdBlock(*named, used), named.hash, |bytes| Block::parse(bytes, self.fleet))
    }

    /// The result is cached under `key`.
    fn decode(&self, named: ColdBlock, key: Hash, parse: impl FnOnce(&[u8]) -> Result<Block>) -> Result<Arc<Held>> {
        cold::list(named);
        let cache = &self.decoded[named.1 as usize];
        if let Some(held) = cache.get(key) {
            cold::pin(|pins| self.add_pin(pins, named.hash(), &held.bytes));
            return Ok(held);
        }
        let bytes = self.bytes(named)?;
        let block = parse(&bytes)?;
        let size_bytes = block.size_bytes() + bytes.len();
        Ok(cache.put(key, Arc::new(Held { block, bytes, size_bytes }), size_bytes))
    }

    /// A shift's head, and its frame that has this item. If both are cold, the error names both.
    pub(crate) fn frame(&self, head: &BlockRef, frame: &BlockRef, item: u32) -> Result<[Arc<Held>; 2]> {
        let stored = ColdBlock(*frame, Use::Other);
        let shift = match self.get(head, Use::Other) {
            Err(cold @ Error::Cold(_)) => {
                return Err(gather([Err(cold), self.touch(stored)]).expect_err("one of them is an error"));
            }
            shift => shift?,
        };
        // Equal bytes may be another frame elsewhere.
        let key = lane_key(head, &frame.offset.to_be_bytes());
        let frame =
            self.decode(stored, key, |bytes| Ok(Block::Frame(shift.shift_head()?.frame(item, bytes)?.into())))?;
        Ok([shift, frame])
    }

    pub(crate) fn keep_listing(&self, key: (Hash, ItemAt), listing: RowListing) -> Arc<RowListing> {
        let size_bytes = ENTRY_BYTES + listing.size_bytes();
        self.listings.put(key, listing.into(), size_bytes)
    }

    /// A page that has at least the part's runs in this compact page.
    pub(crate) fn compact_page(&self, named: &BlockRef, part: &str, is_long: bool) -> Result<Page> {
        let key = lane_key(named, part.as_bytes());
        if let Some(page) = self.lanes.get(key) {
            return Ok(Page::clone(&page));
        }
        let is_whole = !is_long || self.decoded[Use::Other as usize].get(named.hash).is_some();
        let bytes = (!is_whole).then(|| self.bytes(ColdBlock(*named, Use::Other))).transpose()?;
        let Some(body) = bytes.as_ref().and_then(|bytes| bytes.strip_prefix(&[kind::PAGE])) else {
            return self.get(named, Use::Other)?.page();
        };
        let page = Page::parse_lane(body, self.fleet, part)?;
        self.lanes.put(key, Arc::new(page.clone()), ENTRY_BYTES + page.size_bytes());
        Ok(page)
    }

    /// Whether [`Blocks::compact_page`] needs no block for this part.
    pub(crate) fn has_compact_lane(&self, named: &BlockRef, part: &str) -> bool {
        self.lanes.get(lane_key(named, part.as_bytes())).is_some()
    }

    /// Cold unless the block is at hand.
    pub fn touch(&self, block: ColdBlock) -> Result<()> {
        cold::list(block);
        let is_whole = || self.stash.as_ref().is_some_and(|stash| stash.is_whole(block.hash()));
        if self.needs_no_pin(block.hash()) && is_whole() { Ok(()) } else { self.bytes(block).map(drop) }
    }

    pub(crate) fn bytes(&self, block: ColdBlock) -> Result<Arc<Bytes>> {
        if let Some(bytes) = self.at_hand(block.hash()) {
            cold::pin(|pins| self.add_pin(pins, block.hash(), &bytes));
            return Ok(bytes);
        }
        if !cold::note(block) {
            let mut strays = self.strays.lock();
            let has_room = strays.len() < STRAYS_MAX;
            strays.extend(has_room.then_some(block));
        }
        Err(Cold(vec![block]).into())
    }

    /// Thousands of long reads at once would otherwise pin more than memory holds.
    fn needs_no_pin(&self, hash: Hash) -> bool {
        cold::may_read_disk() && self.stash.as_ref().is_some_and(|stash| stash.is_roomy() && stash.is_fresh(hash))
    }

    fn add_pin(&self, pins: &mut Pins, hash: Hash, bytes: &Arc<Bytes>) {
        if !self.needs_no_pin(hash) {
            pins.push(hash, bytes);
        }
    }

    fn at_hand(&self, block: Hash) -> Option<Arc<Bytes>> {
        self.encoded.get(block).or_else(|| self.in_memory.lock().get(&block)?.upgrade()).or_else(|| {
            let stash = self.stash.as_ref().filter(|_| cold::may_read_disk())?;
            let bytes = stash.get(block)?;
            if hash(&bytes) != block {
                stash.on_damaged(block);
                return None;
            }
            if !stash.is_fresh(block) {
                stash.put(block, &bytes);
            }
            Some(self.hold(block, bytes))
        })
    }

    /// A block's bytes, if they are at hand.
    pub fn copy(&self, block: Hash) -> Option<Bytes> {
        self.at_hand(block).as_deref().cloned()
    }

    /// `bytes` have been checked.
    fn hold(&self, hash: Hash, bytes: Bytes) -> Arc<Bytes> {
        let (mut all, size_bytes) = (self.in_memory.lock(), ENTRY_BYTES + bytes.len());
        crate::memo::forget_the_dead(&mut all);
        // Another caller's pin must go on being found.
        let bytes = all.get(&hash).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(bytes));
        all.insert(hash, Arc::downgrade(&bytes));
        drop(all);
        self.encoded.put(hash, bytes, size_bytes)
    }

    /// For checked bytes from elsewhere, which may be a slice of much more.
    fn take(&self, block: ColdBlock, bytes: &[u8]) -> (ColdBlock, Pins) {
        let mut pins = Pins::default();
        self.stash.iter().for_each(|stash| stash.put(block.hash(), bytes));
        self.add_pin(&mut pins, block.hash(), &self.hold(block.hash(), Bytes::copy_from_slice(bytes)));
        (block, pins)
    }

    /// As [`Stash::keep_only`].
    pub fn keep_only(&self, blocks: &[ColdBlock]) {
        self.stash.iter().for_each(|stash| stash.keep_only(&Vec::from_iter(blocks.iter().map(ColdBlock::hash))));
    }

    /// Keeps these blocks on disk, also through a power cut. It waits for the archive.
    pub fn keep(&self, blocks: &[ColdBlock], archive: &Archive) -> Result<()> {
        let Some(stash) = self.stash.as_ref().filter(|_| !blocks.is_empty()) else { return Ok(()) };
        let is_kept = |hash| stash.keep(hash, None) || self.at_hand(hash).is_some_and(|it| stash.keep(hash, Some(&it)));
        let mut lacking = Vec::from_iter(blocks.iter().filter(|block| !is_kept(block.hash())).map(|block| block.0));
        lacking.sort_unstable();
        let outcome = lacking.chunks(STASHED_AT_ONCE).try_for_each(|some| {
            let (found, outcome) = archive.read(some);
            found.iter().for_each(|(block, bytes)| _ = stash.keep(block.hash, Some(bytes)));
            outcome
        });
        stash.sync();
        outcome
    }

    /// What reads have found cold since the last call, while nobody was [`noting`].
    pub fn take_strays(&self) -> Option<Cold> {
        Cold::of(std::mem::take(&mut *self.strays.lock()))
    }

    /// Pins in memory those of these blocks that need no archive, and gives the others.
    pub fn pin(&self, wanted: &[ColdBlock]) -> (Pins, Vec<ColdBlock>) {
        let (mut pins, mut lacking) = (Pins::default(), Vec::new());
        for block in wanted {
            match self.at_hand(block.hash()) {
                Some(bytes) => pins.push(block.hash(), &bytes),
                None => lacking.push(*block),
            }
        }
        (pins, lacking)
    }

    /// Waits for the archive. It gives the blocks that came, and why another did not.
    pub fn fetch_each(&self, wanted: &[ColdBlock], archive: &Archive) -> (Fetched, Result<()>) {
        let (found, outcome) = archive.read(&Vec::from_iter(wanted.iter().map(|block| block.0)));
        (wanted.iter().filter_map(|block| Some(self.take(*block, found.get(&block.0)?))).collect(), outcome)
    }

    /// Takes those of a peer's copies that are right.
    pub fn accept(&self, copies: Vec<(ColdBlock, Bytes)>) -> Fetched {
        let right = copies.into_iter().filter(|(block, bytes)| hash(bytes) == block.hash());
        right.map(|(block, bytes)| self.take(block, &bytes)).collect()
    }

    /// Waits for the archive. If it fails, the blocks that did come are kept.
    pub fn fetch(&self, cold: &Cold, archive: &Archive, pins: &mut Pins) -> Result<()> {
        let (at_hand, lacking) = self.pin(cold.blocks());
        let (fetched, outcome) = self.fetch_each(&lacking, archive);
        fetched.iter().map(|(_, pin)| pin).chain([&at_hand]).for_each(|pin| pins.add(pin));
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
