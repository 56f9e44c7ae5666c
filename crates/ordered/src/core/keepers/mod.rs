//! Getting each tick onto other plants' disks before its orders are answered.
//!
//! A plant declares up to four keepers in its chain. A tick counts as copied once two of them have it, or one of a list
//! of fewer than three, and a plant that starts hears from enough of them to meet any such quorum. A keeper may have only
//! shelved the tick, so its causes must be in some other plant's log as well. `local.rs` has the keepers of a large
//! site, and `sites.rs` the further copy at another site.

mod answers;
mod lists;
mod lives;
mod local;
mod map;
mod reach;
mod sites;
mod stated;

pub(super) use lists::{Declaration, majority, may_keep};
pub use stated::fold_site_name;

use super::PlantCore;
use answers::Uncopied;
use lists::Lists;
use reach::{Neighbour, Reach};
use sites::Sites;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_exchange::PlantStart;
use twinlaw_history::{SealNumber, Tip, WriterId};

const RESTING_LOOK_MS: u64 = 1_000;
const KEPT_TIPS_MAX: usize = 4;
const OWN_TICKS_MAX: usize = 4_096;

/// A plant, and the seal of one of its ticks.
type Tick = (WriterId, Tip);

/// How a keeper has a tick.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    OnDisk,
    /// In its log, and so with all its causes.
    Admitted,
}

/// What the declared keepers have of one tick.
struct Holders {
    on_disk: Vec<WriterId>,
    /// They are a quorum, of a list that has taken effect.
    quorate: bool,
    /// How many plants are known to have both it and its causes. They need not be the same plants.
    copies: usize,
}

#[derive(Default)]
pub(super) struct Keepers {
    lists: Lists,
    reach: Reach,
    sites: Sites,
    /// The latest tips that each plant has said it has, by keeper and writer.
    kept: BTreeMap<(WriterId, WriterId, Depth), VecDeque<Tip>>,
    /// Some plant has said that, or some answer has begun to wait, since the answers were last looked at.
    has_news: bool,
    /// Keepers that were late, until they next say that they have one.
    late: BTreeSet<WriterId>,
    /// Keepers that a backlog has kept from saving ticks. Each counts as unable to write until it has the tick with this number.
    behind: BTreeMap<WriterId, SealNumber>,
    /// The plants that are asked for a copy while no quorum is in reach.
    stand_ins: Vec<WriterId>,
    uncopied: Uncopied,
    /// The latest ticks of this start, each after the one before.
    ticks: VecDeque<Tip>,
    ask_ms: u64,
    look_ms: u64,
    /// The plants have been looked at since keepers were last chosen.
    has_looked: bool,
}

impl Keepers {
    /// The plants that should say when they have a tick.
    ///
    /// Each pays a commit and two packets for that. So once a list is in force, only a quorum and one spare are asked at
    /// once. The others get the tick by relay, and are asked if its orders are still waiting after a moment.
    pub fn answering(&self, by_letter: bool) -> Vec<WriterId> {
        let Declaration { outgoing, keepers: list, .. } = &self.lists.now;
        let mut keepers = list.plants.clone();
        if outgoing.is_empty() && self.lists.declared_in != self.ticks.back().copied() {
            let cost = |id: &WriterId| {
                let plant = self.reach.get(*id).filter(|it| it.responsive && it.can_write);
                plant.map(|it| {
                    (
                        self.late.contains(id) || it.unfit.is_some(),
                        !it.ready || it.lagging,
                        it.busy,
                        it.answer_ms().unwrap_or(u64::MAX),
                    )
                })
            };
            keepers.sort_by_key(|id| (cost(id).is_none(), cost(id)));
            // A large site's spare is the last of its list, so nobody else can spare a busy plant that work. A letter is no work.
            let spares_busy = list.quorum > 2 && !by_letter;
            let is_spared =
                |id: &WriterId| self.reach.get(*id).is_some_and(|it| it.lagging || (spares_busy && it.busy));
            keepers.truncate(list.quorum + usize::from(!keepers.get(list.quorum).is_some_and(is_spared)));
        }
        self.handing_over().chain(self.stand_ins.iter().chain(&self.sites.asked).copied()).chain(keepers).collect()
    }

    /// The plants whose word can let the latest list take effect.
    fn handing_over(&self) -> impl Iterator<Item = WriterId> {
        let Lists { now: Declaration { outgoing, .. }, fleet, .. } = &self.lists;
        let fleet = fleet.iter().filter(|_| !outgoing.is_empty());
        outgoing.iter().flat_map(|list| &list.plants).chain(fleet).map(|id| self.reach.successor(*id))
    }

    pub fn uncopied(&self) -> usize {
        self.uncopied.orders()
    }

    /// How much longer than its quorum's round trip the oldest answer has waited. Keepers that have fallen silent are
    /// about to be replaced or given up, so they are no sign of overload.
    pub fn lag_ms(&self, now_ms: u64) -> u64 {
        if self.uncopied() == 0 {
            return 0;
        }
        let keepers = &self.lists.now.keepers;
        let heard = keepers.plants.iter().filter_map(|id| self.reach.get(*id)).filter(|keeper| keeper.responsive);
        let round_trips: BTreeSet<_> = heard.map(|keeper| (keeper.round_trip_ms.unwrap_or(0), keeper.id)).collect();
        let slowest = round_trips.into_iter().nth(keepers.quorum - 1);
        slowest.map_or(0, |(round_trip_ms, _)| self.uncopied.wait_for_keepers_ms(now_ms).saturating_sub(round_trip_ms))
    }

    pub fn wake_ms(&self) -> Option<u64> {
        (self.uncopied() > 0).then_some(self.look_ms)
    }

    /// Whether an answer waits for a tick by this writer.
    pub fn awaits(&self, writer: WriterId) -> bool {
        self.uncopied.ticks().any(|(of, _)| of == writer)
    }

    pub fn kept(&mut self, (keeper, start): PlantStart, (writer, tip): Tick, admitted: bool) {
        for depth in std::iter::once(Depth::OnDisk).chain(admitted.then_some(Depth::Admitted)) {
            let tips = self.kept.entry((keeper, writer, depth)).or_default();
            tips.push_front(tip);
            tips.truncate(KEPT_TIPS_MAX);
        }
        self.has_news = true;
        self.sites.has_new_start |= !self.sites.stated.has_looked_at((keeper, start));
        self.late.remove(&keeper);
        if self.behind.get(&keeper).is_none_or(|number| tip.number >= *number) {
            self.behind.remove(&keeper);
            self.reach.set_can_write((keeper, start), true);
        }
    }

    /// A plant has said that it cannot take a tick, as when its disk is full.
    pub fn cannot_keep(&mut self, keeper: PlantStart) {
        self.reach.set_can_write(keeper, false);
    }

    pub fn on_tick(&mut self, tip: Tip, declared: Option<Declaration>, now_ms: u64) {
        if self.ticks.len() == OWN_TICKS_MAX {
            self.ticks.pop_front();
        }
        self.ticks.push_back(tip);
        if let Some(declared) = declared {
            self.sites.is_undeclared &= declared.site != self.sites.own;
            self.lists.on_declared(declared, tip, now_ms);
        }
    }
}

impl PlantCore {
    pub(super) fn advance_keepers(&mut self) {
        // No order may find a plant that has yet to take up what it knows of the sites.
        let sites = &self.plant.keepers.sites;
        let is_behind =
            self.replica.is_ready() && (sites.own.is_none() || (sites.has_put_off && self.plant.unanswered() > 0));
        // At rest no link has changed, and the first order finds a look overdue.
        let rests = self.exchange.is_resting() && self.plant.unanswered() == 0;
        let is_due =
            is_behind || self.now.steady_ms >= self.plant.keepers.look_ms + if rests { RESTING_LOOK_MS } else { 0 };
        if rests {
            self.plant.keepers.reach.on_unchanged(self.now.steady_ms);
        }
        if is_due {
            self.plant.keepers.look_ms = self.now.steady_ms + self.config.tuning.keepers_look_ms;
            self.look_at_plants();
        }
        if std::mem::take(&mut self.plant.keepers.sites.has_new_start) {
            self.map_sites();
        }
        if std::mem::take(&mut self.plant.keepers.has_news) || is_due {
            self.retire_outgoing();
            self.close_other_lives();
            self.answer_copied();
        }
        // A plant with no quorum must not make each order wait for the next look.
        if is_due || (self.plant.keepers.uncopied.has_unseen() && self.possible_copies(|_| true) < 2) {
            if !is_due {
                self.look_at_plants();
            }
            self.answer_uncopied();
        }
        if is_due && self.now.steady_ms >= self.plant.keepers.ask_ms {
            self.ask_silent_keepers();
        }
    }

    fn look_at_plants(&mut self) {
        let (keepers, allowed) = (&mut self.plant.keepers, &self.config.keepers);
        let (exchange, may_keep) = (&self.exchange, |name: &str| may_keep(allowed, name));
        let plants = keepers.lists.in_force().flat_map(|list| &list.plants).chain(exchange.other_plants().keys());
        let named = plants.filter_map(|id| Some((*id, exchange.plant_name(*id)?)));
        let present = exchange.plants().filter(|it| !it.has_successor);
        let relinked = keepers.reach.look(present, named, may_keep, self.now.steady_ms);
        // A keeper that comes back may have lost its disk, so what it said before no longer counts.
        let stays = |keeper: &WriterId| !relinked.contains(keeper) && keepers.reach.get(*keeper).is_some();
        keepers.kept.retain(|(keeper, ..), _| stays(keeper));
        keepers.late.retain(stays);
        keepers.has_looked = true;
        self.count_fleet();
        self.look_at_sites();
    }

    fn own(&self, tip: Tip) -> Tick {
        (self.replica.identity().id(), tip)
    }

    fn has(&self, keeper: WriterId, tick: Tick) -> bool {
        self.has_at(Depth::OnDisk, keeper, tick)
    }

    fn has_at(&self, depth: Depth, keeper: WriterId, (writer, wanted): Tick) -> bool {
        let Some(kept) = self.plant.keepers.kept.get(&(keeper, writer, depth)) else { return false };
        // Nearly always both are ticks of this start, and the index need not be read.
        let Keepers { ticks, lists, .. } = &self.plant.keepers;
        let is_new = |tip: Tip| lists.declared_in == Some(tip) || ticks.binary_search(&tip).is_ok();
        let is_logged = |kept: Tip| self.replica.store().snapshot().descends(writer, kept, wanted).is_yes();
        let descends = |kept: Tip| (is_new(kept) && is_new(wanted)) || is_logged(kept);
        kept.contains(&wanted) || kept.iter().any(|kept| kept.number > wanted.number && descends(*kept))
    }

    /// A keeper counts only if it also has the tick that declared it.
    fn holders(&self, tick: Tick) -> Holders {
        let lists = &self.plant.keepers.lists;
        let is_declared = |keeper: WriterId| lists.declared_in.is_some_and(|tip| self.has(keeper, self.own(tip)));
        let keepers = lists.now.keepers.plants.iter().copied().filter(|it| !self.exchange.has_successor(*it));
        let on_disk: Vec<_> = keepers.filter(|keeper| self.has(*keeper, tick) && is_declared(*keeper)).collect();
        let copies = match on_disk.iter().filter(|keeper| self.has_at(Depth::Admitted, **keeper, tick)).count() {
            0 => 1 + usize::from(!on_disk.is_empty() && self.exchange.has_shared_causes(tick.1)),
            admitted => 1 + admitted,
        };
        let quorate = lists.now.outgoing.is_empty() && self.has_quorum(&lists.now.keepers, |id| on_disk.contains(&id));
        Holders { on_disk, quorate, copies }
    }

    fn retire_outgoing(&mut self) {
        let lists = &self.plant.keepers.lists;
        let Some(declared_in) = lists.declared_in.filter(|_| !lists.now.outgoing.is_empty()) else { return };
        // A first list must not take effect on a majority of a fleet that has grown since the last look.
        self.count_fleet();
        let mut outgoing = self.plant.keepers.lists.now.outgoing.clone();
        outgoing.retain(|list| !self.has_quorum(list, |keeper| self.has(keeper, self.own(declared_in))));
        self.plant.keepers.lists.now.outgoing = outgoing;
    }

    /// A keeper may have missed a push, or its answer may have been lost with a link.
    fn ask_silent_keepers(&mut self) {
        // Before the first tick there is none to ask about, so a plant that could not write has no way to show that it can.
        if self.plant.keepers.ticks.is_empty() && self.plant.keepers.uncopied() == 0 {
            self.plant.keepers.reach.forget_failures();
        }
        let (now_ms, keepers) = (self.now.steady_ms, &self.plant.keepers);
        let (latest, declared_in) =
            (keepers.ticks.back().map(|tip| self.own(*tip)), keepers.lists.declared_in.map(|tip| self.own(tip)));
        let passed_over = keepers.late.iter().copied().chain(keepers.reach.failed());
        let mut asks: BTreeSet<_> = passed_over.filter_map(|keeper| Some((keeper, latest?))).collect();
        let unanswered = |(keeper, tick): &(WriterId, Tick)| !self.has(*keeper, *tick);
        asks.extend(keepers.handing_over().filter_map(|keeper| Some((keeper, declared_in?))).filter(unanswered));
        let ask_ms = self.config.tuning.keepers_ask_ms;
        // A keeper that is asked fetches the tick again, so a slow one is given its usual time first.
        let patience_ms = |plant: &Neighbour| ask_ms / 2 + (2 * plant.commit_ms).min(2 * ask_ms);
        let listed = keepers.lists.now.keepers.plants.iter().filter_map(|id| keepers.reach.get(*id));
        let since_ms = now_ms.saturating_sub(listed.map(patience_ms).fold(ask_ms / 2, u64::max));
        for tick in keepers.uncopied.ends_waiting_since(since_ms, true) {
            let holders = self.holders(tick).on_disk;
            let is_done = |keeper: &WriterId| holders.contains(keeper) && self.has_at(Depth::Admitted, *keeper, tick);
            for keeper in keepers.lists.now.keepers.plants.iter().filter(|keeper| !is_done(keeper)) {
                asks.extend([Some(tick), declared_in].into_iter().flatten().map(|tick| (*keeper, tick)));
            }
            asks.extend(keepers.stand_ins.iter().map(|plant| (*plant, tick)).filter(unanswered));
        }
        for plant in keepers.sites.asked.iter().filter_map(|id| keepers.reach.get(*id)) {
            let since_ms = now_ms.saturating_sub(patience_ms(plant) + plant.round_trip_ms.unwrap_or(0));
            let ticks = keepers.uncopied.ends_waiting_since(since_ms, false).into_iter();
            asks.extend(
                ticks.filter(|tick| !self.has_at(Depth::Admitted, plant.id, *tick)).map(|tick| (plant.id, tick)),
            );
        }
        // Keepers that are slow are not helped by being asked often.
        self.plant.keepers.ask_ms = now_ms + ask_ms.max(keepers.uncopied.longest_wait_ms(now_ms) / 8).min(10 * ask_ms);
        asks.into_iter().for_each(|(keeper, tip)| self.exchange.ask_keeper(keeper, tip));
    }
}
