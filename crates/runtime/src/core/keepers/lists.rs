//! Which plants keep this one's ticks, and how one list gives way to the next.
//!
//! An old disk names an old list. So a new list takes effect only when a quorum of each list before it has the tick that
//! declares it, and a start that believes any earlier list is led to the latest. An empty disk names none, so the first
//! list follows the *empty list*, which stands for the whole fleet and whose quorum is a majority.

use super::Core;
use std::collections::BTreeSet;
use twinlaw_exchange::{KnownPlant, PlantLink};
use twinlaw_history::{Item, Role, Tip, WriterId};
use twinlaw_store::limits::KEEPER_LISTS_MAX;

/// Two of so many can be lost at once, and the other two still hand over to a new list.
pub(super) const KEEPERS_MAX: usize = 4;
/// A start can do without one keeper of a list this long. No list shrinks below it for want of plants in reach.
const KEEPERS_WITH_SPARE: usize = 3;
/// The least time between declarations that only bring better keepers.
const IMPROVE_MS: u64 = 1_000;

type List = Vec<WriterId>;

/// How many of this many keepers must have a tick.
pub(in crate::core) fn quorum(keepers: usize) -> usize {
    if keepers < KEEPERS_WITH_SPARE { 1 } else { 2 }
}

/// How many of this many other plants must have a first list.
pub(in crate::core) fn majority(plants: usize) -> usize {
    plants / 2 + 1
}

/// What one tick declares. It repeats the lists that have yet to give way, so that a restart does not forget them.
#[derive(Clone, Default)]
pub(in crate::core) struct Declaration {
    pub(super) outgoing: Vec<List>,
    pub(super) keepers: List,
}

impl Declaration {
    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.outgoing.iter().chain([&self.keepers]).cloned().map(Item::Keepers)
    }
}

#[derive(Default)]
pub(super) struct Lists {
    /// The latest list, and the earlier ones of which no quorum is known to have it yet.
    pub now: Declaration,
    /// The tick in which this start of the plant declared that list, if it has.
    pub declared_in: Option<Tip>,
    pub declared_ms: u64,
    /// This start's latest declaration, and whether it names outgoing lists.
    repeated_in: Option<Tip>,
    names_outgoing: bool,
    /// After `--start-alone`, the next list follows none.
    waived: bool,
    /// The plants that the empty list stands for, while it matters.
    fleet: List,
}

impl Lists {
    pub fn members<'a>(&'a self, list: &'a [WriterId]) -> &'a [WriterId] {
        if list.is_empty() { &self.fleet } else { list }
    }

    /// Those that a new list must follow.
    fn in_force(&self) -> impl Iterator<Item = &List> {
        self.now.outgoing.iter().chain([&self.now.keepers]).filter(|_| !self.waived)
    }

    pub fn on_declared(&mut self, declared: Declaration, tip: Tip, now_ms: u64) {
        (self.repeated_in, self.names_outgoing, self.waived) = (Some(tip), !declared.outgoing.is_empty(), false);
        if self.declared_in.is_none() || declared.keepers != self.now.keepers {
            (self.now, self.declared_in, self.declared_ms) = (declared, Some(tip), now_ms);
        }
    }
}

impl Core {
    /// Takes over the lists that the chain has, as this plant becomes ready.
    pub(in crate::core) fn inherit_keepers(&mut self) {
        let (snapshot, keepers) = (self.replica.store().snapshot(), &mut self.plant.keepers);
        (keepers.lists.waived, keepers.ready_ms) = (self.config.start_alone, self.now.steady_ms);
        let declared = snapshot.declaration(self.replica.identity().id()).filter(|_| !self.config.start_alone);
        if let Some((latest, outgoing)) = declared.and_then(|(_, lists)| lists.split_last()) {
            keepers.lists.now = Declaration { outgoing: outgoing.to_vec(), keepers: latest.clone() };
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

    pub(super) fn count_fleet(&mut self) {
        if self.plant.keepers.lists.in_force().any(Vec::is_empty) {
            let writer = |known| if let KnownPlant::Writer(id) = known { Some(id) } else { None };
            self.plant.keepers.lists.fleet = self.known_plants().into_iter().filter_map(writer).collect();
        }
    }

    pub(super) fn may_keep(&self, name: &str) -> bool {
        self.config.keepers.is_empty() || self.config.keepers.iter().any(|named| named == name)
    }

    /// The plants that could keep a tick now, best first.
    pub(super) fn candidates(&self) -> Vec<PlantLink<'_>> {
        let keepers = &self.plant.keepers;
        let mut candidates: Vec<_> = (self.exchange.plants())
            .filter(|plant| plant.responsive && !keepers.failed.contains(&plant.enrolment.id()))
            .filter(|plant| plant.standing.vouches && self.may_keep(plant.enrolment.name()))
            .collect();
        // Among equals each plant takes those after its own id, or a whole site would have the same keepers and replace them at once.
        let own = self.replica.identity().id();
        candidates.sort_by_key(|plant| {
            let id = plant.enrolment.id();
            (keepers.late.contains(&id), !plant.ready, plant.round_trip_ms.unwrap_or(u64::MAX), id < own, id)
        });
        // A plant may have two links, and so may a clone of it.
        let mut listed = BTreeSet::new();
        candidates.retain(|plant| listed.insert(plant.enrolment.id()));
        candidates
    }

    /// A plant that is revoked, or replaced by a new enrolment of its name, will never be heard again.
    fn is_gone(&self, id: WriterId) -> bool {
        let snapshot = self.replica.store().snapshot();
        let name = snapshot.enrolment(id).map(|enrolment| enrolment.name());
        let mut namesakes = self.exchange.plants().filter(|plant| Some(plant.enrolment.name()) == name).peekable();
        snapshot.is_revoked(id) || (namesakes.peek().is_some() && namesakes.all(|plant| plant.enrolment.id() != id))
    }

    /// Whether a quorum of `list` passes `test`. Nothing waits for a plant that is gone.
    pub(super) fn has_quorum(&self, list: &[WriterId], test: impl Fn(WriterId) -> bool) -> bool {
        let members = self.plant.keepers.lists.members(list);
        let needed = if list.is_empty() { majority(members.len()) } else { quorum(members.len()) };
        let (passed, others): (Vec<WriterId>, Vec<_>) = members.iter().partition(|id| test(**id));
        passed.len() >= needed || passed.len() + others.into_iter().filter(|id| self.is_gone(*id)).count() >= needed
    }

    /// Whether a tick could count as copied now, under the latest list or a new one.
    pub(super) fn quorums_in_reach(&self) -> bool {
        let keepers = &self.plant.keepers;
        let in_reach = |id| {
            !keepers.failed.contains(&id) && self.exchange.plants().any(|it| it.responsive && it.enrolment.id() == id)
        };
        keepers.lists.in_force().all(|list| self.has_quorum(list, in_reach))
    }

    /// What the next tick should declare, if anything. An idle plant declares too: a list is made while the fleet is in
    /// reach, and a keeper that has gone is replaced so that the plant can start again without it.
    pub(in crate::core) fn keepers_to_declare(&self, orders_queued: bool) -> Option<Declaration> {
        let (keepers, lists) = (&self.plant.keepers, &self.plant.keepers.lists);
        let busy = orders_queued || !keepers.uncopied.is_empty();
        if !busy && self.now.steady_ms < self.plant.rest_until_ms {
            return None;
        }
        let Declaration { outgoing, keepers: latest } = &lists.now;
        let has_room = outgoing.len() + 2 <= KEEPER_LISTS_MAX;
        if let Some(next) = self.better_list(busy).filter(|_| has_room && self.quorums_in_reach()) {
            let outgoing = lists.in_force().filter(|list| **list != next).cloned().collect();
            return Some(Declaration { outgoing, keepers: next });
        }
        let due = match lists.declared_in {
            // Each start declares anew, since only a tick of its own shows what a keeper has of this branch.
            None => !latest.is_empty() && (busy || !outgoing.is_empty()) && self.quorums_in_reach(),
            Some(_) => (lists.names_outgoing && outgoing.is_empty()) || (orders_queued && self.is_outranked()),
        };
        due.then(|| lists.now.clone())
    }

    /// A start believes the declaration with the highest seal. If that is on a branch from an earlier life, each tick
    /// repeats this life's until it has passed it.
    fn is_outranked(&self) -> bool {
        let highest = self.replica.store().snapshot().declaration(self.replica.identity().id()).map(|(tip, _)| tip);
        highest > self.plant.keepers.lists.repeated_in
    }

    fn better_list(&self, busy: bool) -> Option<List> {
        let (keepers, latest) = (&self.plant.keepers, &self.plant.keepers.lists.now.keepers);
        let mut candidates = self.candidates();
        let prompt = candidates.iter().filter(|plant| !keepers.late.contains(&plant.enrolment.id())).count();
        if prompt > 0 {
            candidates.truncate(prompt);
        }
        let best = candidates.get(..candidates.len().clamp(1, KEEPERS_MAX))?;
        let current: Vec<_> = candidates.iter().filter(|plant| latest.contains(&plant.enrolment.id())).collect();
        let broken = current.len() < latest.len().max(1);
        let short = latest.len() < best.len().min(KEEPERS_WITH_SPARE);
        let wants_more =
            keepers.uncopied.iter().any(|it| it.submitted.order.min_copies() > Some(1 + current.len() as u32));
        // The slowest of the quorum sets the time to a receipt.
        let cost_ms = |plant: &PlantLink<'_>| if plant.ready { plant.round_trip_ms.unwrap_or(1_000) } else { 1_000 };
        let slowest = quorum(latest.len()) - 1;
        let nearer = || busy && 2 * cost_ms(&best[slowest]) + 10 < cost_ms(current[slowest]);
        let rested = wants_more || self.now.steady_ms >= keepers.lists.declared_ms + IMPROVE_MS;
        if !(broken || short || (rested && (best.len() > current.len() || nearer()))) {
            return None;
        }
        let mut next: List = best.iter().map(|plant| plant.enrolment.id()).collect();
        let stays = |id: &WriterId| !next.contains(id) && !self.is_gone(*id) && self.may_keep(&self.plant_name(*id));
        let absent: List = latest.iter().copied().filter(stays).collect();
        if next.len() + absent.len() >= KEEPERS_WITH_SPARE {
            // With one plant in reach no list of this length can count a tick, so the present one may as well stay.
            if next.len() < quorum(KEEPERS_WITH_SPARE) {
                return None;
            }
            next.extend(absent.into_iter().take(KEEPERS_WITH_SPARE.saturating_sub(next.len())));
        }
        next.sort_unstable();
        (next != *latest).then_some(next)
    }
}
