//! What look-ups in one era's tables have found. Each would otherwise ask every directory again, and those grow in number.
//!
//! A read that [pins](crate::pinning) its blocks pins the results that it uses too, and so need not ask for the blocks behind them.

use crate::{Cache, Result, cold};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use xxhash_rust::xxh3::xxh3_64;

/// What the cache spends on an entry.
const ENTRY_BYTES: usize = 128;

pub(crate) struct Memo<T> {
    cache: Cache<u64, Found<T>>,
    pinned: Mutex<HashMap<u64, Weak<Found<T>>>>,
}

pub(crate) struct Found<T> {
    key: Box<[u8]>,
    pub value: T,
}

impl<T: Send + Sync + 'static> Memo<T> {
    pub fn new(limit_bytes: usize) -> Self {
        Memo { cache: Cache::new(limit_bytes), pinned: Mutex::default() }
    }

    pub fn get(&self, key: &[u8]) -> Option<Arc<Found<T>>> {
        let hash = xxh3_64(key);
        self.cache.get(hash).or_else(|| self.pinned.lock().get(&hash)?.upgrade()).filter(|found| *found.key == *key)
    }

    /// `find` gives the value with its size in bytes. It is called in any case if the caller `must_read` the blocks.
    pub fn get_or(
        &self,
        key: &[u8],
        must_read: bool,
        find: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<Found<T>>> {
        let found = match self.get(key) {
            Some(known) if !must_read => known,
            known => {
                let (value, size_bytes) = find()?;
                let (found, size_bytes) = (Found { key: key.into(), value }, ENTRY_BYTES + key.len() + size_bytes);
                known.unwrap_or_else(|| self.cache.put(xxh3_64(key), found.into(), size_bytes))
            }
        };
        cold::pin(|pins| {
            let mut pinned = self.pinned.lock();
            forget_the_dead(&mut pinned);
            // Another caller's pin must go on being found.
            let earlier = pinned.get(&xxh3_64(key)).and_then(Weak::upgrade).filter(|it| *it.key == *key);
            let found = earlier.unwrap_or_else(|| found.clone());
            pinned.insert(xxh3_64(key), Arc::downgrade(&found));
            pins.push_result(found);
        });
        Ok(found)
    }
}

/// Call it before each insertion. It looks through the map only when that is full.
pub(crate) fn forget_the_dead<K: std::hash::Hash + Eq, V>(map: &mut HashMap<K, Weak<V>>) {
    if map.len() == map.capacity() {
        map.retain(|_, value| value.strong_count() > 0);
        map.reserve(map.len());
    }
}
