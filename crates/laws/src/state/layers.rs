//! A large map that only grows, and whose clones share nearly all of it.
//!
//! It is one flat hash table while nothing shares it. A change to a shared one goes to a new layer on top, which is
//! merged down once the layer below is no longer shared, or not much larger. A hash trie would copy a node of up to 64
//! children at each level, and miss the processor's cache for each child's reference count.

use super::collections::{Key, Large};
use foldhash::fast::FixedState;
use smallvec::SmallVec;
use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// A shared layer is copied once the one above has this fraction of its items, so layers stay few.
const MERGED_AT_DIVISOR: usize = 4;

#[derive(Debug, Clone)]
pub(crate) struct Layers<K, V> {
    /// The oldest first. A key's value is the one in the newest layer that has it.
    layers: SmallVec<[Arc<HashMap<K, V, FixedState>>; 3]>,
    size: usize,
}

impl<K, V> Default for Layers<K, V> {
    fn default() -> Self {
        Layers { layers: SmallVec::new(), size: 0 }
    }
}

impl<K: Key + Clone, V: Clone> Layers<K, V> {
    /// The newest layer, which is then not shared.
    fn top(&mut self) -> &mut HashMap<K, V, FixedState> {
        while let [.., lower, upper] = &self.layers[..]
            && (Arc::strong_count(lower) == 1 || lower.len() <= MERGED_AT_DIVISOR * upper.len())
        {
            let upper = Arc::unwrap_or_clone(self.layers.pop().expect("there are two"));
            Arc::make_mut(self.layers.last_mut().expect("there were two")).extend(upper);
        }
        if self.layers.last().is_none_or(|top| Arc::strong_count(top) > 1) {
            self.layers.push(Arc::default());
        }
        Arc::make_mut(self.layers.last_mut().expect("there is one"))
    }
}

impl<K: Key + Clone + 'static, V: Clone + 'static> Large<K, V> for Layers<K, V> {
    fn get<Q: Key + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.layers.iter().rev().find_map(|layer| layer.get(key))
    }

    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get(key)?;
        self.top();
        let (top, lower) = self.layers.split_last_mut()?;
        let copy = || lower.iter().rev().find_map(|layer| layer.get(key)).expect("some layer has it").clone();
        Some(Arc::make_mut(top).entry(key.clone()).or_insert_with(copy))
    }

    fn insert(&mut self, key: K, value: V) {
        self.size += usize::from(self.get(&key).is_none());
        self.top().insert(key, value);
    }

    fn size(&self) -> usize {
        self.size
    }

    /// It sorts them first, since the layers depend on what clones there have been, and no answer may.
    fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        let mut items = BTreeMap::new();
        self.layers.iter().for_each(|layer| items.extend(layer.iter()));
        items.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layers_stay_few_while_clones_are_kept_and_become_one_when_they_go() {
        let (mut map, mut clones) = (Layers::default(), Vec::new());
        for key in 0..2_000 {
            clones.push(map.clone());
            map.insert(key, key);
            assert!(map.layers.len() <= 7);
        }
        clones.clear();
        *map.get_mut(&0).unwrap() = 1;
        assert_eq!((map.layers.len(), map.size(), map.get(&0)), (1, 2_000, Some(&1)));
    }
}
