use foldhash::HashMap;
use parking_lot::Mutex;
use std::hash::Hash;
use std::sync::Arc;

/// Values with their sizes.
type Generation<K, V> = HashMap<K, (Arc<V>, usize)>;

struct Generations<K, V> {
    young: Generation<K, V>,
    young_bytes: usize,
    old: Generation<K, V>,
}

/// What is used moves to the young generation, and when that is full the old one is dropped. So what it holds never
/// depends on a map's order.
pub struct Cache<K, V> {
    generations: Mutex<Generations<K, V>>,
    generation_bytes: usize,
}

impl<K: Hash + Eq + Copy, V> Cache<K, V> {
    pub fn new(limit_bytes: usize) -> Self {
        let generations = Generations { young: HashMap::default(), young_bytes: 0, old: HashMap::default() };
        Cache { generations: Mutex::new(generations), generation_bytes: limit_bytes / 2 }
    }

    pub fn get(&self, key: K) -> Option<Arc<V>> {
        let mut generations = self.generations.lock();
        if let Some((value, _)) = generations.young.get(&key) {
            return Some(value.clone());
        }
        let (value, size_bytes) = generations.old.remove(&key)?;
        drop(generations);
        Some(self.put(key, value, size_bytes))
    }

    pub fn put(&self, key: K, value: Arc<V>, size_bytes: usize) -> Arc<V> {
        if size_bytes > self.generation_bytes {
            return value;
        }
        let mut generations = self.generations.lock();
        let evicted = (generations.young_bytes + size_bytes > self.generation_bytes).then(|| generations.age());
        generations.young_bytes += size_bytes;
        generations.young.insert(key, (value.clone(), size_bytes));
        // Freeing a generation takes milliseconds, for which other readers need not wait.
        drop(generations);
        drop(evicted);
        value
    }

    pub fn is_empty(&self) -> bool {
        let generations = self.generations.lock();
        generations.young.is_empty() && generations.old.is_empty()
    }

    pub fn clear(&self) {
        let mut generations = self.generations.lock();
        generations.age();
        generations.age();
    }
}

impl<K, V> Generations<K, V> {
    fn age(&mut self) -> Generation<K, V> {
        self.young_bytes = 0;
        std::mem::replace(&mut self.old, std::mem::take(&mut self.young))
    }
}
