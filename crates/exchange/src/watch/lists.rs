//! The work lists that a node remembers, and which of their lanes have moved.

use super::message::{Change, Stated, Token};
use crate::held::Lanes;
use crate::{Commit, LaneRequest, LinkId, WorkList};
use std::collections::{BTreeMap, BTreeSet, HashMap, hash_set};
use std::sync::Arc;
use twinlaw_history::{Position, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_store::LogPosition;

/// Lanes on all remembered lists together, where a long name counts as several. Past that, the longest unused list is
/// forgotten.
const WATCHED_LANES_MAX: usize = 2_000_000;
/// Lists of one tablet and its clones.
const PER_TABLET_MAX: usize = 8;

/// The parts that are put on lists, or taken off forgotten ones, before the state machine turns to other work.
pub(super) const SLICE_PARTS: usize = 4_096;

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
    /// What its parts count against [`WATCHED_LANES_MAX`].
    lanes: usize,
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
    /// The slots of forgotten lists, each with the parts whose watchers still have it. A slot is free once none has.
    forgotten: Vec<(usize, hash_set::IntoIter<Arc<str>>)>,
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
            lanes: 0,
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
        let Watch { parts, lanes, listener, .. } = self.slots[slot].as_mut()?;
        self.lanes -= std::mem::take(lanes);
        self.forgotten.push((slot, std::mem::take(parts).into_iter()));
        let listener = listener.take();
        self.clear_a_slice();
        listener
    }

    pub fn has_lists_to_clear(&self) -> bool {
        !self.forgotten.is_empty()
    }

    /// Takes some parts off the list that was forgotten last.
    pub fn clear_a_slice(&mut self) {
        let Some((slot, mut parts)) = self.forgotten.pop() else { return };
        parts.by_ref().take(SLICE_PARTS).for_each(|part| self.unlist(slot, &part));
        match parts.len() {
            0 => self.slots[slot] = None,
            _ => self.forgotten.push((slot, parts)),
        }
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
            self.watch(slot).lanes += weight(&part);
            let new = || Watchers { slots: Vec::with_capacity(1), ..Watchers::default() };
            self.watchers.entry(part).or_insert_with(new).slots.push(slot as u32);
        }
    }

    fn drop_part(&mut self, slot: usize, part: &str) {
        self.watch(slot).moved.remove(part);
        self.watch(slot).withheld.remove(part);
        if self.watch(slot).parts.remove(part) {
            self.lanes -= weight(part);
            self.watch(slot).lanes -= weight(part);
            self.unlist(slot, part);
        }
    }

    fn unlist(&mut self, slot: usize, part: &str) {
        let watchers = self.watchers.get_mut(part).expect("a watched part has watchers");
        watchers.arm(slot);
        watchers.slots.retain(|watcher| *watcher as usize != slot);
        if watchers.slots.is_empty() {
            self.watchers.remove(part);
        }
    }

    /// Makes room for the parts that a statement adds, so that no slice of it has to move the others.
    pub fn reserve(&mut self, slot: usize, statement: &[Stated]) {
        let count = statement.iter().filter(|it| matches!(it.change, Change::Added | Change::Summed)).count();
        self.watch(slot).parts.reserve(count);
        self.watchers.reserve(count);
    }

    /// Changes a list as some lanes of a statement say.
    pub fn apply(&mut self, slot: usize, stated: &[Stated]) {
        for Stated { part, change, .. } in stated {
            self.watch(slot).behind.remove(part.as_str());
            match change {
                Change::Added | Change::Summed => self.add(slot, part),
                Change::Dropped => self.drop_part(slot, part),
                Change::Moved | Change::Once => {}
            }
        }
    }

    /// What the tablet may lack, once all of its statement has been [applied](Lists::apply). No token before `floor` will be shown again.
    pub fn requests(
        &mut self,
        slot: usize,
        floor: LogPosition,
        after: LogPosition,
        mut statement: Vec<Stated>,
    ) -> Vec<LaneRequest> {
        let watch = self.slots[slot].as_mut().expect("an owner's slot is filled");
        watch.floor = watch.floor.max(floor);
        let Watch { floor, moved, withheld, .. } = watch;
        let after_in = |part: &str| if withheld.contains(part) { LogPosition::default() } else { after };
        let mut news = BTreeMap::new();
        moved.retain(|part| {
            let watchers = self.watchers.get_mut(part).expect("a watched part has watchers");
            watchers.arm(slot);
            news.extend((watchers.end > after).then(|| (part.clone(), after_in(part))));
            watchers.end > *floor
        });
        // Tablets state their lanes in this order, so both sorts only look through them.
        statement.sort_by(|a, b| a.part.cmp(&b.part));
        let mut requests = Vec::<LaneRequest>::with_capacity(statement.len() + news.len());
        for Stated { part, change, held: theirs } in statement {
            let earlier = requests.pop_if(|last| last.part == part).map(|last| last.after);
            let after = match (change, news.remove(part.as_str())) {
                (Change::Added | Change::Summed | Change::Once, _) => Some(LogPosition::default()),
                (Change::Moved, of_news) => earlier.or(of_news),
                (Change::Dropped, _) => None,
            };
            requests.extend(after.map(|after| LaneRequest { part, after, theirs }));
        }
        let unstated = |(part, after): (Arc<str>, _)| LaneRequest { part: part.to_string(), after, theirs: Vec::new() };
        requests.extend(news.into_iter().map(unstated));
        requests.sort_by(|a, b| a.part.cmp(&b.part));
        requests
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

    impl Lists {
        fn state(&mut self, slot: usize, floor: LogPosition, after: LogPosition, all: Vec<Stated>) -> Vec<LaneRequest> {
            self.apply(slot, &all);
            self.requests(slot, floor, after, all)
        }
    }

    #[test]
    fn a_long_list_is_forgotten_in_slices_and_keeps_its_slot_until_then() {
        let (mut lists, owner) = (Lists::default(), (WriterId::default(), 1));
        let added = |number: usize| Stated { part: number.to_string(), change: Change::Added, held: Vec::new() };
        let (long, statement) = (lists.create(owner, 7), Vec::from_iter((0..3 * SLICE_PARTS).map(added)));
        lists.apply(long, &statement);
        lists.watch(long).listener = Some(LinkId(1));
        let short = lists.create(owner, 8);
        lists.apply(short, &statement[..1]);
        assert_eq!((lists.lanes, short == long), (1, false));
        assert!(lists.watchers.len() >= 2 * SLICE_PARTS);
        let mut told = Vec::new();
        statement.iter().for_each(|it| lists.mark_part(&it.part, LogPosition(9), &[], &mut told));
        assert_eq!(told, [LinkId(1)]);
        [(); 2].iter().for_each(|()| lists.clear_a_slice());
        assert_eq!((lists.has_lists_to_clear(), lists.watchers.len()), (false, 1));
        assert_eq!(lists.create((owner.0, 2), 9), long);
    }

    #[test]
    fn a_statement_in_any_order_and_with_repeats_asks_for_what_its_lanes_do_one_by_one() {
        for seed in 0..2_000 {
            let (mut rng, mut lists) = (fastrand::Rng::with_seed(seed), Lists::default());
            let slot = lists.create((WriterId::default(), 1), 7);
            let listed = ["A", "B"].map(|part| Stated { part: part.into(), change: Change::Added, held: Vec::new() });
            lists.apply(slot, &listed);
            lists.mark_part("B", LogPosition(200), &[], &mut Vec::new());
            let stated = |height| Stated {
                part: rng.choice(["A", "B", "C"]).unwrap().to_owned(),
                change: rng.choice([Change::Added, Change::Moved, Change::Dropped, Change::Once]).unwrap(),
                held: vec![Position { height: twinlaw_history::Height(height), id: Default::default() }],
            };
            let statement = Vec::from_iter((0..seed % 7).map(stated));
            let mut model = BTreeMap::from([("B".to_owned(), (100, Vec::new()))]);
            for Stated { part, change, held } in statement.clone() {
                match change {
                    Change::Moved => _ = model.entry(part).and_modify(|(_, theirs)| *theirs = held),
                    Change::Dropped => _ = model.remove(&part),
                    _ => _ = model.insert(part, (0, held)),
                }
            }
            let requests = lists.state(slot, LogPosition(0), LogPosition(100), statement);
            assert!(requests.into_iter().map(|it| (it.part, (it.after.0, it.theirs))).eq(model), "seed {seed}");
        }
    }

    #[test]
    fn a_lane_that_was_left_out_is_served_from_its_start_when_it_moves() {
        let (mut lists, owner) = (Lists::default(), (WriterId::default(), 1));
        let slot = lists.create(owner, 7);
        let added = |part: &str| Stated { part: part.to_owned(), change: Change::Added, held: Vec::new() };
        lists.state(slot, LogPosition(0), LogPosition(0), ["A", "B", "C"].map(added).into());
        lists.withhold(owner, &["B", "C"].map(str::to_owned));
        ["A", "B"].iter().for_each(|part| lists.mark_part(part, LogPosition(200), &[], &mut Vec::new()));
        let requests = lists.state(slot, LogPosition(0), LogPosition(100), Vec::new());
        let starts: Vec<_> = requests.iter().map(|request| (request.part.as_str(), request.after.0)).collect();
        assert_eq!(starts, [("A", 100), ("B", 0)]);
    }

    #[test]
    fn the_lane_of_recalls_passes_between_any_tablets() {
        let mut lists = Lists::default();
        let slot = lists.create((WriterId::default(), 1), 7);
        let mut exposed = |parts: &[&str]| {
            let added = |part: &&str| Stated { part: (*part).to_owned(), change: Change::Added, held: Vec::new() };
            let lanes = lists.state(slot, LogPosition(0), LogPosition(0), parts.iter().map(added).collect());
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
            let requests = lists.state(slot, LogPosition(*floor), LogPosition(after), stated);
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
