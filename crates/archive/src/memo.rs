//! What look-ups in one era's tables have found. Each would otherwise ask every directory again, and those grow in number.

use crate::{Cache, Result};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// What the cache spends on an entry.
const ENTRY_BYTES: usize = 128;

pub(crate) struct Memo<T>(Cache<u64, Found<T>>);

pub(crate) struct Found<T> {
    key: Box<[u8]>,
    pub value: T,
}

impl<T> Memo<T> {
    pub fn new(limit_bytes: usize) -> Self {
        Memo(Cache::new(limit_bytes))
    }

    pub fn get(&self, key: &[u8]) -> Option<Arc<Found<T>>> {
        self.0.get(xxh3_64(key)).filter(|found| *found.key == *key)
    }

    /// `find` gives the value with its size in bytes. It is called in any case if the caller `must_read` the blocks.
    pub fn get_or(
        &self,
        key: &[u8],
        must_read: bool,
        find: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<Found<T>>> {
        let known = self.get(key);
        if let Some(known) = known.as_ref().filter(|_| !must_read) {
            return Ok(known.clone());
        }
        let (value, size_bytes) = find()?;
        let found = Found { key: key.into(), value };
        Ok(known.unwrap_or_else(|| self.0.put(xxh3_64(key), found.into(), ENTRY_BYTES + key.len() + size_bytes)))
    }
}
