//! A map from writers, whose copies share their contents.
//!
//! Nearly every look-up and change is about one of a few dozen plants. In a tree with thousands of tablets, each would miss
//! the processor's caches at a dozen levels. So the *busy* writers are kept apart, in one short list.

use rpds::RedBlackTreeMapSync;
use std::sync::Arc;
use twinlaw_history::WriterId;

/// A commit copies the whole list.
const BUSY_MAX: usize = 256;

/// No writer is in both.
#[derive(Clone)]
pub(crate) struct ByWriter<V> {
    /// By ascending writer.
    busy: Arc<Vec<(WriterId, Arc<V>)>>,
    others: RedBlackTreeMapSync<WriterId, V>,
}

impl<V> Default for ByWriter<V> {
    fn default() -> Self {
        ByWriter { busy: Arc::default(), others: RedBlackTreeMapSync::default() }
    }
}

impl<V> FromIterator<(WriterId, V)> for ByWriter<V> {
    fn from_iter<I: IntoIterator<Item = (WriterId, V)>>(items: I) -> Self {
        ByWriter { busy: Arc::default(), others: items.into_iter().collect() }
    }
}

impl<V: Clone> ByWriter<V> {
    fn place(&self, writer: &WriterId) -> Result<usize, usize> {
        self.busy.binary_search_by(|(known, _)| known.cmp(writer))
    }

    pub fn get(&self, writer: &WriterId) -> Option<&V> {
        self.place(writer).map_or_else(|_| self.others.get(writer), |place| Some(&self.busy[place].1))
    }

    pub fn insert(&mut self, writer: WriterId, value: V) {
        match self.place(&writer) {
            Ok(place) => Arc::make_mut(&mut self.busy)[place].1 = Arc::new(value),
            Err(_) => self.others.insert_mut(writer, value),
        }
    }

    /// It only saves time.
    pub fn mark_busy(&mut self, writer: WriterId) {
        if let (Err(place), true) = (self.place(&writer), self.busy.len() < BUSY_MAX)
            && let Some(value) = self.others.get(&writer).cloned()
        {
            self.others.remove_mut(&writer);
            Arc::make_mut(&mut self.busy).insert(place, (writer, Arc::new(value)));
        }
    }

    pub fn size(&self) -> usize {
        self.busy.len() + self.others.size()
    }

    /// By ascending writer, as are the two below.
    pub fn iter(&self) -> impl Iterator<Item = (&WriterId, &V)> {
        let mut busy = self.busy.iter().map(|(writer, value)| (writer, &**value)).peekable();
        let mut others = self.others.iter().peekable();
        std::iter::from_fn(move || {
            busy.next_if(|next| others.peek().is_none_or(|other| next.0 < other.0)).or_else(|| others.next())
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = &WriterId> {
        self.iter().map(|(writer, _)| writer)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn it_agrees_with_a_plain_map_whichever_writers_are_busy_and_a_copy_never_changes() {
        let (mut rng, mut map, mut plain) = (fastrand::Rng::with_seed(1), ByWriter::default(), BTreeMap::new());
        let mut writer = || WriterId(twinlaw_history::Domain::Key.hash(&rng.u16(..400).to_le_bytes()));
        for step in 0..2_000 {
            let (copy, plain_copy, changed, sought) = (map.clone(), plain.clone(), writer(), writer());
            map.insert(changed, step);
            plain.insert(changed, step);
            map.mark_busy(writer());
            assert!(map.iter().eq(&plain) && copy.iter().eq(&plain_copy));
            assert_eq!((map.get(&sought), map.size()), (plain.get(&sought), plain.len()));
        }
        assert_eq!(map.busy.len(), BUSY_MAX);
    }
}
