//! Orders that have a receipt, and how long each waits for its copies.
//!
//! Slow keepers cost time and not copies: while a quorum is in reach and can write, the answer waits for it. With no
//! such quorum it waits for any one plant, and says `copies: 1` all the same, since a start could miss that plant.
//! In the same way, it waits for a copy at another site for as long as one is in reach.

use super::lists::KEEPERS_MAX;
use super::reach::Neighbour;
use super::{Depth, Holders, Tick};
use crate::core::queue::Submitted;
use crate::core::{OrderAnswer, PlantCore};
use crate::{Copies, Decision, SiteCount, WaitingOrder};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::WriterId;
use twinlaw_replica::{Code, Error};

/// The longest that an answer waits for copies.
const COPY_MS_MAX: u64 = 30_000;
/// The longest that it waits for a plant that is catching up after a start or a split, which may take that plant minutes.
const STARTING_MS_MAX: u64 = 2_000;
/// From when a hold came, the longest that its answer waits for plants whose machines have fallen silent. The hold is in force meanwhile.
const SILENT_MS_MAX: u64 = 1_200;
/// How many plants are asked for a copy while no quorum is in reach.
const STAND_INS: usize = 2;

/// The answers that wait for one tick.
struct Group {
    tick: Tick,
    since_ms: u64,
    /// Enough keepers have been seen to have it, so it waits only for other sites.
    is_kept: bool,
    orders: Vec<(Submitted, Decision)>,
}

#[derive(Default)]
pub(super) struct Uncopied {
    /// The oldest first.
    groups: VecDeque<Group>,
    orders: usize,
    /// A group has come since it was last asked whether waiting is of any use.
    has_unseen: bool,
}

impl Uncopied {
    pub fn orders(&self) -> usize {
        self.orders
    }

    pub fn has_unseen(&self) -> bool {
        self.has_unseen && self.orders > 0
    }

    pub fn ticks(&self) -> impl Iterator<Item = Tick> {
        self.groups.iter().map(|group| group.tick)
    }

    /// The first and the last tick of each chain that has waited since then, for keepers or else for anything. A chain's
    /// last tick answers for those before it, unless it has forked.
    pub fn ends_waiting_since(&self, since_ms: u64, is_for_keepers: bool) -> Vec<Tick> {
        let groups = self.groups.iter().take_while(|group| group.since_ms <= since_ms);
        let ticks = BTreeSet::from_iter(groups.filter(|it| !(is_for_keepers && it.is_kept)).map(|group| group.tick));
        let ticks = Vec::from_iter(ticks);
        ticks.chunk_by(|a, b| a.0 == b.0).flat_map(|chain| [chain[0], chain[chain.len() - 1]]).collect()
    }

    pub fn longest_wait_ms(&self, now_ms: u64) -> u64 {
        self.groups.front().map_or(0, |group| now_ms - group.since_ms)
    }

    pub fn wait_for_keepers_ms(&self, now_ms: u64) -> u64 {
        self.groups.iter().find(|group| !group.is_kept).map_or(0, |group| now_ms - group.since_ms)
    }

    pub fn most_sites_wanted(&self) -> usize {
        let orders = self.groups.iter().flat_map(|group| &group.orders);
        orders.filter_map(|(submitted, _)| submitted.order.min_sites()).max().unwrap_or(0) as usize
    }

    pub fn implies_a_second_site(&self) -> bool {
        self.groups.iter().flat_map(|group| &group.orders).any(|(submitted, _)| submitted.order.implies_a_second_site())
    }

    pub fn most_copies_wanted(&self) -> usize {
        self.groups.iter().flat_map(|group| &group.orders).map(|(submitted, _)| wanted(submitted)).max().unwrap_or(0)
    }
}

fn wanted(submitted: &Submitted) -> usize {
    submitted.order.min_copies().unwrap_or(0) as usize
}

impl PlantCore {
    /// What can be made now, if any of these orders asks for more than one copy or site.
    pub(in crate::core) fn copies_in_reach<'a>(
        &mut self,
        mut orders: impl Iterator<Item = &'a WaitingOrder> + Clone,
    ) -> Option<Copies> {
        let asks = |it: &WaitingOrder| it.min_copies().max(it.min_sites()) > Some(1);
        let possible = |core: &PlantCore| counted(core.possible_copies(|_| true), core.plant.keepers.sites.in_reach);
        let now = orders.clone().any(asks).then(|| possible(self))?;
        if orders.any(|it| now.lack_for(it).is_some()) {
            self.look_at_plants();
        }
        Some(possible(self))
    }

    /// For a dry run: the refusal that this order would get now, for want of copies or since releases are stopped.
    pub fn require_able(&mut self, order: &WaitingOrder) -> twinlaw_replica::Result<()> {
        order.require_able(self.copies_in_reach([order].into_iter()), self.replica.releases_stopped())
    }

    /// Whether an order whose tick is at this many sites has no more to wait for.
    fn has_sites(&self, submitted: &Submitted, sites: SiteCount) -> bool {
        let (hoped, in_reach) = (submitted.order.min_sites().unwrap_or(0).max(2), self.plant.keepers.sites.in_reach);
        let awaits_unplaced = sites.may_lack_one && !in_reach.may_lack_one && submitted.order.implies_a_second_site();
        sites.known >= hoped.min(in_reach.known) && sites.likely >= hoped.min(in_reach.likely) && !awaits_unplaced
    }

    /// How many copies could count, with only the plants that pass `test`.
    pub(super) fn possible_copies(&self, test: fn(&Neighbour) -> bool) -> usize {
        let keepers = &self.plant.keepers;
        let possible = keepers.reach.all().filter(|it| it.may_keep && it.can_write && test(it));
        1 + if self.quorum_in_reach(test) { possible.take(KEEPERS_MAX).count() } else { 0 }
    }

    pub(in crate::core) fn await_copies(&mut self, submitted: Submitted, decision: Decision) {
        if submitted.reply.is_none() {
            return;
        }
        // A retry may have its receipt in another plant's tick. This plant must not start without that one either.
        let (tick, since_ms) = ((decision.writer, decision.tip), self.now.steady_ms);
        let (keepers, order) = (&mut self.plant.keepers, (submitted, decision));
        match keepers.uncopied.groups.back_mut().filter(|group| (group.tick, group.since_ms) == (tick, since_ms)) {
            Some(group) => group.orders.push(order),
            None => keepers.uncopied.groups.push_back(Group { tick, since_ms, is_kept: false, orders: vec![order] }),
        }
        (keepers.has_news, keepers.uncopied.has_unseen) = (true, true);
        keepers.uncopied.orders += 1;
    }

    /// Lets `settle` take orders out of each group in turn.
    fn settle_groups(&mut self, mut settle: impl FnMut(&mut PlantCore, &mut Group)) {
        let mut groups = std::mem::take(&mut self.plant.keepers.uncopied.groups);
        groups.retain_mut(|group| {
            let before = group.orders.len();
            settle(self, group);
            self.plant.keepers.uncopied.orders -= before - group.orders.len();
            !group.orders.is_empty()
        });
        self.plant.keepers.uncopied.groups = groups;
    }

    /// Answers the orders that have all the copies that they can expect.
    pub(super) fn answer_copied(&mut self) {
        // Thousands of ticks may wait, and none is likely to have a quorum while an earlier one of its chain has not.
        // The same goes for a second site.
        let (mut first_lacking, mut first_here_only) = (BTreeMap::new(), BTreeMap::new());
        self.settle_groups(|core, group| {
            let (writer, tip) = group.tick;
            let is_after = |first: &BTreeMap<_, _>| first.get(&writer).is_some_and(|number| *number < tip.number);
            if is_after(&first_lacking) || (group.is_kept && is_after(&first_here_only)) {
                return;
            }
            let Holders { quorate, copies, .. } = core.holders(group.tick);
            group.is_kept = quorate && group.orders.iter().all(|(submitted, _)| copies >= wanted(submitted).max(2));
            if !quorate {
                first_lacking.insert(writer, tip.number);
                return;
            }
            let sites = core.sites_with(group.tick);
            if sites.likely < core.plant.keepers.sites.in_reach.likely.min(2) {
                first_here_only.entry(writer).or_insert(tip.number);
            }
            let is_copied =
                |submitted: &Submitted| copies >= wanted(submitted).max(2) && core.has_sites(submitted, sites);
            let copied = group.orders.extract_if(.., |(submitted, _)| is_copied(submitted));
            copied.for_each(|order| finish(order, counted(copies, sites)));
        });
        let has_stand_ins = !self.plant.keepers.stand_ins.is_empty();
        self.plant.keepers.uncopied.has_unseen |= has_stand_ins;
    }

    /// Answers the orders for which waiting is of no more use, and notes which keepers are late.
    pub(super) fn answer_uncopied(&mut self) {
        let now_ms = self.now.steady_ms;
        self.plant.keepers.uncopied.has_unseen = false;
        self.note_late_keepers();
        self.choose_stand_ins();
        let possible = [self.possible_copies(|_| true), self.possible_copies(|plant| plant.ready)];
        // A plant that is still heard may take over the links of a broker that has fallen silent.
        let hears_a_plant = self.plant.keepers.reach.all().any(Neighbour::is_reached);
        let is_cut_off = !hears_a_plant || self.possible_copies(|plant| plant.is_reached() || plant.is_brokered) < 2;
        self.settle_groups(|core, group| {
            if is_cut_off {
                core.answer_holds_without_silent_plants(group);
            }
            let waited_ms = now_ms - group.since_ms;
            let (is_patient, timed_out) = (waited_ms < STARTING_MS_MAX, waited_ms >= COPY_MS_MAX);
            let possible = possible[usize::from(!is_patient)];
            let is_hopeless = |submitted: &Submitted| possible < wanted(submitted).max(2);
            if !timed_out && !group.orders.iter().any(|(submitted, _)| is_hopeless(submitted)) {
                return;
            }
            let (holders, keepers) = (core.holders(group.tick), &core.plant.keepers);
            let may_take = |id: &_| keepers.reach.get(*id).is_some_and(|plant| is_patient || plant.ready);
            let asked = || keepers.stand_ins.iter().chain(&keepers.lists.now.keepers.plants);
            let is_coming = keepers.stand_ins.iter().any(may_take) && !asked().any(|id| core.has(*id, group.tick));
            // A start without its disk might miss a tick that fewer than a quorum have, so theirs do not count.
            let sites = core.sites_with(group.tick);
            let copies = counted(if holders.quorate { holders.copies } else { 1 }, sites);
            let is_done = |it: &Submitted| is_hopeless(it) && !is_coming && core.has_sites(it, sites);
            for order in group.orders.extract_if(.., |(submitted, _)| timed_out || is_done(submitted)) {
                if holders.quorate || possible < 2 || wanted(&order.0) > 1 {
                    finish(order, copies);
                } else {
                    let detail = "the order has a receipt, but this plant's keepers have not saved it within 30 s; \
                        retry it with the same key";
                    order.0.answer(Err(Error::new(Code::TooFewCopies, detail)));
                }
            }
        });
    }

    /// A silent link is given up only after seconds, and whoever stops a part should not wait that long to hear of it.
    fn answer_holds_without_silent_plants(&self, group: &mut Group) {
        let (now_ms, keepers, tick) = (self.now.steady_ms, &self.plant.keepers, group.tick);
        let is_due = |it: &Submitted| it.order.is_hold() && wanted(it) < 2 && now_ms >= it.since_ms + SILENT_MS_MAX;
        if !group.orders.iter().any(|(submitted, _)| is_due(submitted)) {
            return;
        }
        let is_heard = |id: &WriterId| keepers.reach.get(*id).is_some_and(Neighbour::is_reached);
        let mut asked = keepers.stand_ins.iter().chain(&keepers.lists.now.keepers.plants);
        if !keepers.stand_ins.iter().any(is_heard) || asked.any(|id| self.has(*id, tick)) {
            let (holders, sites) = (self.holders(tick), self.sites_with(tick));
            let copies = counted(if holders.quorate { holders.copies } else { 1 }, sites);
            let is_done =
                |it: &Submitted| is_due(it) && self.has_sites(it, sites) && copies.lack_for(&it.order).is_none();
            group.orders.extract_if(.., |(submitted, _)| is_done(submitted)).for_each(|order| finish(order, copies));
        }
    }

    fn note_late_keepers(&mut self) {
        let (now_ms, keepers) = (self.now.steady_ms, &self.plant.keepers);
        let Some(oldest) = keepers.uncopied.groups.front() else { return };
        let late_among = |plants: &[WriterId], group: &Group, depth| {
            let waited_ms = now_ms - group.since_ms.max(keepers.lists.declared_ms);
            let is_late = |plant: &&Neighbour| {
                waited_ms >= self.config.tuning.keeper_late_ms + plant.round_trip_ms.unwrap_or(0)
                    && !self.has_at(depth, plant.id, group.tick)
            };
            Vec::from_iter(plants.iter().filter_map(|id| keepers.reach.get(*id)).filter(is_late).map(|plant| plant.id))
        };
        let mut late = late_among(&keepers.sites.asked, oldest, Depth::Admitted);
        let mut lagging = Vec::new();
        if let Some(unkept) = keepers.uncopied.groups.iter().find(|group| !group.is_kept) {
            late.extend(late_among(&keepers.lists.now.keepers.plants, unkept, Depth::OnDisk));
            if now_ms >= unkept.since_ms + STARTING_MS_MAX {
                let listed =
                    keepers.lists.in_force().flat_map(|list| &list.plants).filter_map(|id| keepers.reach.get(*id));
                lagging.extend(
                    listed.filter(|it| it.lagging && !self.has(it.id, unkept.tick)).map(|it| (it.id, it.start)),
                );
            }
        }
        // No later order waits for a plant that has shown that it is far behind.
        let is_behind = |plant: &&Neighbour| {
            !plant.ready && now_ms >= oldest.since_ms + STARTING_MS_MAX && !self.has(plant.id, oldest.tick)
        };
        let behind: Vec<_> = keepers.reach.all().filter(is_behind).map(|plant| (plant.id, plant.start)).collect();
        let keepers = &mut self.plant.keepers;
        keepers.late.extend(late);
        for ((id, _), latest) in lagging.iter().zip(keepers.ticks.back().into_iter().cycle()) {
            keepers.behind.entry(*id).or_insert(latest.number);
        }
        behind.into_iter().chain(lagging).for_each(|start| keepers.cannot_keep(start));
    }

    /// While no list is working, the nearest plants are asked for each tick. They take it, or say that they cannot.
    fn choose_stand_ins(&mut self) {
        let keepers = &self.plant.keepers;
        let is_working = self.possible_copies(|plant| plant.ready && plant.responsive && plant.vouches) > 1;
        let mut able = Vec::<&Neighbour>::new();
        if !is_working || keepers.lists.now.keepers.plants.is_empty() || keepers.lists.declared_in.is_none() {
            able.extend(keepers.reach.all().filter(|plant| plant.can_write));
            able.sort_by_key(|plant| (!plant.responsive, !plant.ready, plant.round_trip_ms.unwrap_or(u64::MAX)));
        }
        self.plant.keepers.stand_ins = able.iter().take(STAND_INS).map(|plant| plant.id).collect();
    }
}

fn counted(plants: usize, sites: SiteCount) -> Copies {
    Copies { plants: plants as u32, sites }
}

fn finish((submitted, decision): (Submitted, Decision), copies: Copies) {
    let result = match copies.lack_for(&submitted.order) {
        Some(lack) => {
            let detail = format!("the order has a receipt, but it is on only {lack}; retry it with the same key");
            Err(Error::new(Code::TooFewCopies, detail))
        }
        None => Ok(OrderAnswer {
            decision,
            copies: copies.plants,
            sites: copies.sites.known,
            likely_sites: copies.sites.likely,
            waited: submitted.waited,
            waited_for_touch: submitted.was_out_of_touch,
            is_repeat: submitted.is_repeat,
        }),
    };
    submitted.answer(result);
}
