//! Maps and sets whose clones share their contents.
//!
//! A state has about thirty of them, and in most lanes each is empty or has a few items. So an empty one takes no
//! memory, a small one is one sorted list, and only a large one is kept so that a change copies little of it.

use super::layers::Layers;
use either::Either::{Left, Right};
use smallvec::SmallVec;
use std::borrow::Borrow;
use std::hash::Hash;
use std::ops::RangeBounds;
use std::sync::Arc;

/// Up to this many items, copying them all costs about as much as copying a path of a tree.
const FEW_MAX: usize = 12;

type Sorted<K, V> = rpds::RedBlackTreeMapSync<K, V>;

/// It only grows, and listing its items costs as much as sorting them.
pub(crate) type Map<K, V> = SharedMap<K, V, Layers<K, V>>;
pub(crate) type SortedMap<K, V> = SharedMap<K, V, Sorted<K, V>>;
pub(crate) type Set<K> = SharedSet<K, Layers<K, ()>>;
pub(crate) type SortedSet<K> = SharedSet<K, Sorted<K, ()>>;

pub(crate) trait Key: Ord + Hash {}

impl<K: Ord + Hash + ?Sized> Key for K {}

/// How a large map is kept.
pub(crate) trait Large<K: 'static, V: 'static>: Clone + Default {
    fn get<Q: Key + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>;
    fn get_mut(&mut self, key: &K) -> Option<&mut V>;
    fn insert(&mut self, key: K, value: V);
    fn size(&self) -> usize;
    fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)>;
}

impl<K: Key + Clone + 'static, V: Clone + 'static> Large<K, V> for Sorted<K, V> {
    fn get<Q: Key + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.get(key)
    }

    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.get_mut(key)
    }

    fn insert(&mut self, key: K, value: V) {
        self.insert_mut(key, value);
    }

    fn size(&self) -> usize {
        self.size()
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        self.iter()
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) enum SharedMap<K, V, T> {
    #[default]
    Empty,
    /// Ascending by key.
    Few(Arc<SmallVec<[(K, V); 2]>>),
    Many(Arc<T>),
}

fn search<K: Borrow<Q>, V, Q: Key + ?Sized>(few: &[(K, V)], key: &Q) -> Result<usize, usize> {
    few.binary_search_by(|(known, _)| known.borrow().cmp(key))
}

impl<K: Key + Clone + 'static, V: Clone + 'static, T: Large<K, V>> SharedMap<K, V, T> {
    pub fn size(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Few(few) => few.len(),
            Self::Many(many) => many.size(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.size() == 0
    }

    pub fn get<Q: Key + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Empty => None,
            Self::Few(few) => search(few, key).ok().map(|place| &few[place].1),
            Self::Many(many) => many.get(key),
        }
    }

    pub fn contains_key<Q: Key + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self {
            Self::Empty => None,
            Self::Few(few) => search(few, key).ok().map(|place| &mut Arc::make_mut(few)[place].1),
            Self::Many(many) => Arc::make_mut(many).get_mut(key),
        }
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self {
            Self::Empty => *self = Self::Few(Arc::new(SmallVec::from_iter([(key, value)]))),
            Self::Few(few) => match (search(few, &key), Arc::make_mut(few)) {
                (Ok(place), few) => few[place].1 = value,
                (Err(place), few) if few.len() < FEW_MAX => few.insert(place, (key, value)),
                (Err(_), few) => {
                    let mut many = T::default();
                    few.drain(..).chain([(key, value)]).for_each(|(key, value)| many.insert(key, value));
                    *self = Self::Many(Arc::new(many));
                }
            },
            Self::Many(many) => Arc::make_mut(many).insert(key, value),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        let few: &[(K, V)] = match self {
            Self::Empty => &[],
            Self::Few(few) => few,
            Self::Many(many) => return Right(many.iter()),
        };
        Left(few.iter().map(|(key, value)| (key, value)))
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

impl<K: Key + Clone + 'static, V: Clone + 'static> SortedMap<K, V> {
    /// Says whether the key was there.
    pub fn remove(&mut self, key: &K) -> bool {
        let was_there = match self {
            Self::Empty => false,
            Self::Few(few) => search(few, key).map(|place| Arc::make_mut(few).remove(place)).is_ok(),
            Self::Many(many) => Arc::make_mut(many).remove_mut(key),
        };
        if self.is_empty() {
            *self = Self::Empty;
        }
        was_there
    }
}

impl<K: Key + Clone + 'static, V: Clone + 'static, T: Large<K, V>> std::ops::Index<&K> for SharedMap<K, V, T> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

#[derive(Debug, Clone)]
pub(crate) struct SharedSet<K, T>(SharedMap<K, (), T>);

impl<K, T> Default for SharedSet<K, T> {
    fn default() -> Self {
        SharedSet(SharedMap::Empty)
    }
}

impl<K: Key + Clone + 'static, T: Large<K, ()>> SharedSet<K, T> {
    pub fn size(&self) -> usize {
        self.0.size()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains<Q: Key + ?Sized>(&self, item: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.0.contains_key(item)
    }

    pub fn insert(&mut self, item: K) {
        self.0.insert(item, ());
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &K> {
        self.0.keys()
    }
}

impl<K: Key + Clone + 'static> SortedSet<K> {
    /// Says whether the item was there.
    pub fn remove(&mut self, item: &K) -> bool {
        self.0.remove(item)
    }

    pub fn first(&self) -> Option<&K> {
        self.iter().next()
    }

    pub fn range<Q: Key + ?Sized, R: RangeBounds<Q>>(&self, range: R) -> impl Iterator<Item = &K>
    where
        K: Borrow<Q>,
    {
        match &self.0 {
            SharedMap::Many(many) => Right(many.range(range).map(|(item, ())| item)),
            _ => Left(self.iter().filter(move |item| range.contains((*item).borrow()))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeMap, BTreeSet};

    #[test]
    fn they_agree_with_plain_maps_at_every_size_and_a_clone_never_changes() {
        for (seed, keys) in (0..30).zip([3, 20, 100].into_iter().cycle()) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut grown, mut sorted) = (Map::Empty, SortedSet::default());
            let (mut plain_grown, mut plain_sorted, mut clones) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
            for step in 0..400_u32 {
                let key = rng.u8(..keys);
                if rng.u32(..400) < step {
                    assert_eq!(sorted.remove(&key), plain_sorted.remove(&key));
                } else {
                    sorted.insert(key);
                    plain_sorted.insert(key);
                }
                match rng.bool().then(|| grown.get_mut(&key)).flatten() {
                    Some(value) => assert_eq!(Some(std::mem::replace(value, step)), plain_grown.get(&key).copied()),
                    None => grown.insert(key, step),
                }
                plain_grown.insert(key, step);
                clones.retain(|_| rng.u8(..4 + seed as u8) > 0);
                clones.push((grown.clone(), sorted.clone(), plain_grown.clone(), plain_sorted.clone()));
                let (grown, sorted, plain_grown, plain_sorted) = &clones[rng.usize(..clones.len())];
                assert!(grown.iter().eq(plain_grown) && grown.size() == plain_grown.len());
                assert!((0..keys).all(|key| grown.get(&key) == plain_grown.get(&key)));
                assert!(sorted.iter().eq(plain_sorted) && sorted.range(2..=9).eq(plain_sorted.range(2..=9)));
                clones.truncate(clones.len() - usize::from(rng.bool()));
            }
        }
    }
}
