//! Deciding when a deferred suffix has waited long enough for the packs of its causes, so that a plant adopts them.
//!
//! An adoption does no harm if the packs come later, but until then it shows only some lanes of their shifts and
//! orders. So a plant waits until every other plant has had time to send them, or long for one that is out of reach.

use crate::held::room::Waiting;
use crate::message::ChainTip;
use crate::{Class, Commit, Exchange, Host};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Role, WriterId};
use twinlaw_store::Verified;

/// How long a suffix waits while every plant is in reach, and how long at most. One that lacks a cause waits the longest,
/// since its writer may yet bring it.
const ALL_IN_REACH_MS: u64 = 15_000;
const PATIENCE_MS: u64 = 600_000;
/// Each plant waits up to this much longer, so that of those that hold one suffix, most see another's adoption first.
const STAGGER_MS: u64 = 3_000;
/// The gap between looks, and that after an adoption, which may allow the next.
const LOOK_MS: u64 = 1_000;
const AGAIN_MS: u64 = 100;
/// The suffixes that one adoption is for. They may rest on younger ones, so it doubles while nothing comes of it.
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_DOUBLINGS_MAX: u32 = 3;
/// The most adopted parts that the status names.
const NAMED_PARTS_MAX: usize = 1_000;

/// What a plant holds unadmitted, when some of it has waited too long.
pub struct Orphans {
    /// Suffixes whose causes should be adopted now.
    pub overdue: Vec<Arc<Verified>>,
    /// Others whose causes are all here. They will be admitted or adopted whole in their turn.
    pub later: Vec<Arc<Verified>>,
    /// Lanes with proofs.
    pub causes: Vec<Arc<Verified>>,
    /// Writers whose packs are on their way.
    pub coming: BTreeSet<WriterId>,
    /// The overdue suffixes lack a cause that no node has given. Their other runs should be adopted without it.
    pub in_pieces: bool,
}

/// What came of some [`Orphans`].
pub enum Adopted {
    Entries { count: u64, parts: BTreeSet<String> },
    Nothing,
    Failed,
}

#[derive(Default)]
pub(crate) struct Vigil {
    /// Since when every plant has been in reach, as far as this was looked at.
    in_reach_ms: Option<u64>,
    stagger_ms: u64,
    look_ms: u64,
    /// A look or an adoption is under way.
    busy: bool,
    due: Option<Orphans>,
    /// The suffixes that are being adopted in pieces.
    giving_up: Vec<ChainTip>,
    /// An adoption has come since the stranded suffixes were tried. More of their runs may have their causes now.
    pub has_news: bool,
    /// Tries since the last adoption.
    fruitless: u32,
    pub adopted_entries: u64,
    pub adopted_parts: BTreeSet<String>,
}

impl Exchange {
    /// The caller adopts what it can of them, and then calls [`Exchange::orphans_done`].
    pub fn take_orphans(&mut self) -> Option<Orphans> {
        self.held.vigil.due.take()
    }

    pub fn orphans_done(&mut self, adopted: Adopted) {
        let vigil = &mut self.held.vigil;
        let giving_up = std::mem::take(&mut vigil.giving_up);
        (vigil.busy, vigil.fruitless, vigil.look_ms) =
            (false, vigil.fruitless.saturating_add(1), self.now.steady_ms + LOOK_MS);
        match adopted {
            Adopted::Entries { count, parts } => {
                tracing::warn!(entries = count, parts = parts.len(), "adopted entries whose packs did not come");
                (vigil.fruitless, vigil.look_ms) = (0, self.now.steady_ms + AGAIN_MS);
                vigil.adopted_entries += count;
                for part in parts {
                    if vigil.adopted_parts.len() < NAMED_PARTS_MAX {
                        vigil.adopted_parts.insert(part);
                    }
                }
            }
            Adopted::Nothing => {
                for key in giving_up {
                    self.held.room.get_mut(&key).into_iter().for_each(|waiting| waiting.support.is_given_up = true);
                }
                self.note_stranded();
            }
            Adopted::Failed => {}
        }
    }

    /// A tablet whose chain grows on another branch while its suffix waits has lost its disk, and may never come here again.
    pub(crate) fn note_other_life(&mut self, Commit { suffix, .. }: &Commit) {
        let Some(seal) = suffix.seals().last().filter(|seal| seal.role == Role::Tablet) else { return };
        // One that waits for an entry or a plan is next in its own branch, so that is not the one that grew.
        let passed = self.held.room.of(seal.writer).filter(|(_, it)| it.is_open() && it.awaited().is_none());
        for key in passed.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.held.room.get_mut(&key).into_iter().for_each(|waiting| waiting.support.writer_lacks = true);
        }
    }

    fn note_stranded(&self) {
        let stranded = self.held.room.all().filter(|(_, waiting)| waiting.support.is_stranded());
        let ids = stranded.map(|(_, waiting)| waiting.suffix().id()).chain(self.held.causes.leftovers.ids());
        self.held.room.by_part.set_stranded(ids.collect());
    }

    /// Whether each plant that could have the packs has shown what it holds. By name, since one may have been replaced.
    fn has_heard_all_plants(&self) -> bool {
        let heard = self.links.values().filter(|link| link.mesh && link.opening.level_sent);
        let heard: BTreeSet<_> =
            heard.filter(|link| link.is_responsive(self.now.steady_ms)).map(|link| link.peer.name()).collect();
        let known = self.view.enrolments().chain(self.held.causes.held.values().flat_map(|causes| causes.enrolments()));
        let mut plants = known.filter(|it| it.role() == Role::Plant && !self.view.is_revoked(it.id()));
        plants.all(|plant| plant.name() == self.host.identity().enrolment().name() || heard.contains(plant.name()))
    }

    pub(crate) fn sweep_orphans(&mut self) {
        self.sweep_askings();
        let now_ms = self.now.steady_ms;
        // What a lagging plant lacks is in the stream that it is fetching.
        if now_ms < self.held.vigil.look_ms || self.held.vigil.busy || self.is_lagging() {
            return;
        }
        self.held.vigil.look_ms = now_ms + LOOK_MS;
        self.tend_causes();
        self.note_stranded();
        let is_waiting = self.held.room.all().any(|(_, waiting)| waiting.is_open());
        // A tablet adopts nothing. It only has to notice when a plant has.
        if !is_waiting || (self.role == Role::Plant && !self.has_heard_all_plants()) {
            self.held.vigil.in_reach_ms = None;
        } else if self.held.vigil.in_reach_ms.is_none() {
            (self.held.vigil.in_reach_ms, self.held.vigil.stagger_ms) = (Some(now_ms), self.rng.u64(..STAGGER_MS));
        }
        let is_overdue = |waiting: &Waiting| {
            let soonest_ms =
                self.held.vigil.in_reach_ms.map_or(u64::MAX, |ms| ms.max(waiting.since_ms) + ALL_IN_REACH_MS);
            now_ms >= soonest_ms.min(waiting.since_ms + PATIENCE_MS) + self.held.vigil.stagger_ms
        };
        let mut overdue: Vec<_> = self.held.room.all().filter(|(_, it)| it.is_open() && is_overdue(it)).collect();
        overdue.sort_by_key(|(_, waiting)| waiting.since_ms);
        // One whose cause has just come is about to be admitted, and need not be adopted as well.
        if overdue.is_empty() || overdue.iter().any(|(_, it)| self.view.holds(it.missing()).unwrap_or(false)) {
            return;
        }
        let overdue: Vec<_> = overdue.into_iter().map(|(key, waiting)| (*key, waiting.suffix().clone())).collect();
        let find_held = move |host: &dyn Host| {
            let snapshot = host.store().snapshot();
            let is_held = |(key, suffix): (_, Arc<Verified>)| (key, snapshot.holds_entries(&suffix).unwrap_or(false));
            overdue.into_iter().map(is_held).partition::<Vec<_>, _>(|(_, is_held)| *is_held)
        };
        self.held.vigil.busy = true;
        self.job(Class::Bulk, find_held, |exchange, (held, unheld)| {
            held.into_iter().for_each(|(key, _)| exchange.held.room.set_adopted(&key));
            exchange.gather_orphans(unheld.into_iter().map(|(key, _)| key).collect());
        });
    }

    /// Whether an overdue suffix's writer will not bring the causes that it lacks.
    fn is_hopeless(&self, waiting: &Waiting) -> bool {
        let is_own = self.role == Role::Plant && waiting.suffix().seals().iter().all(|seal| seal.writer == self.me);
        let ahead = waiting.awaited().and_then(|key| self.held.room.get(&key));
        waiting.support.writer_lacks
            || is_own
            || self.is_back_without(waiting)
            || ahead.is_some_and(|ahead| ahead.support.is_stranded())
            || self.now.steady_ms >= waiting.since_ms + PATIENCE_MS
    }

    /// Whether this tick came before a link to its plant opened, and was not among all that the plant held then. Ticks
    /// behind a gap are not offered to their writer, so it never says that it lacks them.
    fn is_back_without(&self, waiting: &Waiting) -> bool {
        let mut later =
            self.mesh.iter().filter_map(|id| self.links.get(id)).filter(|link| link.opened_ms > waiting.since_ms);
        let is_writer = |writer| waiting.suffix().seals().iter().all(|seal| seal.writer == writer);
        later.any(|link| is_writer(link.peer.id()) && link.peer_ready && link.opening.caught_up)
    }

    /// `overdue` is oldest first.
    fn gather_orphans(&mut self, overdue: Vec<ChainTip>) {
        let is_supported = |waiting: &Waiting| waiting.is_open() && waiting.support.is_held;
        let has_news = std::mem::take(&mut self.held.vigil.has_news);
        let is_lost =
            |it: &Waiting| !it.support.is_held && if it.support.is_given_up { has_news } else { self.is_hopeless(it) };
        let overdue = overdue.iter().filter_map(|key| Some((*key, self.held.room.get(key)?)));
        let in_pieces = overdue.clone().any(|(_, waiting)| is_lost(waiting));
        let (mut batch, mut size_bytes) = (BTreeMap::new(), 0);
        for (key, waiting) in overdue.filter(|(_, it)| if in_pieces { is_lost(it) } else { is_supported(it) }) {
            if size_bytes < BATCH_BYTES << self.held.vigil.fruitless.min(BATCH_DOUBLINGS_MAX) {
                size_bytes += waiting.suffix().size_bytes();
                batch.insert(key, waiting.suffix().clone());
            }
        }
        if batch.is_empty() || !self.host.is_ready() {
            self.held.vigil.busy = false;
            return;
        }
        self.held.vigil.giving_up = batch.keys().copied().filter(|_| in_pieces).collect();
        if self.role != Role::Plant {
            return self.orphans_done(Adopted::Nothing);
        }
        let later = self.held.room.all().filter(|(key, waiting)| is_supported(waiting) && !batch.contains_key(key));
        let causes: Vec<_> = self.held.causes.held.values().cloned().collect();
        let writers = self.view.enrolments().chain(causes.iter().flat_map(|it| it.enrolments())).map(|it| it.id());
        self.held.vigil.due = Some(Orphans {
            later: later.map(|(_, waiting)| waiting.suffix().clone()).collect(),
            coming: writers.filter(|writer| !in_pieces && self.pulls.is_coming(*writer)).collect(),
            overdue: batch.into_values().collect(),
            causes,
            in_pieces,
        });
    }
}
