//! What other plants have listed as stuck, and on which links.
//!
//! Every suffix here has a holder, and `counts` always agrees with `suffixes`. So a question about one link walks no list, though
//! a starting plant asks it of each link at each turn.

use super::Listed;
use crate::LinkId;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Hash, WriterId};

#[derive(Default)]
pub(super) struct Wanted {
    suffixes: BTreeMap<Hash, (Listed, BTreeSet<LinkId>)>,
    /// How many suffixes each link holds of each writer. Loose lanes have no writer. No count is 0.
    counts: BTreeMap<(LinkId, Option<WriterId>), usize>,
}

impl Wanted {
    pub fn len(&self) -> usize {
        self.suffixes.len()
    }

    pub fn has(&self, name: &Hash) -> bool {
        self.suffixes.contains_key(name)
    }

    /// In the order of their names.
    pub fn all(&self) -> impl Iterator<Item = &(Listed, BTreeSet<LinkId>)> {
        self.suffixes.values()
    }

    pub fn has_any_on(&self, link: LinkId) -> bool {
        self.counts.range((link, None)..).next().is_some_and(|((on, _), _)| *on == link)
    }

    pub fn has_any_by(&self, writer: WriterId, link: LinkId) -> bool {
        self.counts.contains_key(&(link, Some(writer)))
    }

    pub fn add(&mut self, listed: Listed, link: LinkId) {
        let (listed, holders) = self.suffixes.entry(listed.name).or_insert((listed, BTreeSet::new()));
        if holders.insert(link) {
            *self.counts.entry((link, listed.writer())).or_default() += 1;
        }
    }

    pub fn remove(&mut self, name: &Hash) {
        if let Some((listed, holders)) = self.suffixes.remove(name) {
            holders.into_iter().for_each(|link| self.count_down(link, &listed));
        }
    }

    /// Gives the suffix if this link held it.
    pub fn remove_holder(&mut self, name: &Hash, link: LinkId) -> Option<Listed> {
        let (listed, holders) = self.suffixes.get_mut(name)?;
        let listed = holders.remove(&link).then_some(*listed)?;
        if holders.is_empty() {
            self.suffixes.remove(name);
        }
        self.count_down(link, &listed);
        Some(listed)
    }

    pub fn keep_links(&mut self, is_up: impl Fn(&LinkId) -> bool) {
        self.counts.retain(|(link, _), _| is_up(link));
        self.suffixes.retain(|_, (_, holders)| {
            holders.retain(&is_up);
            !holders.is_empty()
        });
    }

    fn count_down(&mut self, link: LinkId, listed: &Listed) {
        let Entry::Occupied(mut count) = self.counts.entry((link, listed.writer())) else {
            unreachable!("each holder is counted")
        };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{SealId, SealNumber, Tip};

    #[test]
    fn the_counts_answer_as_a_walk_of_the_suffixes_would() {
        let (mut rng, mut wanted) = (fastrand::Rng::with_seed(1), Wanted::default());
        let writer = |number: u8| WriterId([number; 32]);
        for _ in 0..2_000 {
            let (number, link) = (rng.u8(..6), LinkId(rng.u64(..3)));
            let tip = Tip { number: SealNumber(1), id: SealId([number; 32]) };
            let end = (number > 0).then(|| (writer(number % 2), tip));
            let listed = Listed { name: Hash([number; 32]), end, size_bytes: 1 };
            match rng.u8(..8) {
                0 => wanted.keep_links(|it| *it != link),
                1 => wanted.remove(&listed.name),
                2..5 => _ = wanted.remove_holder(&listed.name, link),
                _ => wanted.add(listed, link),
            }
            for link in (0..3).map(LinkId) {
                let held = Vec::from_iter(wanted.all().filter(|it| it.1.contains(&link)).map(|it| it.0.writer()));
                assert_eq!(wanted.has_any_on(link), !held.is_empty());
                for writer in [0, 1].map(writer) {
                    assert_eq!(wanted.has_any_by(writer, link), held.contains(&Some(writer)));
                }
            }
            assert!(wanted.all().all(|(_, holders)| !holders.is_empty()));
        }
    }
}
