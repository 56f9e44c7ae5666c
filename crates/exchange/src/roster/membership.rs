//! What one plant knows of which plants count, and how a change to that begins. Nothing here has a clock or a link.
//!
//! A fleet has one list. Only its founding and a forced retirement begin a list, so there are several only where plants
//! that did one of those apart have met. Nothing says which side was right, and no rule asks. A plant goes by the longest
//! list and by each in which it counts, and joins the longest. A shorter list ends once all its plants have done that.

use super::handover::Change;
use super::list::{List, Origin, PLANTS_MAX, Stage, Step};
use super::quorum::Quorum;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, cbor_struct, limits};

const LISTS_MAX: usize = 1_024;
/// The list in which a plant that has forgotten who counts keeps who has left. Any plant with a real list ends it.
const LEAVERS: Origin = 0;

/// What a plant saves, and tells the others.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listing {
    /// Every plant that has been linked to the fleet. A name is empty until some plant can tell it.
    pub(super) names: BTreeMap<WriterId, String>,
    pub(super) lists: BTreeMap<Origin, List>,
}
cbor_struct!(Listing { names, lists });

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Membership {
    pub me: WriterId,
    pub listing: Listing,
    pub revoked: BTreeSet<WriterId>,
    /// The changes for which this plant has saved the orders. A restart forgets this, and finds it out again.
    pub taken_over: BTreeSet<Change>,
}

/// What it knows.
impl Membership {
    pub fn new(me: WriterId, name: &str, saved: &Listing) -> Membership {
        let mut membership =
            Membership { me, listing: Listing::default(), revoked: BTreeSet::new(), taken_over: BTreeSet::new() };
        membership.learn(me, name);
        membership.merge(saved);
        membership
    }

    /// A plant's name, or the start of its id.
    pub fn label(&self, id: WriterId) -> String {
        self.listing.names.get(&id).filter(|name| !name.is_empty()).cloned().unwrap_or_else(|| format!("{id:.12}"))
    }

    /// The other enrolments of a plant's name in this list.
    pub fn namesakes<'a>(&'a self, list: &'a List, of: WriterId) -> impl Iterator<Item = (WriterId, Stage)> {
        let name = self.listing.names.get(&of).filter(|name| !name.is_empty());
        let ids = self.listing.names.iter().filter(move |(id, its)| **id != of && Some(*its) == name);
        ids.filter_map(|(id, _)| Some((*id, list.stage(*id)?)))
    }

    /// Two enrolments of a name that replace each other at once both leave, and then join again.
    pub fn leaving<'a>(&'a self, list: &'a List) -> impl Iterator<Item = WriterId> {
        let is_vacant = |id: &WriterId| self.namesakes(list, *id).all(|(_, stage)| stage != Stage::Counting);
        list.at(Stage::Leaving).chain(list.at(Stage::Replaced).filter(is_vacant))
    }

    pub fn is_replaced(&self) -> bool {
        self.succeeded().contains(&self.me)
    }

    /// The plants that have had their turn, and whose names other enrolments have now. A turn ends as the replacement enters,
    /// since that one fetches no later hold from the old plant.
    pub fn succeeded(&self) -> BTreeSet<WriterId> {
        let Some((_, list)) = self.longest() else { return BTreeSet::new() };
        let past = list.steps.iter().filter(|(_, step)| step.stage() > Stage::Counting).map(|(id, _)| *id);
        let past = past.filter(|id| self.namesakes(list, *id).any(|(_, stage)| stage <= Stage::Counting));
        let yielding = list.at(Stage::Entering).flat_map(|id| self.namesakes(list, id));
        past.chain(yielding.filter(|(_, stage)| *stage == Stage::Counting).map(|(id, _)| id)).collect()
    }

    pub fn longest_of<'a>(&self, listing: &'a Listing) -> Option<(Origin, &'a List)> {
        let length = |list: &List| list.at(Stage::Counting).filter(|id| list.binds(*id)).count();
        in_force(listing).max_by_key(|(origin, list)| (length(list), list.at(Stage::Counting).count(), *origin))
    }

    /// None unless some plant counts.
    pub fn longest(&self) -> Option<(Origin, &List)> {
        self.longest_of(&self.listing).filter(|(_, list)| list.at(Stage::Counting).next().is_some())
    }

    pub fn quorum_of(&self, list: &List) -> Quorum {
        let mut quorum = Quorum::default();
        list.at(Stage::Counting).for_each(|id| quorum.counting.entry(self.label(id)).or_default().push(id));
        list.at(Stage::Entering).for_each(|id| quorum.entering.entry(self.label(id)).or_default().push(id));
        quorum.joining = quorum.entering.clone();
        list.at(Stage::Joining).for_each(|id| quorum.joining.entry(self.label(id)).or_default().push(id));
        self.leaving(list).for_each(|id| quorum.leaving.entry(self.label(id)).or_default().push(id));
        quorum
    }

    /// Those of the lists that this plant goes by, the longest first. There are none while no plant is known to count.
    pub fn quorums(&self) -> Vec<Quorum> {
        let Some((origin, longest)) = self.longest() else { return Vec::new() };
        let own = in_force(&self.listing).filter(|(of, list)| *of != origin && list.binds(self.me));
        [longest].into_iter().chain(own.map(|(_, list)| list)).map(|list| self.quorum_of(list)).collect()
    }

    pub fn counts(&self) -> bool {
        self.longest().is_some_and(|(_, list)| list.counts(self.me))
    }

    /// The plants that are leaving or have left some list, and each that has them.
    pub fn retired(&self) -> BTreeSet<WriterId> {
        let lists = Vec::from_iter(in_force(&self.listing).map(|(_, list)| list));
        let is_out = |id: &WriterId| lists.iter().filter_map(|list| list.stage(*id)).all(|it| it >= Stage::Leaving);
        lists.iter().flat_map(|list| list.steps.keys().copied()).filter(is_out).collect()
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
        self.take_in(theirs);
        self.answer_forced_retirements(false);
    }

    /// The same at a plant in doubt. Its disk is not the one that was forced out, so it disputes a list only for the sake of
    /// other plants that were.
    pub fn merge_in_doubt(&mut self, theirs: &Listing) {
        self.take_in(theirs);
        self.answer_forced_retirements(true);
    }

    fn take_in(&mut self, theirs: &Listing) {
        theirs.names.iter().for_each(|(id, name)| self.learn(*id, name));
        for (origin, list) in &theirs.lists {
            if self.listing.lists.len() < LISTS_MAX || self.listing.lists.contains_key(origin) {
                self.listing.lists.entry(*origin).or_default().merge(list);
            }
        }
        self.revoke([]);
    }

    /// Keeps only the plants' names and who has left, which a start needs.
    pub fn forget_who_counts(&mut self) {
        let retired = self.retired();
        self.listing.lists.clear();
        retired.into_iter().for_each(|id| self.set(LEAVERS, id, Stage::Retired));
    }

    /// A revoked plant is shut out at once, but leaves each list as a retired one does.
    pub fn revoke(&mut self, plants: impl IntoIterator<Item = WriterId>) {
        self.revoked.extend(plants);
        for list in self.listing.lists.values_mut() {
            let listed = Vec::from_iter(list.steps.keys().copied().filter(|id| self.revoked.contains(id)));
            listed.into_iter().for_each(|id| list.dismiss(id));
        }
    }

    /// A forced retirement says that some plants are gone. If this plant is one of them, or was overlooked, then the others
    /// may be running too. So it disputes that retirement, and each other that is news to it.
    fn answer_forced_retirements(&mut self, is_in_doubt: bool) {
        let (me, lists) = (self.me, &mut self.listing.lists);
        let counted_in = BTreeSet::from_iter(lists.iter().filter(|(_, list)| list.counts(me)).map(|(at, _)| *at));
        let latest = counted_in.iter().filter_map(|origin| lists[origin].steps.get(&me).copied()).max();
        let mates = BTreeSet::from_iter(counted_in.iter().flat_map(|origin| lists[origin].at(Stage::Counting)));
        let lacks_a_mate = |list: &List| list.at(Stage::ForcedOut).any(|id| id != me && mates.contains(&id));
        let has_cause = !is_in_doubt || lists.values().any(|list| !list.is_disputed && lacks_a_mate(list));
        let is_news = |list: &&mut List| {
            !list.is_disputed && !list.accepted_by.contains(&me) && !list.replaces.is_disjoint(&counted_in)
        };
        let news = Vec::from_iter(lists.values_mut().filter(is_news));
        // A plant that has left the forced list since then was not left out of it.
        let has_left =
            |step: &Step| Some(*step) > latest && (Stage::Counting..Stage::ForcedOut).contains(&step.stage());
        let is_left_out = news.iter().any(|list| !list.counts(me) && !list.steps.get(&me).is_some_and(has_left));
        for list in news {
            match is_left_out && has_cause {
                true => list.is_disputed = true,
                false => _ = list.accepted_by.insert(me),
            }
        }
    }

    /// Begins the first list, in which each known plant counts at once.
    pub fn found(&mut self, origin: Origin) {
        let plants = self.listing.names.keys().filter(|id| !self.revoked.contains(id));
        let steps = plants.map(|id| (*id, Step::new(0, Stage::Counting))).collect();
        self.listing.lists.insert(origin, List { steps, ..List::default() });
    }

    fn unused(&self, origin: Origin) -> Origin {
        let mut origins = (0..).map(|added| origin.wrapping_add(added));
        origins.find(|origin| !self.listing.lists.contains_key(origin)).expect("there are few lists")
    }

    pub fn set(&mut self, origin: Origin, id: WriterId, stage: Stage) {
        self.listing.lists.entry(origin).or_default().set(id, stage);
    }

    /// Whether the plants in reach are over half of those that count or are leaving, and could hand over for `leavers`.
    /// `in_reach` says of each that is in reach whether it is in doubt.
    pub fn has_majority(&self, leavers: &[WriterId], in_reach: impl Fn(WriterId) -> Option<bool>) -> bool {
        let mut after = self.clone();
        after.retire(leavers);
        let settled = |of: &Membership| of.quorums().into_iter().map(Quorum::without_joining);
        self.longest().is_some()
            && settled(self).all(|quorum| quorum.is_majority(|id| in_reach(id).is_some()))
            && settled(&after).all(|quorum| quorum.can_hand_over(&in_reach))
    }

    /// For a plant that [has a majority](Membership::has_majority).
    pub fn retire(&mut self, plants: &[WriterId]) {
        for origin in Vec::from_iter(in_force(&self.listing).map(|(origin, _)| origin)) {
            plants.iter().for_each(|id| self.listing.lists.entry(origin).or_default().dismiss(*id));
        }
    }

    /// Begins a list without these plants, in which the `seated` ones count at once. The lists until now are only set aside,
    /// since the plants may be running.
    pub fn force_out(&mut self, plants: &[WriterId], seated: &[WriterId], origin: Origin) {
        let mut list = List {
            steps: self.longest_of(&self.listing).map(|(_, list)| list.steps.clone()).unwrap_or_default(),
            replaces: in_force(&self.listing).map(|(origin, _)| origin).collect(),
            accepted_by: [self.me].into(),
            ..List::default()
        };
        self.retired().into_iter().for_each(|id| list.dismiss(id));
        seated.iter().for_each(|id| list.set(*id, Stage::Counting));
        let forced = Vec::from_iter(list.at(Stage::Leaving).chain(plants.iter().copied()));
        forced.into_iter().for_each(|id| list.set(id, Stage::ForcedOut));
        self.listing.lists.insert(self.unused(origin), list);
    }
}

pub(super) fn in_force(listing: &Listing) -> impl Iterator<Item = (Origin, &List)> {
    let undisputed = listing.lists.values().filter(|list| !list.is_disputed);
    let set_aside = BTreeSet::from_iter(undisputed.flat_map(|list| &list.replaces));
    let lists = listing.lists.iter().filter(move |(origin, list)| !list.is_ended && !set_aside.contains(origin));
    lists.map(|(origin, list)| (*origin, list))
}
