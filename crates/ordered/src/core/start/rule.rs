//! Whom a start must hear, so that it misses no tick which it answered with copies. Nothing here has a clock or a link.
//!
//! It hears other plants until no quorum of its latest list could be hiding a tick. A keeper could hide one if it has not
//! been heard, or does not vouch for this plant. So could one that has restarted since it last met this plant ready, because
//! a snapshot leaves no trace. Such keepers are believed only if no keeper is missing, or in the two cases in which a large
//! site must start by itself. A plant that has heard every plant that it knows is done in any case, which is how a fleet
//! starts from empty disks.

use super::listed;
use crate::core::keepers::{majority, may_keep};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::Standing;

/// By name, since a plant that was lost may have been replaced by a new enrolment.
pub(super) type Heard = BTreeMap<String, Standing>;

/// A list of keepers that may be in force.
pub(super) struct List {
    /// Those that are not revoked or retired, and how many are.
    pub left: Vec<String>,
    pub gone: usize,
    pub quorum: usize,
}

#[derive(Default)]
pub(super) struct Facts<'a> {
    pub heard: Heard,
    /// Every other plant that is known, and those of them that count.
    pub plants: BTreeSet<String>,
    pub counting: BTreeSet<String>,
    /// Those at this plant's site.
    pub mates: BTreeSet<String>,
    /// The plants of which the history has a tick.
    pub ticked: BTreeSet<&'a str>,
    /// Each `--peer` at which nobody has answered.
    pub addresses: Vec<String>,
    /// More of those have been silent than the plants that were heard could account for.
    pub doubts_fleet: bool,
    /// This plant's own, and those of the plants that it replaces.
    pub lists: Vec<List>,
    /// As `--keeper` gives them.
    pub allowed: &'a [String],
    pub missing_cause: Option<String>,
    pub is_established: bool,
    pub has_lost_store: bool,
    pub has_tick: bool,
    pub has_declared: bool,
}

impl List {
    /// The plants that must yet be heard for this list's sake, with the reason.
    fn awaited(&self, Facts { heard, mates, .. }: &Facts<'_>, unheard: &[&String]) -> Option<String> {
        let doubted = self.left.iter().filter(|name| !heard.get(*name).is_some_and(|it| it.vouches));
        let (emptied, absent): (Vec<_>, Vec<_>) = doubted.partition(|name| heard.contains_key(*name));
        let why = match emptied.is_empty() {
            true => String::new(),
            false => format!(", since the disk of {} may have lost what it kept", listed(emptied.clone())),
        };
        // A keeper that is gone may have been one of a tick's quorum, and can never be heard.
        let beyond = |believed: usize| self.quorum.saturating_sub(believed + self.gone);
        let spare = beyond(1).min(1);
        if emptied.len() > spare {
            return Some(format!("{}{why}", listed(unheard.iter().copied())));
        }
        if let needed @ 1.. = (emptied.len() + absent.len()).saturating_sub(spare) {
            return Some(format!("{needed} of its keepers {}{why}", listed(absent)));
        }
        let has_restarted = |name: &&String| heard.get(*name).is_some_and(|it| it.vouches && !it.is_unbroken);
        let restarted = Vec::from_iter(self.left.iter().filter(has_restarted));
        let missing = emptied.len() + absent.len();
        if missing == 0 || missing + restarted.len() <= beyond(1) {
            return None;
        }
        let is_local = beyond(2) > 0 && self.left.iter().filter(|name| mates.contains(*name)).count() >= self.quorum;
        let is_link_down = unheard.iter().all(|name| !mates.contains(*name));
        if is_local && emptied.is_empty() && (unheard.len() == 1 || is_link_down) {
            return None;
        }
        let restarted = format!("{} restarted too and may have an old disk", listed(restarted));
        Some(match absent.is_empty() {
            false => format!("its keeper {}, since {restarted}", listed(absent)),
            true => format!("{}{why}, and {restarted}", listed(unheard.iter().copied())),
        })
    }
}

impl Facts<'_> {
    /// The plants that must yet be heard, with the reason.
    pub fn awaited(&self) -> Option<String> {
        let is_unheard = |name: &&String| !self.heard.contains_key(*name);
        let unheard = Vec::from_iter(self.plants.iter().filter(is_unheard).chain(&self.addresses));
        if unheard.is_empty() {
            return None;
        }
        if let Some(cause) = &self.missing_cause {
            return Some(format!("{}, which may have a cause of its own ticks: {cause}", listed(unheard)));
        }
        let allowed = Vec::from_iter(unheard.iter().copied().filter(|name| may_keep(self.allowed, name)));
        if let Some(why) = self.why_no_list_leads().filter(|_| !allowed.is_empty()) {
            return Some(format!("{}, since {why}", listed(allowed)));
        }
        // A new folder looks just like a copy from before the first tick, whose first list snapshots have taken from others.
        let counting = Vec::from_iter(self.counting.iter().filter(is_unheard));
        if self.lists.is_empty() && !self.has_tick && !counting.is_empty() {
            return Some(format!("{}, since a plant with no tick must hear every plant that counts", listed(counting)));
        }
        let of_lists = self.lists.iter().find_map(|list| list.awaited(self, &unheard));
        let too_few = || format!("{}, since too few plants can say what it may have lost", listed(unheard.clone()));
        of_lists.or_else(|| (!self.has_heard_half(unheard.len() - self.addresses.len())).then(too_few))
    }

    /// Why any plant that may keep this one's ticks could be the only one that is left with its latest list.
    fn why_no_list_leads(&self) -> Option<&'static str> {
        if self.lists.iter().any(|list| list.gone >= list.quorum) {
            return Some("the keepers that could name its latest keepers are revoked or retired");
        }
        // A plant declares keepers as soon as it can. A majority had that list, but snapshots may have taken it from some.
        let has_run = self.is_established || self.has_lost_store || self.has_tick;
        (self.lists.is_empty() && has_run).then_some("it has run before, and finds no list of its keepers")
    }

    /// A first list takes effect only once a majority has it, and so does one that follows keepers who are all gone. A disk
    /// that was empty also needs the other plants' first lists, since it may have been one of such a majority.
    fn has_heard_half(&self, away: usize) -> bool {
        if self.is_established && !self.lists.is_empty() && self.lists.iter().all(|list| !list.left.is_empty()) {
            return true;
        }
        let established = self.heard.values().filter(|it| it.established).count();
        // A silent `--peer` may be another address of a plant that is away. If none is, the plants that were heard do
        // not know the whole fleet. That stays so when a plant answers there, until it has been heard too.
        let is_doubted = self.addresses.len() > away || (self.doubts_fleet && established < 2);
        let new = self.heard.iter().filter(|(name, it)| !it.established && !self.ticked.contains(&***name)).count();
        let needed = match self.is_established || (self.has_declared && !self.lists.is_empty()) {
            true => self.plants.len().div_ceil(2).max(1),
            false => majority(self.plants.len().saturating_sub(new)),
        };
        !is_doubted && established >= needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What has become of a keeper since it could have been given a tick.
    #[derive(Debug, Clone, Copy, PartialEq, Eq)]
    enum Fate {
        Running,
        Restarted,
        RolledBack,
        Wiped,
        Silent,
        Revoked,
    }
    use Fate::*;

    /// A plant's company: first its keepers, of which the first `mates` are at its site, and then a mate and a plant elsewhere.
    #[derive(Debug, Clone, Copy)]
    struct Shape {
        keepers: usize,
        quorum: usize,
        mates: usize,
    }

    impl Shape {
        fn is_mate(self, place: usize) -> bool {
            place < self.mates || place == self.keepers
        }

        /// Whether the plant starts from an old disk.
        fn starts(self, fates: &[Fate]) -> bool {
            let names = |test: &dyn Fn(usize) -> bool| {
                Vec::from_iter(
                    (0..fates.len()).filter(|it| fates[*it] != Revoked && test(*it)).map(|it| it.to_string()),
                )
            };
            let left = names(&|place| place < self.keepers);
            let standing =
                |fate| Standing { vouches: fate != Wiped, is_unbroken: fate == Running, ..Standing::default() };
            let heard = fates.iter().enumerate().filter(|(_, fate)| ![Silent, Revoked].contains(fate));
            let facts = Facts {
                heard: heard.map(|(place, fate)| (place.to_string(), standing(*fate))).collect(),
                plants: BTreeSet::from_iter(names(&|_| true)),
                mates: BTreeSet::from_iter(names(&|place| self.is_mate(place))),
                lists: vec![List { gone: self.keepers - left.len(), left, quorum: self.quorum }],
                is_established: true,
                has_tick: true,
                ..Facts::default()
            };
            facts.awaited().is_none()
        }
    }

    const SITE_OF_FIVE: Shape = Shape { keepers: 4, quorum: 3, mates: 4 };
    const ONE_KEEPER_ELSEWHERE: Shape = Shape { mates: 3, ..SITE_OF_FIVE };

    #[test]
    fn a_start_misses_a_tick_only_if_snapshots_took_it_from_each_keeper_or_from_all_that_a_large_site_can_wait_for() {
        const FATES: [Fate; 6] = [Running, Restarted, RolledBack, Wiped, Silent, Revoked];
        let usual = [(1, 1), (2, 1), (3, 2), (4, 2)].map(|(keepers, quorum)| Shape { keepers, quorum, mates: keepers });
        for shape in usual.into_iter().chain([SITE_OF_FIVE, ONE_KEEPER_ELSEWHERE]) {
            let size = shape.keepers as u32;
            for number in 0..4 * FATES.len().pow(size) {
                let keepers = (0..size).map(|place| FATES[number / 4 / FATES.len().pow(place) % FATES.len()]);
                let fates =
                    Vec::from_iter(keepers.chain([1, 2].map(|bit| if number & bit == 0 { Silent } else { Restarted })));
                let silent = Vec::from_iter((0..fates.len()).filter(|place| fates[*place] == Silent));
                let must_start =
                    shape.quorum == 3 && (silent.len() == 1 || !silent.iter().any(|it| shape.is_mate(*it)));
                for holders in (0..1_u32 << size).filter(|set| set.count_ones() as usize >= shape.quorum) {
                    let holding = || fates.iter().enumerate().filter(|(place, _)| holders >> place & 1 == 1);
                    let count = |wanted: &[Fate]| holding().filter(|(_, fate)| wanted.contains(fate)).count();
                    let is_hidden = count(&[Wiped]) == 0
                        && count(&[RolledBack]) > count(&[Silent])
                        && (count(&[Silent]) == 0 || must_start);
                    let is_missed = !silent.is_empty() && count(&[Running, Restarted]) == 0 && shape.starts(&fates);
                    assert!(!is_missed || is_hidden, "{fates:?} {shape:?} {holders:b}");
                }
            }
        }
    }

    #[test]
    fn after_a_power_cut_only_a_large_site_starts_beside_a_dead_keeper_or_with_no_link() {
        let usual = Shape { quorum: 2, ..SITE_OF_FIVE };
        let one_dead = [Silent, Restarted, Restarted, Restarted, Restarted, Running];
        assert!(usual.starts(&[Silent, Running, Running, Running, Silent, Silent]) && !usual.starts(&one_dead));
        assert!(SITE_OF_FIVE.starts(&one_dead) && ONE_KEEPER_ELSEWHERE.starts(&one_dead));
        assert!(SITE_OF_FIVE.starts(&[Restarted, Restarted, Restarted, Restarted, Silent, Silent]));
        assert!(SITE_OF_FIVE.starts(&[Silent, Restarted, Running, Running, Silent, Silent]));
        assert!(ONE_KEEPER_ELSEWHERE.starts(&[Restarted, Restarted, Restarted, Silent, Restarted, Silent]));
    }

    #[test]
    fn a_plant_with_no_tick_waits_for_each_plant_that_counts_and_for_no_other() {
        let names = |names: &[&str]| BTreeSet::from_iter(names.iter().map(|name| (*name).to_owned()));
        let established = Standing { established: true, ..Standing::default() };
        let mut facts = Facts {
            heard: names(&["a", "b", "c"]).into_iter().map(|name| (name, established)).collect(),
            plants: names(&["a", "b", "c", "dead"]),
            counting: names(&["a", "b", "c"]),
            ..Facts::default()
        };
        assert_eq!(facts.awaited(), None);
        facts.counting.insert("dead".to_owned());
        assert!(facts.awaited().unwrap().starts_with("dead, since"));
    }
}
