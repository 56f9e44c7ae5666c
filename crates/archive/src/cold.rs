//! What a read lacks, and how that gets to whoever will fetch it.
//!
//! [`Cold`] is an error, so no read can take it for "absent". But errors get turned into text, and some callers only ask
//! whether a thing is known to be held. So each miss is also noted beside the read, for its thread.

use crate::block::BlockRef;
use crate::{Error, Pins, Result};
use std::cell::RefCell;
use twinlaw_history::Hash;

/// Name sets have a cache of their own, so that no read of old parts makes a new serial number wait for a fetch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Names,
    Other,
}

/// A block that is not at hand. Neighbours in an object sort together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ColdBlock(pub(crate) BlockRef, pub(crate) Use);

impl ColdBlock {
    /// For tests: a block that no archive has, which is named by a hash of `name`.
    pub fn imagined(name: &[u8], size_bytes: u32) -> ColdBlock {
        let hash = crate::block::hash(name);
        ColdBlock(BlockRef { object: hash, offset: 0, size_bytes, hash }, Use::Other)
    }

    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    pub fn size_bytes(&self) -> usize {
        self.0.size_bytes as usize
    }
}

/// A read needs blocks that are not at hand. It says nothing about what they hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("some of this history is in the archive, and has yet to be fetched")]
pub struct Cold(pub(crate) Vec<ColdBlock>);

impl Cold {
    /// None if there is no block.
    pub fn of(blocks: impl IntoIterator<Item = ColdBlock>) -> Option<Cold> {
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_unstable();
        blocks.dedup();
        (!blocks.is_empty()).then_some(Cold(blocks))
    }

    /// They ascend.
    pub fn blocks(&self) -> &[ColdBlock] {
        &self.0
    }

    pub fn and(self, more: Option<Cold>) -> Cold {
        Cold::of(self.0.into_iter().chain(more.into_iter().flat_map(|more| more.0))).expect("it has a block")
    }
}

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
    Cold::of(lacking).map_or(Ok(found), |cold| Err(Error::Cold(cold).into()))
}

enum Scope {
    Any,
    Noting(Vec<ColdBlock>),
    WithoutWaiting,
}

thread_local!(static SCOPE: RefCell<Scope> = const { RefCell::new(Scope::Any) });

fn within<T>(scope: Scope, work: impl FnOnce() -> T) -> (T, Scope) {
    struct Outer(Scope);
    impl Drop for Outer {
        fn drop(&mut self) {
            SCOPE.with_borrow_mut(|scope| std::mem::swap(scope, &mut self.0));
        }
    }
    let _outer = Outer(SCOPE.replace(scope));
    (work(), SCOPE.replace(Scope::Any))
}

/// Does `work`, and gives all that it found cold on this thread. It is the caller's to fetch that or not. What is found cold
/// outside such a call is a [stray](crate::Blocks::take_strays).
pub fn noting<T>(work: impl FnOnce() -> T) -> (T, Option<Cold>) {
    match within(Scope::Noting(Vec::new()), work) {
        (result, Scope::Noting(missed)) => (result, Cold::of(missed)),
        _ => unreachable!("each inner scope puts the outer one back"),
    }
}

/// For a wait in which this thread may do another's work. That work is in none of the caller's scopes.
pub fn unscoped<T>(work: impl FnOnce() -> T) -> T {
    within(Scope::Any, work).0
}

/// For a thread that must not wait for a disk. Only blocks in memory are at hand meanwhile.
pub fn without_waiting<T>(work: impl FnOnce() -> T) -> T {
    within(Scope::WithoutWaiting, work).0
}

thread_local!(static PINS: RefCell<Option<Pins>> = const { RefCell::new(None) });

/// Does `work`, and pins each block that it found at hand on this thread.
pub fn pinning<T>(work: impl FnOnce() -> T) -> (T, Pins) {
    struct Outer(Option<Pins>);
    impl Drop for Outer {
        fn drop(&mut self) {
            PINS.set(self.0.take());
        }
    }
    let _outer = Outer(PINS.replace(Some(Pins::default())));
    (work(), PINS.take().unwrap_or_default())
}

pub(crate) fn pin(add: impl FnOnce(&mut Pins)) {
    PINS.with_borrow_mut(|pins| pins.as_mut().map(add));
}

thread_local!(static USED: RefCell<Option<Vec<ColdBlock>>> = const { RefCell::new(None) });

/// Does `work`, and gives each block that it used or touched on this thread. Such calls must not be nested.
pub fn listing<T>(work: impl FnOnce() -> T) -> (T, Vec<ColdBlock>) {
    USED.set(Some(Vec::new()));
    (work(), USED.take().unwrap_or_default())
}

pub(crate) fn list(block: ColdBlock) {
    USED.with_borrow_mut(|used| used.as_mut().map(|used| used.push(block)));
}

pub(crate) fn is_listing() -> bool {
    USED.with_borrow(Option::is_some)
}

/// Whether somebody wants to know the blocks that a read uses.
pub(crate) fn is_watched() -> bool {
    is_listing() || PINS.with_borrow(Option::is_some)
}

/// Whether a read on this thread may take its answer from another file on the node's own disk, and not from blocks.
pub fn may_do_without_blocks() -> bool {
    may_read_disk() && !is_watched()
}

pub(crate) fn may_read_disk() -> bool {
    SCOPE.with_borrow(|scope| !matches!(scope, Scope::WithoutWaiting))
}

/// False if nobody is [`noting`].
pub(crate) fn note(block: ColdBlock) -> bool {
    SCOPE.with_borrow_mut(|scope| {
        let Scope::Noting(missed) = scope else { return false };
        missed.extend((missed.last() != Some(&block)).then_some(block));
        true
    })
}
