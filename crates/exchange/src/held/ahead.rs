//! The heads that tablets have stated and this plant lacked, until it has asked for those lanes.
//!
//! They are kept by tablet and not by link, because a tablet states a lane only once, and its link may break. Another
//! start of the tablet is asked for them too, but that does not settle them, since it may be a clone.

use super::survey::Lanes;
use crate::LinkId;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Position, WriterId};

/// Past this many heads in all, counting each lane's name too, the tablet that has waited longest is forgotten.
const WEIGHT_MAX: usize = 2_000_000;
/// No more other starts than this are asked for what one stated.
const OTHER_STARTS_MAX: usize = 64;

/// A tablet, and which start of it.
pub(super) type Start = (WriterId, u64);

#[derive(Default)]
struct Stated {
    lanes: BTreeMap<String, Vec<Position>>,
    weight: usize,
    /// Until then a connected tablet is not asked, since the packs are most likely on their way.
    due_ms: u64,
    /// The other starts that have been asked.
    asked_of: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct Ahead {
    tablets: BTreeMap<Start, Stated>,
    weight: usize,
    alarms: BTreeSet<(u64, LinkId)>,
}

fn weight(part: &str, heads: &[Position]) -> usize {
    2 + part.len() / 32 + heads.len()
}

impl Ahead {
    pub fn add(&mut self, tablet: Start, link: LinkId, lanes: Lanes, due_ms: u64) {
        let stated = self.tablets.entry(tablet).or_insert_with(|| Stated { due_ms, ..Stated::default() });
        self.weight -= stated.weight;
        for (part, heads) in lanes {
            if stated.weight >= WEIGHT_MAX {
                break;
            }
            stated.weight += weight(&part, &heads);
            // Later heads descend from the earlier ones.
            stated.weight -= stated.lanes.get(&part).map_or(0, |earlier| weight(&part, earlier));
            stated.lanes.insert(part, heads);
        }
        self.weight += stated.weight;
        self.alarms.insert((stated.due_ms, link));
        while self.weight > WEIGHT_MAX && self.tablets.len() > 1 {
            let others = self.tablets.iter().filter(|(other, _)| **other != tablet);
            others.min_by_key(|(_, it)| it.due_ms).map(|(oldest, _)| *oldest).map(|oldest| self.remove(oldest));
        }
    }

    /// The lanes could not be had over this link. It is tried again at `due_ms`.
    pub fn put_back(&mut self, tablet: Start, link: LinkId, lanes: Lanes, due_ms: u64) {
        if !lanes.is_empty() {
            // Rounds can fail in any order, so neither these heads nor those that are here need be the later ones.
            let mut all = BTreeMap::<_, BTreeSet<_>>::new();
            for (part, heads) in lanes.into_iter().chain(self.remove(tablet)) {
                all.entry(part).or_default().extend(heads);
            }
            let lanes = all.into_iter().map(|(part, heads)| (part, Vec::from_iter(heads)));
            self.add(tablet, link, lanes.collect(), due_ms);
        }
    }

    /// What to ask this tablet for now. A link that `cannot_wait` also gets what is not due yet.
    pub fn take(&mut self, tablet: Start, cannot_wait: bool, now_ms: u64) -> Lanes {
        let is_due = |it: &Stated| cannot_wait || now_ms >= it.due_ms;
        let mut lanes = if self.tablets.get(&tablet).is_some_and(is_due) { self.remove(tablet) } else { Vec::new() };
        for (other, stated) in self.tablets.range_mut((tablet.0, 0)..=(tablet.0, u64::MAX)) {
            let may_ask = *other != tablet && is_due(stated) && stated.asked_of.len() < OTHER_STARTS_MAX;
            if may_ask && stated.asked_of.insert(tablet.1) {
                lanes.extend(stated.lanes.clone());
            }
        }
        lanes
    }

    fn remove(&mut self, tablet: Start) -> Lanes {
        let stated = self.tablets.remove(&tablet).unwrap_or_default();
        self.weight -= stated.weight;
        stated.lanes.into_iter().collect()
    }

    /// The links whose wait has just ended.
    pub fn due_links(&mut self, now_ms: u64) -> impl Iterator<Item = LinkId> {
        self.alarms.extract_if(..=(now_ms, LinkId(u64::MAX)), |_| true).map(|(_, link)| link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{EntryId, Height};

    #[test]
    fn lanes_are_asked_for_until_one_link_has_brought_them() {
        let (mut ahead, tablet, lanes) = (Ahead::default(), (WriterId([1; 32]), 7), vec![("A".to_owned(), Vec::new())]);
        ahead.add(tablet, LinkId(1), lanes.clone(), 100);
        assert_eq!(ahead.take(tablet, false, 99), [], "a connected tablet's packs get a moment");
        assert_eq!(Vec::from_iter(ahead.due_links(100)), [LinkId(1)]);
        assert_eq!(ahead.take(tablet, true, 0), lanes);
        ahead.put_back(tablet, LinkId(1), lanes.clone(), 500);
        assert_eq!(ahead.take(tablet, false, 499), []);
        assert_eq!(ahead.take(tablet, false, 500), lanes);
        assert_eq!((ahead.take(tablet, true, 900), ahead.weight), (Vec::new(), 0));
    }

    #[test]
    fn heads_that_are_put_back_in_any_order_are_all_kept() {
        let head = |height| Position { height: Height(height), id: EntryId([0; 32]) };
        for heights in [[1, 2], [2, 1]] {
            let (mut ahead, tablet) = (Ahead::default(), (WriterId([1; 32]), 7));
            for height in heights {
                ahead.put_back(tablet, LinkId(height), vec![("A".to_owned(), vec![head(height)])], 0);
            }
            assert_eq!(ahead.take(tablet, true, 0), [("A".to_owned(), vec![head(1), head(2)])]);
        }
    }

    #[test]
    fn clones_that_take_turns_are_each_asked_once_for_what_an_earlier_start_stated() {
        let (mut ahead, tablet) = (Ahead::default(), WriterId([1; 32]));
        ahead.add((tablet, 7), LinkId(1), vec![("A".to_owned(), Vec::new())], 0);
        assert_eq!([8, 9, 8, 9, 7].map(|start| ahead.take((tablet, start), true, 0).len()), [1, 1, 0, 0, 1]);
    }
}
