//! The work lists that a node remembers, and which of their lanes have moved.

use super::message::{Change, Stated, Token};
use crate::held::Lanes;
use crate::{Commit, LaneRequest, LinkId, WorkList};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use twinlaw_history::{Position, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_store::LogPosition;

/// Lanes on all remembered lists together, where a long name counts as several. Past that, the longest unused list is
/// forgotten.
const WATCHED_LANES_MAX: usize = 2_000_000;
/// Lists of one tablet and its clones.
const PER_TABLET_MAX: usize = 8;

/// A tablet, and which start of it.
pub(super) type Owner = (WriterId, u64);

fn weight(part: &str) -> usize {
    1 + part.len() / 256
}

pub(super) struct Watch {
    /// Random, and new whenever the list or its owner changes.
    pub id: u64,
    /// The oldest position for which `moved` is complete.
    floor: LogPosition,
    /// Nothing that the node does depends on their order.
    parts: foldhash::HashSet<Arc<str>>,
    /// The lanes that moved since `floor`.
    moved: BTreeSet<Arc<str>>,
    /// Lanes that an answer has left out, so that no token stands for them.
    withheld: BTreeSet<Arc<str>>,
    /// Lanes in which this node lacked something when they were last stated, each with some of what it held.
    behind: BTreeMap<Arc<str>, Vec<Position>>,
    /// The link to tell, once, when a lane moves.
    pub listener: Option<LinkId>,
    pub used_ms: u64,
    /// No lane moved in this much of the log, from the last request on.
    pub quiet: std::ops::Range<u64>,
}

impl Watch {
    /// Whether all that has moved since a token is above the store's `floor`.
    pub fn has_news_in_log(&self, token: Token, floor: LogPosition) -> bool {
        token.position >= floor.0 || (self.quiet.start <= token.position && floor.0 <= self.quiet.end)
    }

    /// Those of these lanes in which a tablet's runs could show the asker part of a tick or shift. The tablet has all of
    /// each in the lanes of its `closed` list. The lane of recalls is no part, and any of it is better than none.
    pub fn exposed(&self, lanes: &[LaneRequest], closed: Option<&WorkList>) -> BTreeSet<String> {
        if lanes.is_empty() || self.parts().nth(1).is_none() || self.is_covered_by(closed) {
            return BTreeSet::new();
        }
        self.listed(lanes)
    }

    pub fn behind(&self) -> Lanes {
        self.behind.iter().map(|(part, shared)| (part.to_string(), shared.clone())).collect()
    }

    pub fn parts(&self) -> impl Iterator<Item = &Arc<str>> {
        self.parts.iter().filter(|part| ***part != *RECALLS)
    }

    pub fn has_part(&self, part: &str) -> bool {
        part != RECALLS && self.parts.contains(part)
    }

    pub fn is_covered_by(&self, closed: Option<&WorkList>) -> bool {
        closed.is_some_and(|closed| self.parts().all(|part| closed.follows(part)))
    }

    /// Those of these lanes that are parts on the list.
    pub fn listed(&self, lanes: &[LaneRequest]) -> BTreeSet<String> {
        let requested = lanes.iter().map(|lane| &lane.part);
        requested.filter(|part| self.has_part(part)).cloned().collect()
    }
}

/// Who follows one part. A list hears of the first move only, so a commit on a part that hundreds of offline tablets
/// follow costs no more than any other.
#[derive(Default)]
struct Watchers {
    /// The end of the last commit in the lane, since it has been watched.
    end: LogPosition,
    /// The first `told` are the slots that have nothing to learn from another commit.
    slots: Vec<u32>,
    told: usize,
}

impl Watchers {
    /// The next commit is to reach this slot.
    fn arm(&mut self, slot: usize) {
        if let Some(index) = self.slots[..self.told].iter().position(|told| *told as usize == slot) {
            self.told -= 1;
            self.slots.swap(index, self.told);
        }
    }
}

#[derive(Default)]
pub(super) struct Lists {
    slots: Vec<Option<Watch>>,
    owners: BTreeMap<Owner, usize>,
    watchers: HashMap<Arc<str>, Watchers, foldhash::fast::RandomState>,
    lanes: usize,
    /// Where the commit that is being marked starts.
    marking: LogPosition,
}

impl Lists {
    pub fn is_empty(&self) -> bool {
        self.lanes == 0
    }

    pub fn create(&mut self, owner: Owner, id: u64) -> usize {
        // The list may come over a link for one exchange, while a standing one is listening.
        let listener = self.forget(owner);
        let starts = self.starts_of(owner.0);
        if starts.len() >= PER_TABLET_MAX {
            self.forget_least_used(starts);
        }
        let slot = self.slots.iter().position(Option::is_none).unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(Watch {
            id,
            floor: LogPosition::default(),
            parts: Default::default(),
            moved: BTreeSet::new(),
            withheld: BTreeSet::new(),
            behind: BTreeMap::new(),
            listener,
            used_ms: 0,
            quiet: 0..0,
        });
        self.owners.insert(owner, slot);
        slot
    }

    /// The watch that a token is good for, and its owner: this start of the tablet, or an earlier one.
    pub fn honouring(&self, writer: WriterId, token: Token) -> Option<(Owner, usize)> {
        let honours = |watch: &Watch| watch.id == token.watch && watch.floor.0 <= token.position;
        let mut lives = self.owners.range((writer, 0)..=(writer, u64::MAX));
        lives.find(|(_, slot)| self.slots[**slot].as_ref().is_some_and(honours)).map(|(owner, slot)| (*owner, *slot))
    }

    /// Gives a watch to another start of its tablet. Returns the link of the earlier one, which may be a live clone.
    pub fn transfer(&mut self, from: Owner, to: Owner, id: u64) -> Option<LinkId> {
        self.forget(to);
        let slot = self.owners.remove(&from)?;
        self.owners.insert(to, slot);
        self.watch(slot).id = id;
        self.watch(slot).listener.take()
    }

    pub fn of(&self, owner: Owner) -> Option<&Watch> {
        self.slots[*self.owners.get(&owner)?].as_ref()
    }

    pub fn watch(&mut self, slot: usize) -> &mut Watch {
        self.slots[slot].as_mut().expect("an owner's slot is filled")
    }

    fn forget(&mut self, owner: Owner) -> Option<LinkId> {
        let slot = self.owners.remove(&owner)?;
        let watch = self.slots[slot].take()?;
        watch.parts.iter().for_each(|part| self.unlist(slot, part));
        watch.listener
    }

    pub fn forget_tablet(&mut self, tablet: WriterId) {
        self.starts_of(tablet).into_iter().for_each(|owner| _ = self.forget(owner));
    }

    fn starts_of(&self, tablet: WriterId) -> Vec<Owner> {
        self.owners.range((tablet, 0)..=(tablet, u64::MAX)).map(|(owner, _)| *owner).collect()
    }

    /// Prefers a list that no link listens to.
    fn forget_least_used(&mut self, among: Vec<Owner>) -> Option<LinkId> {
        let used =
            |owner: &Owner| self.slots[self.owners[owner]].as_ref().map(|it| (it.listener.is_some(), it.used_ms));
        self.forget(among.into_iter().min_by_key(used)?)
    }

    fn add(&mut self, slot: usize, part: &str) {
        let part = self.watchers.get_key_value(part).map_or_else(|| Arc::from(part), |(part, _)| part.clone());
        if self.watch(slot).parts.insert(part.clone()) {
            self.lanes += weight(&part);
            let new = || Watchers { slots: Vec::with_capacity(1), ..Watchers::default() };
            self.watchers.entry(part).or_insert_with(new).slots.push(slot as u32);
        }
    }

    fn drop_part(&mut self, slot: usize, part: &str) {
        self.watch(slot).moved.remove(part);
        self.watch(slot).withheld.remove(part);
        if self.watch(slot).parts.remove(part) {
            self.unlist(slot, part);
        }
    }

    fn unlist(&mut self, slot: usize, part: &str) {
        self.lanes -= weight(part);
        let watchers = self.watchers.get_mut(part).expect("a watched part has watchers");
        watchers.arm(slot);
        watchers.slots.retain(|watcher| *watcher as usize != slot);
        if watchers.slots.is_empty() {
            self.watchers.remove(part);
        }
    }

    /// Applies a statement to a watch, and returns what the tablet may lack. No token before `floor` will be shown again.
    pub fn requests(
        &mut self,
        slot: usize,
        floor: LogPosition,
        after: LogPosition,
        statement: Vec<Stated>,
    ) -> Vec<LaneRequest> {
        let watch = self.slots[slot].as_mut().expect("an owner's slot is filled");
        watch.floor = watch.floor.max(floor);
        watch.parts.reserve(statement.iter().filter(|it| it.change == Change::Added).count());
        let Watch { floor, moved, withheld, .. } = watch;
        let after_in = |part: &str| if withheld.contains(part) { LogPosition::default() } else { after };
        let mut requests = BTreeMap::new();
        moved.retain(|part| {
            let watchers = self.watchers.get_mut(part).expect("a watched part has watchers");
            watchers.arm(slot);
            requests.extend((watchers.end > after).then(|| (part.to_string(), (after_in(part), Vec::new()))));
            watchers.end > *floor
        });
        for Stated { part, change, held } in statement {
            self.watch(slot).behind.remove(part.as_str());
            match change {
                Change::Added | Change::Summed | Change::Once => {
                    if change != Change::Once {
                        self.add(slot, &part);
                    }
                    requests.insert(part, (LogPosition::default(), held));
                }
                Change::Moved => _ = requests.entry(part).and_modify(|(_, theirs)| *theirs = held),
                Change::Dropped => {
                    self.drop_part(slot, &part);
                    requests.remove(&part);
                }
            }
        }
        requests.into_iter().map(|(part, (after, theirs))| LaneRequest { part, after, theirs }).collect()
    }

    /// From now on, these lanes are served from their start whenever they move, which may have brought the proof.
    pub fn withhold(&mut self, owner: Owner, parts: &[String]) {
        let Some(watch) = self.owners.get(&owner).and_then(|slot| self.slots[*slot].as_mut()) else { return };
        watch.withheld.extend(parts.iter().filter_map(|part| watch.parts.get(part.as_str()).cloned()));
    }

    pub fn note_behind(&mut self, owner: Owner, lanes: Lanes) {
        let Some(watch) = self.owners.get(&owner).and_then(|slot| self.slots[*slot].as_mut()) else { return };
        let listed = |(part, shared): (String, _)| Some((watch.parts.get(part.as_str())?.clone(), shared));
        watch.behind.extend(lanes.into_iter().filter_map(listed));
    }

    /// Marks the lanes that a commit moved, and returns the links to tell. Those in `sources` have all of it.
    pub fn mark(&mut self, commit: &Commit, sources: &[LinkId]) -> Vec<LinkId> {
        let mut listeners = Vec::new();
        if self.is_empty() {
            return listeners;
        }
        self.marking = commit.range.start;
        for part in commit.suffix.parts() {
            self.mark_part(part, commit.range.end, sources, &mut listeners);
        }
        listeners
    }

    fn mark_part(&mut self, part: &str, end: LogPosition, sources: &[LinkId], listeners: &mut Vec<LinkId>) {
        let Some(Watchers { end: last_end, slots, told }) = self.watchers.get_mut(part) else { return };
        *last_end = end;
        for index in *told..slots.len() {
            let watch = self.slots[slots[index] as usize].as_mut().expect("a watcher's slot is filled");
            watch.quiet.end = watch.quiet.end.min(self.marking.0);
            watch.moved.extend(watch.parts.get(part).cloned());
            if !watch.listener.is_some_and(|link| sources.contains(&link)) {
                listeners.extend(watch.listener.take());
                slots.swap(index, *told);
                *told += 1;
            }
        }
    }

    /// Forgets lists until they are within their limit, and returns the links to tell.
    pub fn trim(&mut self) -> Vec<LinkId> {
        let mut listeners = Vec::new();
        while self.lanes > WATCHED_LANES_MAX {
            listeners.extend(self.forget_least_used(self.owners.keys().copied().collect()));
        }
        listeners
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_was_left_out_is_served_from_its_start_when_it_moves() {
        let (mut lists, owner) = (Lists::default(), (WriterId::default(), 1));
        let slot = lists.create(owner, 7);
        let added = |part: &str| Stated { part: part.to_owned(), change: Change::Added, held: Vec::new() };
        lists.requests(slot, LogPosition(0), LogPosition(0), ["A", "B", "C"].map(added).into());
        lists.withhold(owner, &["B", "C"].map(str::to_owned));
        ["A", "B"].iter().for_each(|part| lists.mark_part(part, LogPosition(200), &[], &mut Vec::new()));
        let requests = lists.requests(slot, LogPosition(0), LogPosition(100), Vec::new());
        let starts: Vec<_> = requests.iter().map(|request| (request.part.as_str(), request.after.0)).collect();
        assert_eq!(starts, [("A", 100), ("B", 0)]);
    }

    #[test]
    fn the_lane_of_recalls_passes_between_any_tablets() {
        let mut lists = Lists::default();
        let slot = lists.create((WriterId::default(), 1), 7);
        let mut exposed = |parts: &[&str]| {
            let added = |part: &&str| Stated { part: (*part).to_owned(), change: Change::Added, held: Vec::new() };
            let lanes = lists.requests(slot, LogPosition(0), LogPosition(0), parts.iter().map(added).collect());
            Vec::from_iter(lists.watch(slot).exposed(&lanes, None))
        };
        assert!(exposed(&["A", RECALLS]).is_empty());
        assert_eq!(exposed(&["A", "B", RECALLS]), ["A", "B"]);
    }

    #[test]
    fn requests_and_notices_match_a_model_that_remembers_every_move() {
        let (mut rng, mut lists) = (fastrand::Rng::with_seed(1), Lists::default());
        let slots = [0, 1, 2].map(|start| lists.create((WriterId::default(), start), start));
        // For each list: the last move of each of its parts, its floor, and whether it is listening.
        let mut models: [(BTreeMap<&str, u64>, u64, bool); 3] = Default::default();
        for now in 1..5_000 {
            let (part, slot) = (["A", "B", "C", "D"][rng.usize(..4)], slots[rng.usize(..3)]);
            if rng.bool() {
                let (mut told, source) = (Vec::new(), rng.usize(..6));
                lists.mark_part(part, LogPosition(now), &[LinkId(source as u64)], &mut told);
                for (slot, (moves, _, listens)) in models.iter_mut().enumerate() {
                    let follows = moves.get_mut(part).map(|end| *end = now).is_some();
                    assert_eq!(
                        told.contains(&LinkId(slot as u64)),
                        follows && slot != source && std::mem::take(listens)
                    );
                }
                continue;
            }
            let (moves, floor, listens) = &mut models[slot];
            let after = rng.u64(*floor..=now);
            *floor = rng.u64(*floor..=after);
            let change = [Change::Added, Change::Dropped, Change::Moved][rng.usize(..3)];
            let stated = vec![Stated { part: part.to_owned(), change, held: Vec::new() }];
            let requests = lists.requests(slot, LogPosition(*floor), LogPosition(after), stated);
            (lists.watch(slot).listener, *listens) = (Some(LinkId(slot as u64)), true);
            match change {
                Change::Added => _ = moves.entry(part).or_default(),
                Change::Dropped => _ = moves.remove(part),
                _ => {}
            }
            let is_due = |(it, end): &(&&str, &u64)| **end > after || (**it == part && change == Change::Added);
            let due: Vec<_> = moves.iter().filter(is_due).map(|(part, _)| *part).collect();
            assert_eq!(Vec::from_iter(requests.iter().map(|request| request.part.as_str())), due);
        }
    }
}
