//! Which plants keep this one's ticks, and how one list gives way to the next.
//!
//! An old disk names an old list. So a new list takes effect only when a quorum of each list before it has the tick that
//! declares it, and a start that believes any earlier list is led to the latest. An empty disk names none, so the first
//! list follows the *empty list*, which stands for the whole fleet and whose quorum is a majority.
//!
//! A keeper that is revoked or retired may be running all the same, and an old disk may hear it and know nothing of that.
//! So it is never taken to have a tick, and a quorum is no smaller for it while enough keepers are left to make one.

use super::PlantCore;
use super::local::Local;
use super::reach::Neighbour;
use std::collections::BTreeSet;
use twinlaw_exchange::KnownPlant;
use twinlaw_history::{Item, Keepers, Role, Site, Tip, WriterId};
use twinlaw_store::limits::KEEPER_LISTS_MAX;

/// Two of so many can be lost at once, and the other two still hand over to a new list.
pub(super) const KEEPERS_MAX: usize = 4;
/// A start can do without one keeper of a list this long. No list shrinks below it for want of plants in reach.
const KEEPERS_WITH_SPARE: usize = 3;
const QUORUM_WITH_SPARE: usize = 2;
/// The least time between declarations that only bring better keepers. It doubles while they follow each other closely.
const IMPROVE_MS_MIN: u64 = 500;
const IMPROVE_MS_MAX: u64 = 16_000;
/// Keepers give way to nearer ones if they take twice as long and this much more. An idle plant writes no tick for jitter.
const NEARER_MS_BUSY: u64 = 10;
const NEARER_MS_IDLE: u64 = 100;

type Plants = Vec<WriterId>;

/// How many of this many other plants must have a first list.
pub(in crate::core) fn majority(plants: usize) -> usize {
    plants / 2 + 1
}

/// Whether `--keeper` allows the plant of this name.
pub(in crate::core) fn may_keep(allowed: &[String], name: &str) -> bool {
    allowed.is_empty() || allowed.iter().any(|named| named == name)
}

/// What one tick declares. It repeats the lists that have yet to give way, so that a restart does not forget them.
#[derive(Clone, Default)]
pub(in crate::core) struct Declaration {
    pub(super) outgoing: Vec<Keepers>,
    pub(super) keepers: Keepers,
    /// What the plant knew of its site then.
    pub(super) site: Option<Site>,
}

impl Declaration {
    pub fn items(&self) -> impl Iterator<Item = Item> {
        let site = self.site.clone().filter(|site| *site != Site::default()).map(Box::new);
        self.outgoing.iter().cloned().chain([Keepers { site, ..self.keepers.clone() }]).map(Item::Keepers)
    }
}

#[derive(Default)]
pub(super) struct Lists {
    /// The latest list, and the earlier ones of which no quorum is known to have it yet.
    pub now: Declaration,
    /// The tick in which this start of the plant declared that list, if it has.
    pub declared_in: Option<Tip>,
    pub declared_ms: u64,
    /// How long after that a list may be declared that is only better.
    rest_ms: u64,
    /// The seal of the last declaration that this start wrote or took over.
    last_in: Option<Tip>,
    /// The seals of the declarations that this start knew of as it became ready, until they are closed.
    pub inherited: Vec<Tip>,
    /// Whether this start's latest declaration names outgoing lists.
    names_outgoing: bool,
    /// After `--start-alone`, the next list follows none.
    waived: bool,
    /// The other plants, while a list in force has too few keepers left for a quorum.
    pub fleet: Plants,
}

impl Lists {
    /// Those that a new list must follow.
    pub fn in_force(&self) -> impl Iterator<Item = &Keepers> {
        self.now.outgoing.iter().chain([&self.now.keepers]).filter(|_| !self.waived)
    }

    pub fn may_improve(&self, now_ms: u64) -> bool {
        self.now.outgoing.is_empty() && now_ms >= self.declared_ms + self.rest_ms
    }

    pub fn on_declared(&mut self, declared: Declaration, tip: Tip, now_ms: u64) {
        (self.names_outgoing, self.waived) = (!declared.outgoing.is_empty(), false);
        self.last_in = Some(tip);
        if self.declared_in.is_none() || declared.keepers != self.now.keepers {
            let rest_ms = match now_ms - self.declared_ms {
                since_ms if since_ms < self.rest_ms => self.rest_ms,
                since_ms if since_ms < 4 * self.rest_ms => 2 * self.rest_ms,
                _ => 0,
            };
            self.rest_ms = rest_ms.clamp(IMPROVE_MS_MIN, IMPROVE_MS_MAX);
            (self.now, self.declared_in, self.declared_ms) = (declared, Some(tip), now_ms);
        }
    }
}

impl PlantCore {
    /// Takes over the lists that the chain has, as this plant becomes ready.
    pub(in crate::core) fn inherit_keepers(&mut self) {
        let (snapshot, declarations) = (self.replica.store().snapshot(), self.own_declarations());
        let lists = &mut self.plant.keepers.lists;
        (lists.waived, lists.inherited) = (self.config.start_alone, declarations.iter().map(|it| it.tip).collect());
        if !self.config.start_alone {
            self.take_over_lists(Vec::new());
        }
        self.count_fleet();
        let is_plant = |name: &&String| {
            let mut known = snapshot.enrolments().chain(self.exchange.plants().map(|plant| plant.enrolment));
            known.any(|it| it.role() == Role::Plant && it.name() == *name)
        };
        for name in self.config.keepers.iter().filter(|name| !is_plant(name)) {
            tracing::warn!(name, "--keeper names no plant that this one knows of, so orders may say copies: 1");
        }
    }

    /// Puts the chain's open lists in force, and then `own`. The last is the latest, and has yet to be declared.
    fn take_over_lists(&mut self, own: Vec<Keepers>) {
        let me = self.replica.identity().id();
        let open = self.own_declarations().into_iter().filter(|it| it.is_open);
        let (open, replaced): (Vec<_>, Vec<_>) = open.partition(|it| it.plant == me);
        let lists = &mut self.plant.keepers.lists;
        (lists.last_in, lists.declared_in) = (open.last().map(|it| it.tip), None);
        let mut outgoing = Vec::from_iter(open.into_iter().flat_map(|it| it.lists).chain(own));
        if outgoing.is_empty() {
            // A copy of a replacement from before its first list believes the list of the plant that it replaces.
            outgoing.extend(replaced.into_iter().filter_map(|mut it| it.lists.pop()).chain([Keepers::default()]));
        }
        if let Some(keepers) = outgoing.pop() {
            let mut seen = BTreeSet::from([keepers.clone()]);
            outgoing.retain(|list| seen.insert(list.clone()));
            lists.now = Declaration { outgoing, keepers, site: None };
        }
    }

    /// A clone or an earlier life may have declared on top of this start's list. A copy of this disk would believe only
    /// that, so this start's list must follow it.
    fn follow_displacing_lists(&mut self) {
        let (snapshot, lists) = (self.replica.store().snapshot(), &self.plant.keepers.lists);
        let is_displaced = |last: Tip| snapshot.declarations(self.replica.identity().id()).all(|(tip, _)| tip != last);
        if lists.last_in.is_some_and(is_displaced) {
            self.take_over_lists(lists.in_force().cloned().collect());
            self.count_fleet();
        }
    }

    pub(super) fn count_fleet(&mut self) {
        let is_needed = self.plant.keepers.lists.in_force().any(|list| self.left_of(&list.plants).len() < list.quorum);
        let known = if is_needed { self.known_plants() } else { BTreeSet::new() };
        // A start does not ask the plants that this one has replaced.
        let is_other = |id: &WriterId| self.plant_name(*id) != self.replica.identity().enrolment().name();
        self.plant.keepers.lists.fleet = known.into_iter().filter_map(KnownPlant::writer).filter(is_other).collect();
    }

    /// The best plants that could keep a tick now, and those of the latest list that could. Each has the best first.
    fn candidates(&self) -> (Vec<&Neighbour>, Vec<&Neighbour>) {
        let keepers = &self.plant.keepers;
        let mut able: Vec<_> = keepers.reach.all().filter(|it| it.is_able()).collect();
        // A list with a plant and its replacement would lose both with one fault.
        let mut names = BTreeSet::new();
        able.sort_by_key(|it| !keepers.lists.now.keepers.plants.contains(&it.id));
        able.retain(|it| self.exchange.plant_name(it.id).is_none_or(|name| names.insert(name)));
        // Plants that are all slow must not keep passing their keepers on to each other.
        let minds_lateness = keepers.lists.may_improve(self.now.steady_ms);
        if minds_lateness && able.iter().any(|plant| !keepers.late.contains(&plant.id)) {
            able.retain(|plant| !keepers.late.contains(&plant.id));
        }
        // Among equals each plant takes those after its own id, or a whole site would have the same keepers and replace them at once.
        let own = self.replica.identity().id();
        let rank = |it: &&Neighbour| {
            (keepers.late.contains(&it.id), !it.ready, it.round_trip_ms.unwrap_or(u64::MAX), it.id < own, it.id)
        };
        let mut current: Vec<_> =
            able.iter().copied().filter(|it| keepers.lists.now.keepers.plants.contains(&it.id)).collect();
        if able.len() > KEEPERS_MAX {
            able.select_nth_unstable_by_key(KEEPERS_MAX, rank);
            able.truncate(KEEPERS_MAX);
        }
        [&mut able, &mut current].into_iter().for_each(|plants| plants.sort_by_key(rank));
        (able, current)
    }

    /// A plant that is revoked, retired, or replaced by a new enrolment of its name, has no place in a new list.
    pub(super) fn is_gone(&self, id: WriterId) -> bool {
        self.exchange.is_gone(id) || self.plant.keepers.reach.successor(id) != id
    }

    /// Those of these plants that count. A start hears a replacement in place of the plant that it replaces.
    fn left_of(&self, plants: &[WriterId]) -> BTreeSet<WriterId> {
        let successors = plants.iter().map(|id| self.plant.keepers.reach.successor(*id));
        successors.filter(|id| !self.exchange.is_gone(*id)).collect()
    }

    /// Whether a quorum of `list` passes `test`. If too few keepers are left for one, all of those must pass, and so
    /// must a majority of the other plants.
    pub(super) fn has_quorum(&self, list: &Keepers, test: impl Fn(WriterId) -> bool) -> bool {
        let passing = |plants: &BTreeSet<WriterId>| plants.iter().filter(|id| test(**id)).count();
        let (left, needed) = (self.left_of(&list.plants), list.quorum);
        if left.len() >= needed {
            return passing(&left) >= needed;
        }
        let fleet = self.left_of(&self.plant.keepers.lists.fleet);
        passing(&left) == left.len() && passing(&fleet) >= majority(fleet.len())
    }

    /// Whether a tick could count as copied now, under the latest list or a new one, with the plants that pass `test`.
    pub(super) fn quorum_in_reach(&self, test: fn(&Neighbour) -> bool) -> bool {
        let keepers = &self.plant.keepers;
        let in_reach = |id| keepers.reach.get(id).is_some_and(|plant| plant.can_write && test(plant));
        keepers.lists.in_force().all(|list| self.has_quorum(list, in_reach))
    }

    /// What the next tick should declare, if anything. An idle plant declares too: a list is made while the fleet is in
    /// reach, and a keeper that has gone is replaced so that the plant can start again without it.
    pub(in crate::core) fn keepers_to_declare(&mut self, orders_queued: bool) -> Option<Declaration> {
        let (now_ms, keepers) = (self.now.steady_ms, &mut self.plant.keepers);
        let busy = orders_queued || keepers.uncopied() > 0;
        if !busy && now_ms < self.plant.rest_until_ms {
            return None;
        }
        let may_choose = std::mem::take(&mut keepers.has_looked);
        if busy {
            self.follow_displacing_lists();
        }
        let lists = &self.plant.keepers.lists;
        let (Declaration { outgoing, keepers: latest, .. }, sites) = (&lists.now, &self.plant.keepers.sites);
        let can_hand_over = || self.quorum_in_reach(|plant| plant.responsive);
        if may_choose
            && outgoing.len() + 2 <= KEEPER_LISTS_MAX
            && let Some(next) = self.better_list(busy).filter(|_| can_hand_over())
        {
            let outgoing = lists.in_force().filter(|list| **list != next).cloned().collect();
            return Some(Declaration { outgoing, keepers: next, site: sites.own.clone() });
        }
        let due = match lists.declared_in {
            // Each start declares anew, since only a tick of its own shows what a keeper has of this branch.
            None => {
                !latest.plants.is_empty() && (busy || !outgoing.is_empty() || sites.is_due(busy)) && can_hand_over()
            }
            Some(_) => outgoing.is_empty() && (lists.names_outgoing || (may_choose && sites.is_due(busy))),
        };
        due.then(|| Declaration { site: sites.own.clone(), ..lists.now.clone() })
    }

    /// The plants that bring a list up to three names, the best first, though they may not vouch yet or may be away. A
    /// shorter list could not be replaced if one of its keepers died, and this plant could not start. There are none
    /// unless the fleet has three such plants, and two of them could answer for a tick now.
    fn fillers(&self) -> Plants {
        let (lists, reach) = (&self.plant.keepers.lists, &self.plant.keepers.reach);
        // A first list waits for a majority in any case, so plants that are still catching up cost it nothing.
        let is_first = lists.waived || lists.in_force().any(|list| list.plants.is_empty());
        let answers = |id| reach.get(id).is_some_and(|it| it.responsive && it.can_write && (it.ready || is_first));
        let allowed = self.exchange.other_plants().iter().filter(|(_, name)| may_keep(&self.config.keepers, name));
        let mut plants: Vec<_> = allowed.filter(|(id, _)| !self.is_gone(**id)).collect();
        plants
            .sort_by_key(|(id, _)| (!answers(**id), !lists.now.keepers.plants.contains(id), reach.get(**id).is_none()));
        // A plant and its replacement are one.
        let mut names = BTreeSet::new();
        plants.retain(|(_, name)| names.insert(*name));
        let is_enough = plants.len() >= KEEPERS_WITH_SPARE && answers(*plants[QUORUM_WITH_SPARE - 1].0);
        plants.into_iter().filter(|_| is_enough).map(|(id, _)| *id).collect()
    }

    fn better_list(&self, busy: bool) -> Option<Keepers> {
        match self.local_list() {
            Local::NotDue => self.nearest_list(busy),
            Local::Stays => None,
            Local::Better(list) => Some(list),
        }
    }

    fn nearest_list(&self, busy: bool) -> Option<Keepers> {
        let (keepers, list) = (&self.plant.keepers, &self.plant.keepers.lists.now.keepers);
        let latest = &list.plants;
        let (best, current) = self.candidates();
        best.first()?;
        let broken = current.len() < latest.len().max(1) || list.quorum > QUORUM_WITH_SPARE;
        let short = latest.len() < KEEPERS_WITH_SPARE && (latest.len() < best.len() || !self.fillers().is_empty());
        // The slowest of the quorum sets the time to a receipt.
        let cost_ms = |plant: &Neighbour| if plant.ready { plant.round_trip_ms.unwrap_or(1_000) } else { 1_000 };
        let slowest = list.quorum - 1;
        let margin_ms = if busy { NEARER_MS_BUSY } else { NEARER_MS_IDLE };
        let nearer = || 2 * cost_ms(best[slowest]) + margin_ms < cost_ms(current[slowest]);
        let rested = keepers.lists.may_improve(self.now.steady_ms);
        let longer =
            || best.len() > current.len() && (rested || keepers.uncopied.most_copies_wanted() > 1 + current.len());
        if !(broken || short || longer() || (rested && nearer())) {
            return None;
        }
        let mut next: Plants = best.iter().map(|plant| plant.id).collect();
        let may_stay = |id: WriterId| may_keep(&self.config.keepers, &self.plant_name(id));
        let stays = |id: &WriterId| !next.contains(id) && !self.is_gone(*id) && may_stay(*id);
        let absent: Plants = latest.iter().copied().filter(stays).collect();
        if next.len() + absent.len() >= KEEPERS_WITH_SPARE {
            // With one plant in reach no list of this length can count a tick, so the present one may as well stay.
            if next.len() < QUORUM_WITH_SPARE {
                return None;
            }
            next.extend(absent.into_iter().take(KEEPERS_WITH_SPARE.saturating_sub(next.len())));
        } else {
            let others: Plants = self.fillers().into_iter().filter(|id| !next.contains(id)).collect();
            next.extend(others.into_iter().take(KEEPERS_WITH_SPARE - next.len()));
        }
        next.sort_unstable();
        Some(Keepers::new(next)).filter(|next| next != list)
    }
}
