//! The heads that tablets have stated and this plant lacked, until it has asked for those lanes.
//!
//! They are kept by tablet and not by link, because a tablet states a lane only once, and its link may break. Another
//! start of the tablet is asked for them too, but that does not settle them, since it may be a clone. No head is dropped
//! unless its tablet is made to state all its lanes again.

use super::survey::Lanes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::{Position, WriterId};

/// Past this many heads in all, counting each lane's name too, tablets that have no link are forgotten.
const WEIGHT_MAX: usize = 2_000_000;
/// Past this many, so are those that have one. It is more than the longest statement of a work list weighs.
const LINKED_WEIGHT_MAX: usize = 14_000_000;
/// So many other starts are remembered to have been asked for what one stated.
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
    asked_of: VecDeque<u64>,
}

#[derive(Default)]
pub(super) struct Ahead {
    tablets: BTreeMap<Start, Stated>,
    weight: usize,
    alarms: BTreeSet<(u64, WriterId)>,
}

fn weight(part: &str, heads: &[Position]) -> usize {
    2 + part.len() / 32 + heads.len()
}

impl Ahead {
    pub fn add(&mut self, tablet: Start, lanes: Lanes, due_ms: u64) {
        let stated = self.tablets.entry(tablet).or_insert_with(|| Stated { due_ms, ..Stated::default() });
        self.weight -= stated.weight;
        for (part, mut heads) in lanes {
            // Statements and failed rounds come in any order, so neither these heads nor those here need be the later.
            if let Some(earlier) = stated.lanes.remove(&part) {
                stated.weight -= weight(&part, &earlier);
                heads.extend(earlier);
                heads.sort_unstable();
                heads.dedup();
            }
            stated.weight += weight(&part, &heads);
            stated.lanes.insert(part, heads);
        }
        self.weight += stated.weight;
        self.alarms.insert((stated.due_ms, tablet.0));
    }

    /// The lanes could not be had just now. The tablet is asked again at `due_ms`, on any link.
    pub fn put_back(&mut self, tablet: Start, mut lanes: Lanes, due_ms: u64) {
        if !lanes.is_empty() {
            lanes.extend(self.remove(tablet));
            self.add(tablet, lanes, due_ms);
        }
    }

    /// Forgets the heaviest until all are within the limits, and returns the tablets that must state their lanes again.
    pub fn trim(&mut self, linked: impl FnOnce() -> BTreeSet<WriterId>) -> BTreeSet<WriterId> {
        let mut forgotten = BTreeSet::new();
        if self.weight <= WEIGHT_MAX {
            return forgotten;
        }
        let linked = linked();
        let mut all =
            Vec::from_iter(self.tablets.iter().map(|(it, stated)| (!linked.contains(&it.0), stated.weight, *it)));
        all.sort_unstable();
        for (is_away, _, tablet) in all.into_iter().rev() {
            if self.weight > if is_away { WEIGHT_MAX } else { LINKED_WEIGHT_MAX } {
                self.remove(tablet);
                forgotten.insert(tablet.0);
            }
        }
        forgotten
    }

    /// What to ask this tablet for now. A link that `cannot_wait` also gets what is not due yet.
    pub fn take(&mut self, tablet: Start, cannot_wait: bool, now_ms: u64) -> Lanes {
        let is_due = |it: &Stated| cannot_wait || now_ms >= it.due_ms;
        let mut lanes = if self.tablets.get(&tablet).is_some_and(is_due) { self.remove(tablet) } else { Vec::new() };
        for (other, stated) in self.tablets.range_mut((tablet.0, 0)..=(tablet.0, u64::MAX)) {
            if *other != tablet && is_due(stated) && !stated.asked_of.contains(&tablet.1) {
                stated.asked_of.push_front(tablet.1);
                stated.asked_of.truncate(OTHER_STARTS_MAX);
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

    /// The tablets whose wait has just ended.
    pub fn due_tablets(&mut self, now_ms: u64) -> BTreeSet<WriterId> {
        self.alarms.extract_if(..=(now_ms, WriterId([0xff; 32])), |_| true).map(|(_, tablet)| tablet).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{EntryId, Height};

    #[test]
    fn lanes_are_asked_for_until_one_link_has_brought_them() {
        let (mut ahead, tablet, lanes) = (Ahead::default(), (WriterId([1; 32]), 7), vec![("A".to_owned(), Vec::new())]);
        ahead.add(tablet, lanes.clone(), 100);
        assert_eq!(ahead.take(tablet, false, 99), [], "a connected tablet's packs get a moment");
        assert_eq!(ahead.due_tablets(100), [tablet.0].into());
        assert_eq!(ahead.take(tablet, true, 0), lanes);
        ahead.put_back(tablet, lanes.clone(), 500);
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
                ahead.put_back(tablet, vec![("A".to_owned(), vec![head(height)])], 0);
            }
            assert_eq!(ahead.take(tablet, true, 0), [("A".to_owned(), vec![head(1), head(2)])]);
        }
    }

    #[test]
    fn a_stale_statement_does_not_replace_later_heads() {
        let lane = |heights: &[u64]| {
            let head = |height: &u64| Position { height: Height(*height), id: EntryId([0; 32]) };
            vec![("A".to_owned(), Vec::from_iter(heights.iter().map(head)))]
        };
        let (mut ahead, tablet) = (Ahead::default(), (WriterId([1; 32]), 7));
        ahead.put_back(tablet, lane(&[1, 2]), 0);
        ahead.add(tablet, lane(&[1]), 0);
        assert_eq!((ahead.take(tablet, true, 0), ahead.weight), (lane(&[1, 2]), 0));
    }

    #[test]
    fn past_the_limit_no_lane_goes_unless_its_tablet_is_away_and_is_named() {
        let (mut ahead, [away, linked]) = (Ahead::default(), [1, 2].map(|id| WriterId([id; 32])));
        let lanes = |count| Vec::from_iter((0..count).map(|lane| (format!("{lane:01000}"), Vec::new())));
        ahead.add((away, 7), lanes(1), 0);
        assert_eq!(ahead.trim(BTreeSet::new), BTreeSet::new());
        ahead.add((linked, 7), lanes(WEIGHT_MAX / 32), 0);
        assert_eq!(ahead.trim(|| [linked].into()), [away].into());
        assert_eq!(ahead.take((linked, 7), true, 0).len(), WEIGHT_MAX / 32);
    }

    #[test]
    fn clones_that_take_turns_are_each_asked_once_for_what_an_earlier_start_stated() {
        let (mut ahead, tablet) = (Ahead::default(), WriterId([1; 32]));
        ahead.add((tablet, 7), vec![("A".to_owned(), Vec::new())], 0);
        assert_eq!([8, 9, 8, 9, 7].map(|start| ahead.take((tablet, start), true, 0).len()), [1, 1, 0, 0, 1]);
    }
}
