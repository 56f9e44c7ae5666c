//! Each step by which a plant begins or ceases to count, and the orders that must have changed hands first.
//!
//! A release meets a hold only because two majorities overlap, and majorities of different lists need not. So a change is first
//! only announced, and releases then reckon with both outcomes. [`Membership::hand_over`] alone completes one, but for
//! a forced retirement. Nothing here has a clock or a link.

use super::list::{List, Origin, Stage, Step};
use super::membership::{Listing, Membership, in_force};
use super::quorum::Quorum;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, cbor_struct};

const UNDER_WAY: [Stage; 4] = [Stage::Joining, Stage::Entering, Stage::Replaced, Stage::Leaving];

/// A plant is joining a list, or leaving it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Change {
    origin: Origin,
    plant: WriterId,
    step: Step,
}
cbor_struct!(Change { origin, plant, step });

/// A plant's place in a listing. An account of its orders speaks for a majority only while that stays the same: the plant
/// may have fetched the holds of a majority since, as it began to count or as another plant left.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Seat {
    counts_in: BTreeSet<Origin>,
    departures: u64,
}

impl Seat {
    pub fn of(plant: WriterId, listing: &Listing) -> Seat {
        let counts_in = in_force(listing).filter(|(_, list)| list.counts(plant)).map(|(origin, _)| origin).collect();
        let steps = in_force(listing).flat_map(|(_, list)| list.steps.values());
        Seat { counts_in, departures: steps.map(|step| step.departures()).sum() }
    }
}

/// The plants that one in doubt has heard, each with its seat unless it was in doubt too.
pub(super) type Met = BTreeMap<WriterId, Option<Seat>>;

/// What a linked plant has on its disk, as far as this one needs to know.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Word {
    from: WriterId,
    seat: Seat,
    longest: Origin,
    changes: BTreeSet<Change>,
    taken_over: BTreeSet<Change>,
    is_in_doubt: bool,
}

pub(super) struct Facts<'a> {
    pub is_ready: bool,
    /// It is ready, or its start waits only for its join.
    pub could_be_ready: bool,
    pub is_in_doubt: bool,
    /// The latest of each linked plant.
    pub words: &'a [&'a Word],
    /// This plant has saved every order that the giver of one of these held at the time.
    pub heard: &'a [&'a Word],
}

fn change(origin: Origin, list: &List, plant: WriterId) -> Option<Change> {
    Some(Change { origin, plant, step: *list.steps.get(&plant)? })
}

/// What is under way.
impl Membership {
    /// What a listing means for this plant, if `from` has saved it.
    pub fn word_of(
        &self,
        from: WriterId,
        saved: &Listing,
        taken_over: &BTreeSet<Change>,
        is_in_doubt: bool,
    ) -> Option<Word> {
        let changes = in_force(saved).flat_map(|(origin, list)| {
            let plants = UNDER_WAY.into_iter().flat_map(|it| list.at(it));
            plants.filter_map(move |id| change(origin, list, id))
        });
        let (longest, taken_over) = (self.longest_of(saved)?.0, taken_over.clone());
        Some(Word { from, seat: Seat::of(from, saved), longest, changes: changes.collect(), taken_over, is_in_doubt })
    }

    fn join_of(&self, plant: WriterId) -> Option<Change> {
        let (origin, list) = self.longest()?;
        change(origin, list, plant).filter(|it| it.step.stage() < Stage::Counting)
    }

    /// A plant that counts in another list may have holds that a majority of that list had.
    fn brings_orders(&self, join: &Change) -> bool {
        in_force(&self.listing).any(|(_, list)| list.binds(join.plant))
    }

    fn departures(&self) -> impl Iterator<Item = Change> {
        in_force(&self.listing).flat_map(|(at, list)| self.leaving(list).filter_map(move |id| change(at, list, id)))
    }

    /// Whether some change needs this plant to hear the giver of a word, which it last heard at `heard`.
    pub fn must_hear(&self, word: &Word, heard: Option<&Word>) -> bool {
        let joins =
            self.join_of(self.me).into_iter().chain(self.join_of(word.from).filter(|it| self.brings_orders(it)));
        let heard =
            heard.filter(|it| (it.longest, &it.seat, it.is_in_doubt) == (word.longest, &word.seat, word.is_in_doubt));
        let is_news = |it: &Change| word.changes.contains(it) && heard.is_none_or(|heard| !heard.changes.contains(it));
        joins.chain(self.departures()).any(|it| !self.taken_over.contains(&it) && is_news(&it))
    }

    /// Whether the giver of a word had, at the time, each hold that a majority relies on it for.
    fn is_witness(&self, word: &Word) -> bool {
        !word.is_in_doubt && word.seat == Seat::of(word.from, &self.listing)
    }

    /// The other plants that are listed in this list, but for those of which a word passes `test`.
    fn awaited(&self, list: &List, words: &[&Word], test: impl Fn(&Word) -> bool) -> BTreeSet<String> {
        let given = words.iter().filter(|word| test(word)).map(|word| word.from).chain([self.me]);
        let given = BTreeSet::from_iter(given.map(|id| self.label(id)));
        list.listed().map(|id| self.label(id)).filter(|name| !given.contains(name)).collect()
    }

    /// The plants that this one has yet to hear since they saved that it is joining. A replacement is heard in place of
    /// the plant that it replaces, unless the plants that are left out or in doubt could be a majority.
    pub fn awaited_to_count(&self, words: &[&Word], heard: &[&Word]) -> BTreeSet<String> {
        let Some((origin, list)) = self.longest().filter(|(_, list)| !list.counts(self.me) && !self.is_replaced())
        else {
            return BTreeSet::new();
        };
        let Some(join) = self.join_of(self.me) else { return self.awaited(list, &[], |_| true) };
        let brings_orders = self.brings_orders(&join);
        let has_ours = |id| !brings_orders || words.iter().any(|it| it.from == id && it.taken_over.contains(&join));
        let consents = |word: &Word| word.longest == origin && word.changes.contains(&join) && has_ours(word.from);
        let (awaited, quorum) = (self.awaited(list, heard, consents), self.quorum_of(list));
        let consented = |id| match id == self.me {
            true => Some(false),
            false => heard.iter().filter(|it| it.from == id && consents(it)).map(|it| !self.is_witness(it)).min(),
        };
        if !awaited.is_empty() || quorum.without_joining().can_hand_over(consented) {
            return awaited;
        }
        let unheard = list.listed().chain(self.leaving(list)).filter(|id| consented(*id) != Some(false));
        unheard.map(|id| self.label(id)).collect()
    }
}

/// The steps.
impl Membership {
    /// Whether a plant in doubt has got back all that a majority had.
    pub fn ends_doubt(&self, met: &Met) -> bool {
        let is_no_witness = |id| Some(*met.get(&id)? != Some(Seat::of(id, &self.listing)));
        self.longest().is_some() && self.quorums().iter().all(|quorum| quorum.ends_doubt(self.me, is_no_witness))
    }

    /// Whether a plant in doubt has heard every other that counts.
    pub fn has_met_all(&self, met: &Met) -> bool {
        self.counts() && self.quorums().iter().all(|quorum| quorum.are_all(|id| id == self.me || met.contains_key(&id)))
    }

    /// Takes each step that has become safe.
    pub fn hand_over(&mut self, facts: &Facts<'_>) {
        let under_way = self.word_of(self.me, &self.listing, &BTreeSet::new(), false).map(|word| word.changes);
        self.taken_over.retain(|change| under_way.as_ref().is_some_and(|it| it.contains(change)));
        Vec::from_iter(self.departures()).into_iter().for_each(|departure| self.see_off(departure, facts));
        for word in facts.heard {
            let join = self.join_of(word.from).filter(|it| word.changes.contains(it) && self.brings_orders(it));
            self.taken_over.extend(join);
        }
        if let Some((origin, _)) = self.longest() {
            self.join(origin, facts);
            self.end_shorter_lists(origin, facts.words);
        }
    }

    /// This plant has taken over from one that leaves once it has heard a plant of each majority. Those had saved the
    /// departure, so no later release overlooks it. The plant stops counting once over half of those that stay have done so.
    fn see_off(&mut self, departure: Change, facts: &Facts<'_>) {
        let (me, quorum) = (self.me, self.quorum_of(&self.listing.lists[&departure.origin]));
        let heard = |id| facts.heard.iter().filter(move |it| it.from == id && it.changes.contains(&departure));
        let has_saved =
            |id| if id == me { Some(facts.is_in_doubt) } else { heard(id).map(|it| !self.is_witness(it)).min() };
        if quorum.can_hand_over(has_saved) {
            self.taken_over.insert(departure);
        }
        let has_taken_over = |id| match id == me {
            true => self.taken_over.contains(&departure),
            false => facts.words.iter().any(|word| word.from == id && word.taken_over.contains(&departure)),
        };
        if (Quorum { leaving: Default::default(), ..quorum }).is_majority(has_taken_over) {
            self.set(departure.origin, departure.plant, Stage::Retired);
            self.taken_over.remove(&departure);
        }
    }

    /// This plant enters once it has heard every listed plant since that plant saved the join. So no plant that counts can
    /// miss it, and one that loses its disk hears of it from any other. That may take long, and the others take holds
    /// meanwhile. So it counts only once it has heard each again, since that one listed it.
    fn join(&mut self, origin: Origin, facts: &Facts<'_>) {
        let (me, list) = (self.me, &self.listing.lists[&origin]);
        // A plant that cannot start yet may never do so, and releases would have to reckon with it.
        let asks =
            facts.is_ready || list.steps.contains_key(&me) || self.awaited(list, facts.words, |_| true).is_empty();
        let is_barred = self.revoked.contains(&me) || self.is_replaced() || self.leaving(list).any(|id| id == me);
        if asks && !is_barred && !list.counts(me) {
            let is_entering = list.stage(me) == Some(Stage::Entering);
            if !is_entering {
                self.set(origin, me, Stage::Joining);
            }
            let has_caught_up = self.awaited_to_count(facts.words, facts.heard).is_empty();
            if has_caught_up && !is_entering && facts.could_be_ready {
                self.set(origin, me, Stage::Entering);
            } else if has_caught_up && facts.is_ready {
                // One that has died while it joined would pass for this plant's replacement.
                let rivals = self.namesakes(&self.listing.lists[&origin], me).filter(|it| it.1 < Stage::Counting);
                Vec::from_iter(rivals).into_iter().for_each(|(id, _)| self.set(origin, id, Stage::Replaced));
                let list = self.listing.lists.entry(origin).or_default();
                list.set(me, Stage::Counting);
                list.accepted_by.extend((!list.replaces.is_empty()).then_some(me));
            }
        }
        let list = &self.listing.lists[&origin];
        for (id, stage) in Vec::from_iter(self.namesakes(list, me).filter(|_| list.counts(me))) {
            match stage {
                Stage::Counting => self.set(origin, id, Stage::Replaced),
                Stage::Leaving => self.set(origin, id, Stage::Retired),
                _ => {}
            }
        }
    }

    /// Each of their plants brought its orders to every plant of the longest list as it joined.
    fn end_shorter_lists(&mut self, longest: Origin, words: &[&Word]) {
        let new = &self.listing.lists[&longest];
        let has_place = |id| new.counts(id) || self.namesakes(new, id).any(|(_, stage)| stage == Stage::Counting);
        let has_gone_over = |(origin, list): &(Origin, &List)| {
            *origin != longest
                && list.at(Stage::Counting).all(has_place)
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
}
