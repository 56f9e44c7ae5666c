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

/// A tablet, and which start of it.
pub(super) type Start = (WriterId, u64);

#[derive(Default)]
struct Stated {
    lanes: BTreeMap<String, Vec<Position>>,
    weight: usize,
    /// Until then a connected tablet is not asked, since the packs are most likely on their way.
    due_ms: u64,
    failed_on: Option<LinkId>,
    /// The last other start that was asked.
    asked_of: Option<u64>,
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

    /// The lanes could not be had over this link. It is tried again at `due_ms`, and any other at once.
    pub fn put_back(&mut self, tablet: Start, link: LinkId, mut lanes: Lanes, due_ms: u64) {
        if !lanes.is_empty() {
            lanes.extend(self.remove(tablet));
            self.add(tablet, link, lanes, due_ms);
            self.tablets.entry(tablet).and_modify(|stated| stated.failed_on = Some(link));
        }
    }

    /// What to ask this tablet for now. On a link for one exchange there is no later.
    pub fn take(&mut self, tablet: Start, link: LinkId, is_once: bool, now_ms: u64) -> Lanes {
        let is_due = |it: &Stated| now_ms >= it.due_ms || it.failed_on.map_or(is_once, |failed| failed != link);
        let mut lanes = if self.tablets.get(&tablet).is_some_and(is_due) { self.remove(tablet) } else { Vec::new() };
        for (other, stated) in self.tablets.range_mut((tablet.0, 0)..=(tablet.0, u64::MAX)) {
            if *other != tablet && stated.asked_of.replace(tablet.1) != Some(tablet.1) {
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

    #[test]
    fn lanes_are_asked_for_until_one_link_has_brought_them() {
        let (mut ahead, tablet, lanes) = (Ahead::default(), (WriterId([1; 32]), 7), vec![("A".to_owned(), Vec::new())]);
        ahead.add(tablet, LinkId(1), lanes.clone(), 100);
        assert_eq!(ahead.take(tablet, LinkId(1), false, 99), [], "a connected tablet's packs get a moment");
        assert_eq!(Vec::from_iter(ahead.due_links(100)), [LinkId(1)]);
        assert_eq!(ahead.take(tablet, LinkId(1), true, 0), lanes);
        ahead.put_back(tablet, LinkId(1), lanes.clone(), 500);
        assert_eq!(ahead.take(tablet, LinkId(1), true, 200), [], "the sync that failed must end");
        let clone = (tablet.0, 8);
        assert_eq!([(); 2].map(|()| ahead.take(clone, LinkId(3), true, 200)), [lanes.clone(), Vec::new()]);
        assert_eq!(ahead.take(tablet, LinkId(2), true, 200), lanes);
        assert_eq!((ahead.take(tablet, LinkId(2), true, 900), ahead.weight), (Vec::new(), 0));
    }
}
