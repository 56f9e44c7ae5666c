//! The rules, in every state that small fleets can reach. A split is any choice of who hears whom.

use super::handover::{Facts, Met, Seat};
use super::list::{List, Stage, Step};
use super::membership::{Listing, Membership};
use super::{NOTE, Roster, Saved};
use crate::Host;
use crate::wiring::bench::Bench;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::{Role, WriterId};

fn id(plant: usize) -> WriterId {
    WriterId([plant as u8; 32])
}

fn blank(plant: usize) -> Membership {
    Membership::new(id(plant), &plant.to_string(), &Listing::default())
}

fn names(plant: &Membership) -> Vec<String> {
    plant.quorums().iter().map(|quorum| quorum.names().cloned().collect()).collect()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    /// A plant is wiped, or put back to how it began.
    LostDisk,
    Retirement,
    ForcedRetirement,
    Revocation,
    /// A plant is wiped and is in doubt, unless it has the last copy of the hold.
    Wipe,
    /// Over half of the plants that one of them lists take a hold.
    Hold,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Fleet {
    plants: Vec<Membership>,
    /// All that any plant has ever known.
    truth: Listing,
    /// Each may still happen, in this order.
    events: Vec<Event>,
    /// The plants with a hold that a majority once had, if there is one.
    holders: BTreeSet<usize>,
    in_doubt: BTreeMap<usize, Met>,
}

impl Fleet {
    /// Each group founds a list of its own. The other plants are new.
    fn new(size: usize, groups: &[&[usize]], events: &[Event]) -> Fleet {
        let mut plants = Vec::from_iter((0..size).map(blank));
        for plant in &mut plants {
            (0..size).for_each(|other| plant.learn(id(other), &other.to_string()));
        }
        let mut fleet = Fleet {
            plants,
            truth: Listing::default(),
            events: events.to_vec(),
            holders: BTreeSet::new(),
            in_doubt: BTreeMap::new(),
        };
        for (origin, group) in (0..).zip(groups) {
            let mut founder = blank(group[0]);
            group.iter().for_each(|other| founder.learn(id(*other), &other.to_string()));
            founder.found(origin);
            group.iter().for_each(|plant| fleet.change(*plant, |it| it.merge(&founder.listing)));
        }
        fleet
    }

    fn change(&mut self, plant: usize, change: impl FnOnce(&mut Membership)) {
        change(&mut self.plants[plant]);
        for (origin, list) in &self.plants[plant].listing.lists {
            self.truth.lists.entry(*origin).or_default().merge(list);
        }
    }

    fn all(&self) -> std::ops::Range<usize> {
        0..self.plants.len()
    }

    /// Each set of plants that has this one.
    fn sides(&self, plant: usize) -> impl Iterator<Item = Vec<usize>> {
        let sets = (0..1_usize << self.plants.len()).filter(move |set| set >> plant & 1 == 1);
        sets.map(|set| self.all().filter(|it| set >> it & 1 == 1).collect())
    }

    /// The plant hears these, and takes its own steps.
    fn hear(&mut self, plant: usize, side: &[usize]) {
        self.meet(plant, side, true);
    }

    /// The same, or else over a line that lets only their rosters through.
    fn meet(&mut self, plant: usize, side: &[usize], gets_orders: bool) {
        let (mut own, mut words) = (self.plants[plant].clone(), Vec::new());
        for other in side.iter().filter(|other| **other != plant) {
            let (is_in_doubt, other) = (self.in_doubt.contains_key(other), &self.plants[*other]);
            if let Some(met) = self.in_doubt.get_mut(&plant).filter(|_| gets_orders) {
                met.insert(other.me, (!is_in_doubt).then(|| Seat::of(other.me, &other.listing)));
            }
            if self.in_doubt.contains_key(&plant) {
                own.merge_in_doubt(&other.listing)
            } else {
                own.merge(&other.listing)
            }
            words.extend(own.word_of(other.me, &other.listing, &other.taken_over, is_in_doubt));
        }
        let words = &Vec::from_iter(&words);
        own.hand_over(&Facts {
            is_ready: true,
            could_be_ready: true,
            is_in_doubt: self.in_doubt.contains_key(&plant),
            words,
            heard: if gets_orders { words } else { &[] },
        });
        if gets_orders && side.iter().any(|other| self.holders.contains(other)) {
            self.holders.insert(plant);
        }
        self.in_doubt.retain(|it, met| *it != plant || !own.ends_doubt(met));
        self.change(plant, |it| *it = own);
    }

    fn settle(&mut self, side: &[usize]) {
        let mut before = None;
        while before.replace(self.clone()).as_ref() != Some(self) {
            side.iter().for_each(|plant| self.hear(*plant, side));
        }
    }

    fn after(&self, change: impl FnOnce(&mut Fleet)) -> Fleet {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn stage(&self, plant: usize) -> Option<Stage> {
        self.truth.lists[&0].stage(id(plant))
    }

    /// Whether these are just over half of the plants that one lists. None of them may have been retired or revoked.
    fn is_majority_for(&self, plant: usize, side: &[usize]) -> bool {
        let Some((_, list)) = self.plants[plant].longest().filter(|(_, list)| list.counts(id(plant))) else {
            return false;
        };
        let listed = Vec::from_iter(list.listed().chain(list.at(Stage::Leaving)));
        side.len() == listed.len() / 2 + 1
            && side.iter().all(|it| listed.contains(&id(*it)) && self.stage(*it) <= Some(Stage::Counting))
    }

    fn next(&self, first: &Fleet) -> Vec<Fleet> {
        let mut next = Vec::new();
        let is_revoked = |plant: &usize| self.plants[0].revoked.contains(&id(*plant));
        for plant in self.all().filter(|plant| !is_revoked(plant)) {
            next.extend(self.sides(plant).map(|side| self.after(|it| it.hear(plant, &side))));
            let slow = self.sides(plant).filter(|_| !self.holders.is_empty());
            next.extend(slow.map(|side| self.after(|it| it.meet(plant, &side, false))));
            let Some((event, later)) = self.events.split_first() else { continue };
            let then = Fleet { events: later.to_vec(), ..self.clone() };
            if *event == Event::LostDisk {
                let (image, mut empty) = (first.plants[plant].clone(), first.plants[plant].clone());
                empty.listing.lists.clear();
                next.extend([image, empty].map(|disk| then.after(|it| it.plants[plant] = disk)));
            }
            if *event == Event::Wipe
                && self.holders.iter().any(|it| *it != plant && self.stage(*it) == Some(Stage::Counting))
            {
                next.push(then.after(|it| {
                    it.plants[plant].listing.lists.clear();
                    it.plants[plant].taken_over.clear();
                    it.holders.remove(&plant);
                    it.in_doubt.insert(plant, Met::new());
                }));
            }
            if *event == Event::Hold {
                let majorities = self.sides(plant).filter(|side| self.is_majority_for(plant, side));
                next.extend(majorities.map(|side| then.after(|it| it.holders.extend(side))));
            }
            // The other plants are alike.
            for side in self.sides(plant).filter(|side| plant == 0 && side.len() < self.plants.len()) {
                let absent = Vec::from_iter(self.all().filter(|it| !side.contains(it)).map(id));
                let mut then = then.after(|it| it.meet(plant, &side, self.holders.is_empty()));
                let in_reach = |it| side.iter().find(|own| id(**own) == it).map(|own| then.in_doubt.contains_key(own));
                match (event, then.plants[plant].has_majority(&absent, in_reach)) {
                    (Event::Retirement, true) => then.change(plant, |it| it.retire(&absent)),
                    (Event::ForcedRetirement, false) => then.change(plant, |it| it.force_out(&absent, &[], 7)),
                    (Event::Revocation, _) if side.len() >= absent.len() => then.change(plant, |it| it.revoke(absent)),
                    _ => continue,
                }
                side.iter().for_each(|other| then.meet(*other, &[plant], self.holders.is_empty()));
                next.push(then);
            }
        }
        next
    }

    /// A release must have heard a plant of each majority, by every list in which its plant knows that it counts.
    fn check_releases(&self) {
        for (plant, side) in self.all().flat_map(|plant| self.sides(plant).map(move |side| (plant, side))) {
            let mut own = self.plants[plant].clone();
            side.iter().for_each(|other| own.merge(&self.plants[*other].listing));
            let is_heard = |it| side.iter().any(|heard| id(*heard) == it && !self.in_doubt.contains_key(heard));
            let quorums = own.quorums();
            if quorums.is_empty() || !quorums.iter().all(|quorum| quorum.allows_release(is_heard, |_| false)) {
                continue;
            }
            let meets_hold = self.holders.is_empty() || side.iter().any(|heard| self.holders.contains(heard));
            assert!(meets_hold, "{plant} misses the hold beside {side:?} in {self:#?}");
            let is_waived =
                |origin| own.listing.lists.values().any(|it| !it.is_disputed && it.replaces.contains(origin));
            let binds = |origin| self.truth.lists.len() == 1 || own.listing.lists[origin].binds(id(plant));
            for origin in own.listing.lists.keys().filter(|origin| binds(origin) && !is_waived(origin)) {
                let counting = Vec::from_iter(self.truth.lists[origin].at(Stage::Counting));
                let unheard = counting.iter().filter(|it| !is_heard(**it)).count();
                assert!(2 * unheard <= counting.len(), "{plant} releases beside {side:?} in {self:#?}");
            }
        }
    }

    /// Whether half of the plants that may count are revoked, in doubt, or not known by any plant to count.
    fn has_lost_half(&self, left: &[usize]) -> bool {
        let mut known = List::default();
        self.plants.iter().flat_map(|it| it.listing.lists.values()).for_each(|list| known.merge(list));
        let intact = left.iter().filter(|it| known.counts(id(**it)) && !self.in_doubt.contains_key(it));
        2 * intact.count() <= known.steps.values().filter(|step| step.stage() < Stage::Retired).count()
    }

    fn found_by_force(&mut self, present: &[usize]) {
        let absent = Vec::from_iter(self.all().filter(|it| !present.contains(it)).map(id));
        self.change(present[0], |it| it.force_out(&absent, &Vec::from_iter(present.iter().copied().map(id)), 8));
        self.settle(present);
    }

    /// Returns how many states there are.
    fn check_every_state(self) -> usize {
        let (mut seen, mut open) = (BTreeSet::from([self.clone()]), vec![self.clone()]);
        while let Some(fleet) = open.pop() {
            fleet.check_releases();
            let left = Vec::from_iter(self.all().filter(|plant| !fleet.plants[0].revoked.contains(&id(*plant))));
            let (mut healed, all) =
                (fleet.after(|it| it.settle(&left)), String::from_iter(left.iter().map(usize::to_string)));
            let is_whole = |plant: &Membership| {
                plant.counts() && names(plant) == [all.clone()] && plant.quorums()[0].leaving.is_empty()
            };
            let is_harmed = !fleet.in_doubt.is_empty() || left.len() < self.plants.len();
            let are_whole = |fleet: &Fleet| left.iter().all(|it| is_whole(&fleet.plants[*it]));
            if is_harmed && fleet.has_lost_half(&left) && !are_whole(&healed) {
                healed.found_by_force(&left);
            }
            assert!(are_whole(&healed), "once all have met, {fleet:#?} becomes {healed:#?}");
            open.extend(fleet.next(&self).into_iter().filter(|next| seen.insert(next.clone())));
        }
        seen.len()
    }
}

#[test]
fn no_release_misses_a_majority_while_plants_join() {
    assert!(Fleet::new(4, &[&[0]], &[]).check_every_state() > 100);
    assert!(Fleet::new(5, &[&[0, 1, 2]], &[]).check_every_state() > 100);
}

#[test]
fn no_release_misses_a_majority_while_plants_join_and_one_loses_its_disk() {
    assert!(Fleet::new(4, &[&[0, 1]], &[Event::LostDisk]).check_every_state() > 100);
}

#[test]
fn no_release_misses_a_majority_while_retired_plants_return() {
    assert!(Fleet::new(4, &[&[0, 1, 2, 3]], &[Event::Retirement, Event::LostDisk]).check_every_state() > 100);
}

#[test]
fn no_release_misses_a_hold_that_a_majority_had_though_rosters_travel_faster_than_orders() {
    let holding = |holders: &[usize], fleet| Fleet { holders: holders.iter().copied().collect(), ..fleet };
    assert!(holding(&[0], Fleet::new(3, &[&[0]], &[])).check_every_state() > 10);
    for event in [Event::Retirement, Event::Revocation] {
        for holders in [[0, 1], [1, 2]] {
            assert!(holding(&holders, Fleet::new(3, &[&[0, 1, 2]], &[event])).check_every_state() > 10);
        }
    }
}

#[test]
fn no_release_misses_a_hold_that_a_majority_took_during_a_change() {
    assert!(Fleet::new(3, &[&[0]], &[Event::Hold]).check_every_state() > 100);
    for event in [Event::Retirement, Event::Revocation] {
        assert!(Fleet::new(3, &[&[0, 1, 2]], &[event, Event::Hold]).check_every_state() > 10);
        assert!(Fleet::new(3, &[&[0, 1]], &[Event::Hold, event]).check_every_state() > 10);
    }
}

#[test]
fn no_release_misses_a_hold_that_a_wiped_plant_had() {
    use Event::*;
    assert!(Fleet::new(3, &[&[0, 1]], &[Hold, Wipe, Wipe]).check_every_state() > 100);
    for event in [Retirement, Revocation] {
        for events in [[Hold, Wipe, event], [Hold, event, Wipe]] {
            assert!(Fleet::new(3, &[&[0, 1, 2]], &events).check_every_state() > 100);
        }
    }
}

#[test]
fn a_lost_disk_keeps_the_names_and_who_has_left_and_no_plant_counts() {
    let mut fleet = Fleet::new(3, &[&[0, 1, 2]], &[]);
    fleet.change(0, |it| it.retire(&[id(2)]));
    fleet.settle(&[0, 1]);
    fleet.plants[1].forget_who_counts();
    assert_eq!((names(&fleet.plants[1]).len(), fleet.plants[1].retired()), (0, [id(2)].into()));
    assert_eq!(fleet.plants[1].listing.names.len(), 3);
    fleet.settle(&[0, 1]);
    assert_eq!([0, 1].map(|plant| names(&fleet.plants[plant])), [["01"], ["01"]]);
}

#[test]
fn an_account_from_before_its_giver_counted_ends_no_doubt() {
    let mut fleet = Fleet::new(4, &[&[0, 1, 2]], &[]);
    fleet.in_doubt.insert(1, Met::new());
    fleet.hear(1, &[2, 3]);
    for _ in 0..3 {
        fleet.hear(3, &[0, 1, 2]);
        (0..3).for_each(|plant| fleet.meet(plant, &[3], false));
    }
    fleet.hear(1, &[0]);
    assert!(names(&fleet.plants[1]) == ["0123"] && !fleet.in_doubt.is_empty());
    fleet.hear(1, &[3]);
    assert!(fleet.in_doubt.is_empty());
}

#[test]
fn a_plant_that_was_retired_after_a_forced_retirement_does_not_undo_that() {
    let mut fleet = Fleet::new(6, &[&[0, 1, 2, 3, 4, 5]], &[]);
    fleet.change(0, |it| it.force_out(&[3, 4, 5].map(id), &[], 7));
    fleet.change(0, |it| it.retire(&[id(2)]));
    fleet.settle(&[0, 1]);
    fleet.settle(&[0, 1, 2]);
    assert_eq!(names(&fleet.plants[2]), ["012"]);
}

#[test]
fn fleets_that_were_founded_or_forced_apart_become_one() {
    assert!(Fleet::new(3, &[&[0, 1], &[2]], &[Event::LostDisk]).check_every_state() > 100);
    assert!(Fleet::new(4, &[&[0, 1, 2], &[3]], &[]).check_every_state() > 10);
    assert!(Fleet::new(3, &[&[0, 1, 2]], &[Event::ForcedRetirement; 2]).check_every_state() > 10);
}

#[test]
fn a_site_that_forced_the_others_out_one_by_one_retires_none_of_them_where_it_returns() {
    for met in 1..5 {
        let mut fleet = Fleet::new(5, &[&[0, 1, 2, 3, 4]], &[]);
        (1..5).for_each(|other| fleet.change(0, |it| it.force_out(&[id(other)], &[], 7)));
        assert_eq!(names(&fleet.plants[0]), ["0"]);
        fleet.settle(&[0, met]);
        assert!([0, met].iter().all(|plant| names(&fleet.plants[*plant])[0] == "01234"));
    }
}

#[test]
fn a_forced_retirement_stands_at_a_plant_that_was_only_down() {
    let mut fleet = Fleet::new(4, &[&[0, 1, 2, 3]], &[]);
    fleet.change(0, |it| it.force_out(&[id(2), id(3)], &[], 7));
    fleet.settle(&[0, 1]);
    assert_eq!(names(&fleet.plants[1]), ["01"]);
}

#[test]
fn a_replacement_counts_once_with_the_plant_that_it_replaces_and_only_when_it_has_joined() {
    let mut fleet = Fleet::new(3, &[&[0, 1, 2]], &[]);
    fleet.plants.push(Membership::new(id(3), "2", &Listing::default()));
    let allows =
        |fleet: &Fleet| fleet.plants[0].quorums()[0].allows_release(|it| [id(0), id(3)].contains(&it), |_| false);
    fleet.settle(&[0, 3]);
    assert!(!allows(&fleet) && !fleet.plants[3].counts());
    fleet.settle(&[0, 1, 3]);
    assert!(allows(&fleet) && names(&fleet.plants[0]) == ["012"]);
}

#[test]
fn a_plant_that_died_while_it_joined_gives_way_to_its_replacement() {
    let mut fleet = Fleet::new(3, &[&[0, 1]], &[]);
    fleet.settle(&[0, 2]);
    fleet.plants.push(Membership::new(id(3), "2", &Listing::default()));
    fleet.settle(&[0, 1, 3]);
    assert_eq!(fleet.plants[0].succeeded(), [id(2)].into());
    assert!(fleet.plants[0].quorums()[0].allows_release(|it| [id(0), id(3)].contains(&it), |_| false));
}

#[test]
fn the_rosters_of_earlier_releases_count_the_same_plants() {
    let (mut second, mut third) = (Vec::new(), Vec::new());
    let (mut w2, mut w3) = (Writer::new(&mut second), Writer::new(&mut third));
    // Counting, back from retirement, retired by a majority, retired by force, and joining.
    let members = [(0, false, false), (2, false, false), (1, false, true), (3, false, false), (0, true, false)];
    w2.array(members.len());
    w3.array(3).array(members.len());
    for (plant, (turns, is_joining, is_agreed)) in members.into_iter().enumerate() {
        w2.array(3).put(&id(plant)).text(&plant.to_string()).uint(turns);
        w3.array(5).put(&id(plant)).text(&plant.to_string()).uint(turns).bool(is_joining).bool(is_agreed);
    }
    w3.array(0).bool(false);
    for (note, counting, disputed) in [(second, "014", "01234"), (third, "01", "013")] {
        assert!(<(Listing, bool)>::from_cbor(&note).is_err());
        let (listing, _) = super::former::read(&note, |_| false).unwrap();
        assert_eq!(Listing::from_cbor(&listing.to_cbor()).as_ref(), Ok(&listing));
        let plant = Membership::new(id(0), "0", &listing);
        assert_eq!((names(&plant), plant.retired()), (vec![counting.to_owned()], [id(2), id(3)].into()));
        assert_eq!(names(&Membership::new(id(3), "3", &listing)), [disputed]);
    }
}

#[test]
fn a_roster_with_three_stages_counts_the_same_plants_and_awaits_no_handover_of_revoked_ones() {
    // Counting, back from retirement, retired, joining again, and counting but revoked.
    let steps = (0..).map(id).zip([1, 4, 2, 3, 1].map(|number| Step { number })).collect();
    let names = (0..5).map(|plant| (id(plant), plant.to_string())).collect();
    let note = (Listing { names, lists: [(7, List { steps, ..List::default() })].into() }, true).to_cbor();
    assert!(Saved::from_cbor(&note).is_err());
    let (listing, is_in_doubt) = super::former::read(&note, |plant| plant == id(4)).unwrap();
    let stages = Vec::from_iter(listing.lists[&7].steps.values().map(|step| step.stage()));
    assert_eq!(stages, [Stage::Counting, Stage::Counting, Stage::Retired, Stage::Joining, Stage::Retired]);
    assert!(is_in_doubt);
}

#[test]
fn a_roster_in_an_earlier_form_is_saved_anew_at_once() {
    // Back from retirement, and leaving.
    let steps = (0..).map(id).zip([7, 3].map(|number| Step { number })).collect();
    let listing = Listing { lists: [(7, List { steps, ..List::default() })].into(), ..Listing::default() };
    let (mut bench, mut fifth) = (Bench::new(Role::Plant), Vec::new());
    Writer::new(&mut fifth).array(3).uint(5).put(&listing).bool(false);
    for (note, second) in [(fifth, Stage::Leaving), ((listing, false).to_cbor(), Stage::Joining)] {
        bench.host.set_note(NOTE, &note).unwrap();
        let loaded = Roster::load(&*bench.host);
        assert!(!loaded.is_durable());
        bench.with(|roster: &mut Roster, node| {
            *roster = loaded;
            roster.advance(node);
        });
        bench.sent();
        let saved = Saved::from_cbor(&bench.host.note(NOTE).unwrap()).unwrap().listing;
        assert_eq!([0, 1].map(|plant| saved.lists[&7].stage(id(plant))), [Stage::Counting, second].map(Some));
    }
}
