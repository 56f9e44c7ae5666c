//! What one plant knows of which plants count, and each rule by which that changes. Nothing here has a clock or a link.
//!
//! A fleet has one list. Only its founding and a forced retirement begin a list, so there are several only where plants
//! that did one of those apart have met. Nothing says which side was right, and no rule asks. A plant goes by the longest
//! list and by each in which it counts, and joins the longest. A shorter list ends once all its plants have done that.

use super::list::{List, Origin, PLANTS_MAX, Stage, Step};
use super::quorum::Quorum;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, cbor_struct, limits};

const LISTS_MAX: usize = 1_024;

/// What a plant saves, and tells the others.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listing {
    /// Every plant that has been linked to the fleet. A name is empty until some plant can tell it.
    pub(super) names: BTreeMap<WriterId, String>,
    pub(super) lists: BTreeMap<Origin, List>,
}
cbor_struct!(Listing { names, lists });

/// What a linked plant has on its disk, as far as this one needs to know.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Word {
    pub from: WriterId,
    /// Its longest list, and where this plant stands in that.
    longest: Origin,
    step: Option<Step>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Membership {
    pub me: WriterId,
    pub listing: Listing,
    pub revoked: BTreeSet<WriterId>,
}

/// What it knows.
impl Membership {
    pub fn new(me: WriterId, name: &str, saved: &Listing) -> Membership {
        let mut membership = Membership { me, listing: Listing::default(), revoked: BTreeSet::new() };
        membership.learn(me, name);
        membership.merge(saved);
        membership
    }

    /// A plant's name, or the start of its id.
    pub fn label(&self, id: WriterId) -> String {
        self.listing.names.get(&id).filter(|name| !name.is_empty()).cloned().unwrap_or_else(|| format!("{id:.12}"))
    }

    fn counting<'a>(&'a self, list: &'a List) -> impl Iterator<Item = WriterId> {
        list.at(Stage::Counting).filter(|id| !self.revoked.contains(id))
    }

    fn longest_of<'a>(&self, listing: &'a Listing) -> Option<(Origin, &'a List)> {
        let length = |list| self.counting(list).filter(|id| list.binds(*id)).count();
        in_force(listing).max_by_key(|(origin, list)| (length(list), self.counting(list).count(), *origin))
    }

    /// None unless some plant counts.
    fn longest(&self) -> Option<(Origin, &List)> {
        self.longest_of(&self.listing).filter(|(_, list)| self.counting(list).next().is_some())
    }

    fn quorum_of(&self, list: &List) -> Quorum {
        let mut quorum = Quorum::default();
        self.counting(list).for_each(|id| quorum.counting.entry(self.label(id)).or_default().push(id));
        for id in list.at(Stage::Joining).filter(|id| !self.revoked.contains(id)) {
            if !quorum.counting.contains_key(&self.label(id)) {
                quorum.joining.entry(self.label(id)).or_default().push(id);
            }
        }
        quorum
    }

    /// Those of the lists that this plant goes by, the longest first. There are none while no plant is known to count.
    pub fn quorums(&self) -> Vec<Quorum> {
        let Some((origin, longest)) = self.longest() else { return Vec::new() };
        let own = in_force(&self.listing).filter(|(of, list)| *of != origin && list.binds(self.me));
        [longest].into_iter().chain(own.map(|(_, list)| list)).map(|list| self.quorum_of(list)).collect()
    }

    pub fn counts(&self) -> bool {
        self.longest().is_some_and(|(_, list)| list.counts(self.me)) && !self.revoked.contains(&self.me)
    }

    /// The plants that are retired in some list, and in each that has them.
    pub fn retired(&self) -> BTreeSet<WriterId> {
        let lists = Vec::from_iter(in_force(&self.listing).map(|(_, list)| list));
        let is_out = |id: &WriterId| lists.iter().filter_map(|list| list.stage(*id)).all(|it| it == Stage::Retired);
        lists.iter().flat_map(|list| list.at(Stage::Retired)).filter(is_out).collect()
    }

    /// What a listing means for this plant, if `from` has saved it.
    pub fn word_of(&self, from: WriterId, saved: &Listing) -> Option<Word> {
        let (longest, list) = self.longest_of(saved)?;
        Some(Word { from, longest, step: list.steps.get(&self.me).copied() })
    }

    /// The other plants that count in this list, but for those of which a word passes `test`.
    fn awaited(&self, list: &List, words: &[Word], test: impl Fn(&Word) -> bool) -> BTreeSet<String> {
        let given = words.iter().filter(|word| test(word)).map(|word| word.from).chain([self.me]);
        let given = BTreeSet::from_iter(given.map(|id| self.label(id)));
        self.counting(list).map(|id| self.label(id)).filter(|name| !given.contains(name)).collect()
    }

    /// The plants that have yet to save that this one is joining.
    pub fn awaited_to_count(&self, words: &[Word]) -> BTreeSet<String> {
        let Some((origin, list)) = self.longest().filter(|(_, list)| !list.counts(self.me)) else {
            return BTreeSet::new();
        };
        let asked = list.steps.get(&self.me).copied();
        self.awaited(list, words, |word| word.longest == origin && asked.is_some() && word.step == asked)
    }
}

/// How it changes.
impl Membership {
    pub fn learn(&mut self, id: WriterId, name: &str) {
        let names = &mut self.listing.names;
        if name.len() <= limits::NAME_BYTES && (names.len() < PLANTS_MAX || names.contains_key(&id)) {
            let ours = names.entry(id).or_default();
            if **ours < *name {
                name.clone_into(ours);
            }
        }
    }

    /// Takes in what another plant knows.
    pub fn merge(&mut self, theirs: &Listing) {
        theirs.names.iter().for_each(|(id, name)| self.learn(*id, name));
        for (origin, list) in &theirs.lists {
            if self.listing.lists.len() < LISTS_MAX || self.listing.lists.contains_key(origin) {
                self.listing.lists.entry(*origin).or_default().merge(list);
            }
        }
        self.answer_forced_retirements();
    }

    /// A forced retirement says that some plants are gone. If this plant is one of them, or was overlooked, then the others
    /// may be running too. So it disputes that retirement, and each other that is news to it.
    fn answer_forced_retirements(&mut self) {
        let (me, lists) = (self.me, &mut self.listing.lists);
        let counted_in = BTreeSet::from_iter(lists.iter().filter(|(_, list)| list.counts(me)).map(|(at, _)| *at));
        let is_news = |list: &&mut List| {
            !list.is_disputed && !list.accepted_by.contains(&me) && !list.replaces.is_disjoint(&counted_in)
        };
        let news = Vec::from_iter(lists.values_mut().filter(is_news));
        let is_left_out = news.iter().any(|list| !list.counts(me));
        for list in news {
            match is_left_out {
                true => list.is_disputed = true,
                false => _ = list.accepted_by.insert(me),
            }
        }
    }

    /// Begins a list in which each known plant counts at once, unless some plant counts already.
    pub fn found(&mut self, origin: Origin) {
        if self.longest().is_none() {
            let (retired, origin) = (self.retired(), self.unused(origin));
            let stage = |id| if id != self.me && retired.contains(&id) { Stage::Retired } else { Stage::Counting };
            let steps = self.listing.names.keys().map(|id| (*id, Step::new(0, stage(*id)))).collect();
            self.listing.lists.insert(origin, List { steps, ..List::default() });
        }
    }

    fn unused(&self, origin: Origin) -> Origin {
        let mut origins = (0..).map(|added| origin.wrapping_add(added));
        origins.find(|origin| !self.listing.lists.contains_key(origin)).expect("there are few lists")
    }

    /// Takes this plant's own next steps. It counts once it is ready, and every plant that counts has saved that it is
    /// joining. So no plant that counts can miss it, and one that loses its disk hears of it from any other.
    pub fn advance(&mut self, is_ready: bool, words: &[Word]) {
        let Some((origin, list)) = self.longest() else { return };
        // A plant that cannot start yet may never do so, and releases would have to reckon with it.
        let asks = is_ready || list.steps.contains_key(&self.me) || self.awaited(list, words, |_| true).is_empty();
        if asks && !list.counts(self.me) {
            self.set(origin, self.me, Stage::Joining);
            if is_ready && self.awaited_to_count(words).is_empty() {
                let list = self.listing.lists.entry(origin).or_default();
                list.set(self.me, Stage::Counting);
                list.accepted_by.extend((!list.replaces.is_empty()).then_some(self.me));
            }
        }
        self.end_shorter_lists(origin, words);
    }

    fn set(&mut self, origin: Origin, id: WriterId, stage: Stage) {
        self.listing.lists.entry(origin).or_default().set(id, stage);
    }

    fn end_shorter_lists(&mut self, longest: Origin, words: &[Word]) {
        let has_gone_over = |(origin, list): &(Origin, &List)| {
            *origin != longest
                && self.counting(list).all(|id| self.listing.lists[&longest].counts(id))
                && self.awaited(list, words, |word| word.longest == longest).is_empty()
        };
        for origin in Vec::from_iter(in_force(&self.listing).filter(has_gone_over).map(|(origin, _)| origin)) {
            let is_unlisted = |id: &WriterId| self.listing.lists[&longest].stage(*id).is_none();
            for id in Vec::from_iter(self.retired().into_iter().filter(is_unlisted)) {
                self.set(longest, id, Stage::Retired);
            }
            self.listing.lists.entry(origin).and_modify(List::end);
        }
    }

    /// Whether this plant and those that are linked to it are over half of the plants that count.
    pub fn has_majority(&self, is_linked: impl Fn(WriterId) -> bool) -> bool {
        let quorums = self.quorums();
        !quorums.is_empty() && quorums.iter().all(|it| it.is_majority(|id| id == self.me || is_linked(id)))
    }

    /// For a plant that [has a majority](Membership::has_majority).
    pub fn retire(&mut self, plants: &[WriterId]) {
        for origin in Vec::from_iter(in_force(&self.listing).map(|(origin, _)| origin)) {
            plants.iter().for_each(|id| self.set(origin, *id, Stage::Retired));
        }
    }

    /// Begins a list without these plants. The lists until now are only set aside, since the plants may be running.
    pub fn force_out(&mut self, plants: &[WriterId], origin: Origin) {
        let mut list = List {
            steps: self.longest_of(&self.listing).map(|(_, list)| list.steps.clone()).unwrap_or_default(),
            replaces: in_force(&self.listing).map(|(origin, _)| origin).collect(),
            accepted_by: [self.me].into(),
            ..List::default()
        };
        self.retired().iter().chain(plants).for_each(|id| list.set(*id, Stage::Retired));
        self.listing.lists.insert(self.unused(origin), list);
    }
}

fn in_force(listing: &Listing) -> impl Iterator<Item = (Origin, &List)> {
    let undisputed = listing.lists.values().filter(|list| !list.is_disputed);
    let set_aside = BTreeSet::from_iter(undisputed.flat_map(|list| &list.replaces));
    let lists = listing.lists.iter().filter(move |(origin, list)| !list.is_ended && !set_aside.contains(origin));
    lists.map(|(origin, list)| (*origin, list))
}
