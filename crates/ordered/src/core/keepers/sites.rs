//! Which plants stand at other sites, and which of those are asked for a copy of each tick.
//!
//! Such a copy is extra: it need not be on a keeper, and no start waits for it. It counts only once it is in that plant's
//! log, and so with all its causes, since those may have been at this site alone.

use super::map::SiteMap;
use super::reach::Neighbour;
use super::stated::{Stated, fold_site_name, renamed};
use super::{Depth, Tick};
use crate::SiteCount;
use crate::core::PlantCore;
use std::collections::BTreeMap;
use twinlaw_exchange::{Class, Distance};
use twinlaw_history::{Site, Tip, WriterId};

/// Plants whose answers differ by less are taken as equally quick, so that not all ask the same one.
const ALIKE_MS: u64 = 8;
/// A round trip this short is no lucky ping to a plant that is just too far to be a mate.
const PLAINLY_NEAR_MS: u64 = 2;

#[derive(Default)]
pub(super) struct Sites {
    /// What this plant knows of its own site, once it is ready.
    pub own: Option<Site>,
    /// The history lacks some of that.
    pub is_undeclared: bool,
    /// That should not wait for the next order.
    is_pressing: bool,
    /// Some link shows a distance that is put off until the next order, since it could change the keepers too.
    pub has_put_off: bool,
    pub stated: Stated,
    /// A start of a plant has said that it has a tick, and where it stands has yet to be looked at.
    pub has_new_start: bool,
    pub map: SiteMap,
    /// The plants in the map, each with its latest declaration.
    mapped: Vec<(WriterId, Option<Tip>)>,
    /// The plants that have declared another site than they last stated, each with whether it is linked.
    disputed: Vec<(WriterId, bool)>,
    /// While no two are known to be apart, the other plants that count and are not known to be at this site.
    unplaced: Vec<WriterId>,
    /// The plants that have not left stand at more than one site, whether or not this one knows its own.
    pub are_several: bool,
    /// How many sites could have a tick now, this one included.
    pub in_reach: SiteCount,
    /// The plants elsewhere that are asked for each tick.
    pub asked: Vec<WriterId>,
}

impl Sites {
    /// Whether the site is worth a declaration. An idle fleet of one unnamed site has nothing to gain from one.
    pub fn is_due(&self, is_busy: bool) -> bool {
        self.is_undeclared && (is_busy || self.is_pressing)
    }

    /// The sites of this plant and the `others`. While no two plants are known to be apart, any that is unplaced may be the
    /// one at a second site.
    fn count(&self, me: WriterId, others: &[WriterId]) -> SiteCount {
        let likely = self.map.spread_over(me, others).len() as u32;
        let may_be_more = self.are_several || self.unplaced.iter().any(|plant| !others.contains(plant));
        let known = self.map.named_sites(me, others) as u32;
        SiteCount { known, likely: likely.max(known), may_lack_one: likely < 2 && may_be_more }
    }
}

impl PlantCore {
    fn declared_site(&self, plant: WriterId) -> Site {
        let snapshot = self.replica.store().snapshot();
        let site = snapshot.declarations(plant).last().and_then(|(_, lists)| lists.last()?.site.as_deref().cloned());
        site.map(|site| Site { name: site.name.as_deref().map(fold_site_name), ..site }).unwrap_or_default()
    }

    /// Whether some plant has stated another site than before.
    fn note_stated_sites(&mut self) -> bool {
        let keepers = &mut self.plant.keepers;
        let changed = keepers.sites.stated.look(&self.replica, &Vec::from_iter(self.exchange.plants()));
        for (plant, _) in changed.iter().filter(|(_, has_moved)| *has_moved) {
            keepers.kept.retain(|(keeper, ..), _| keeper != plant);
        }
        let is_named = |id| self.exchange.plants().any(|it| it.enrolment.id() == id && it.site.is_some());
        if changed.iter().any(|(plant, has_moved)| *has_moved || is_named(*plant)) {
            self.job(Class::Bulk, self.plant.keepers.sites.stated.saver(), |_, ()| {});
        }
        !changed.is_empty()
    }

    /// The names of the other plants at this one's site.
    pub(in crate::core) fn mates(&self) -> impl Iterator<Item = &String> {
        let (map, me) = (&self.plant.keepers.sites.map, self.replica.identity().id());
        self.exchange.other_plants().iter().filter(move |(id, _)| map.are_together(me, **id)).map(|(_, name)| name)
    }

    /// The name that was given to this plant's site, or else the first of its plants' names.
    pub(in crate::core) fn site_name(&self) -> Option<String> {
        let (sites, me) = (&self.plant.keepers.sites, self.replica.identity().enrolment());
        let first = self.mates().map(String::as_str).fold(me.name(), Ord::min);
        sites.own.as_ref()?;
        Some(self.config.site.as_ref().or(sites.map.name_of(me.id())).map_or(first, |name| name).to_owned())
    }

    pub(in crate::core) fn has_several_sites(&self) -> bool {
        self.plant.keepers.sites.are_several
    }

    pub(in crate::core) fn are_at_different_sites(&self, a: WriterId, b: WriterId) -> bool {
        self.plant.keepers.sites.map.are_apart(a, b)
    }

    /// A plant and its replacement are one plant.
    fn plants_of_other_names(&self) -> Vec<WriterId> {
        let own = self.replica.identity().enrolment().name();
        self.exchange.other_plants().iter().filter(|(_, name)| *name != own).map(|(id, _)| *id).collect()
    }

    /// Puts tablets' questions to the plants that must have some history too, before a tablet lets go of it.
    pub(in crate::core) fn ask_sureties(&mut self) {
        let (me, others) = (self.replica.identity().enrolment(), self.plants_of_other_names());
        // A plant that is starting or joining may not know the whole fleet.
        let (map, knows_fleet) = (&self.plant.keepers.sites.map, self.replica.is_ready() && self.exchange.counts());
        self.exchange
            .ask_sureties(|in_reach| if knows_fleet { map.sureties(me.id(), &others, in_reach) } else { Vec::new() });
    }

    pub(super) fn look_at_sites(&mut self) {
        if self.replica.is_ready() {
            self.map_sites();
            self.plant.keepers.sites.unplaced = self.unplaced_plants();
            self.choose_plants_elsewhere();
        }
    }

    fn unplaced_plants(&self) -> Vec<WriterId> {
        let (sites, me) = (&self.plant.keepers.sites, self.replica.identity().id());
        let is_unplaced = |id: WriterId| !sites.are_several && !sites.map.are_together(me, id);
        let unplaced = self.exchange.other_plants().iter().filter(|(id, _)| is_unplaced(**id));
        let counted = std::cell::LazyCell::new(|| self.plants_for_releases());
        unplaced
            .filter(|(id, name)| counted.contains(*name) && !self.exchange.has_successor(**id))
            .map(|it| *it.0)
            .collect()
    }

    /// A plant that is still starting goes by what it has declared.
    pub(in crate::core) fn map_sites(&mut self) {
        let (me, snapshot) = (self.replica.identity().id(), self.replica.store().snapshot());
        let has_measured = self.replica.is_ready() && (self.recall_own_site() || self.note_distances());
        let others = self.exchange.other_plants().keys().chain([&me]);
        let latest = Vec::from_iter(others.map(|id| (*id, snapshot.declarations(*id).last().map(|(tip, _)| tip))));
        let has_heard = self.note_stated_sites();
        let Sites { stated, mapped, disputed, .. } = &self.plant.keepers.sites;
        let has_relinked = disputed.iter().any(|(id, was_linked)| stated.is_linked(*id) != *was_linked);
        if has_heard || has_relinked || has_measured || latest != *mapped {
            let declared = Vec::from_iter(latest.iter().map(|(id, _)| (*id, self.declared_site(*id))));
            let disputed = declared.iter().filter(|(id, site)| stated.disputes(*id, site));
            let disputed = Vec::from_iter(disputed.map(|(id, _)| (*id, stated.is_linked(*id))));
            let declared =
                Vec::from_iter(declared.into_iter().filter_map(|(id, site)| Some((id, stated.site_of(id, site)?))));
            let (peers, sites) = (self.plants_of_other_names(), &mut self.plant.keepers.sites);
            let plants =
                declared.iter().map(|(id, site)| (*id, Some(site))).chain(sites.own.iter().map(|own| (me, Some(own))));
            sites.map = SiteMap::new(&BTreeMap::from_iter(plants));
            sites.are_several = sites.map.has_several() || disputed.iter().any(|(_, is_linked)| !is_linked);
            let no_mates = peers.into_iter().filter(|id| !sites.map.are_together(me, *id));
            let (apart, unplaced) = no_mates.partition(|id| sites.map.are_apart(me, *id));
            let map = sites.map.clone();
            self.exchange.set_plants_elsewhere(apart, unplaced, Box::new(move |a, b| map.are_apart(a, b)));
            (sites.mapped, sites.disputed) = (latest, disputed);
        }
    }

    /// True the first time after a start.
    fn recall_own_site(&mut self) -> bool {
        if self.plant.keepers.sites.own.is_some() {
            return false;
        }
        let (declared, name) =
            (self.declared_site(self.replica.identity().id()), self.config.site.as_deref().map(fold_site_name));
        let (has_moved, own) = (declared.name != name, renamed(declared, name));
        let sites = &mut self.plant.keepers.sites;
        (sites.is_undeclared, sites.is_pressing, sites.own) = (has_moved, has_moved, Some(own));
        true
    }

    /// Whether what this plant knows of its own site has changed. What only a long wait or a lucky ping shows could come at
    /// any time, and an idle fleet should write nothing.
    fn note_distances(&mut self) -> bool {
        let is_idle = self.plant.unanswered() == 0;
        let Sites { own, is_undeclared, is_pressing, has_put_off, are_several, .. } = &mut self.plant.keepers.sites;
        let (own, mut has_news) = (own.get_or_insert_default(), false);
        (*is_pressing, *has_put_off) = (*is_pressing && *is_undeclared, false);
        for plant in self.exchange.plants() {
            let id = plant.enrolment.id();
            let is_near = matches!(plant.distance, Some(Distance::Near | Distance::NearAtLength));
            let was_far = own.far.contains(&id);
            if plant.distance.is_none() || own.near.contains(&id) || (was_far && !is_near) {
                continue;
            }
            let is_late = was_far || matches!(plant.distance, Some(Distance::NearAtLength | Distance::FarAtLength));
            if is_idle && is_late && plant.round_trip_ms > Some(PLAINLY_NEAR_MS) {
                *has_put_off = true;
                continue;
            }
            own.far.remove(&id);
            if is_near { &mut own.near } else { &mut own.far }.insert(id);
            has_news = true;
            *is_pressing |= !is_near || was_far || *are_several || own.name.is_some();
        }
        *is_undeclared |= has_news;
        has_news
    }

    /// One at each further site that some order wants, the quickest first, and one to spare unless the fleet is busy.
    fn choose_plants_elsewhere(&mut self) {
        let (me, keepers) = (self.replica.identity().id(), &mut self.plant.keepers);
        let (map, are_several) = (&keepers.sites.map, keepers.sites.are_several);
        // A mate that is starting is unplaced until its first quick round trip, and an order can wait for that.
        let is_able = |it: &&Neighbour| it.responsive && (it.ready || !are_several) && it.can_write;
        let mut able = Vec::from_iter(keepers.reach.all().filter(is_able).filter(|it| !map.are_together(me, it.id)));
        let nearest_ms = able.iter().filter_map(|it| it.answer_ms()).min().unwrap_or(0);
        let is_on_a_beat = self.exchange.is_on_a_beat();
        // A backlog comes to a site through its hub, which is then the first to have a tick's causes.
        let is_spared = |it: &Neighbour| if it.lagging { !it.is_hub } else { it.busy || (it.is_hub && is_on_a_beat) };
        let cost = |it: &&Neighbour| {
            let distance = it.answer_ms().map_or(u64::MAX, |ms| (ms - nearest_ms) / ALIKE_MS);
            (
                !map.is_named(it.id),
                it.lagging || it.unfit.is_some() || keepers.late.contains(&it.id),
                distance,
                is_spared(it),
            )
        };
        able.sort_by_key(cost);
        // Mates take the best in turn. Most plants then keep for the one that keeps for them, over one link.
        let is_before = |it: &&Neighbour| it.id < me && !is_spared(it) && map.are_together(me, it.id);
        if let Some(best) = able.chunk_by_mut(|a, b| cost(a) == cost(b)).next() {
            best.rotate_left(keepers.reach.all().filter(is_before).count() % best.len());
        }
        let able = Vec::from_iter(able.iter().map(|it| it.id));
        let mut asked = map.spread_over(me, &able);
        keepers.sites.in_reach = keepers.sites.count(me, &able);
        asked.truncate(keepers.uncopied.most_sites_wanted().max(2));
        if !are_several && keepers.uncopied.implies_a_second_site() {
            asked.extend(&able);
        }
        let spare = able.into_iter().find(|id| !asked.contains(id) && map.are_apart(asked[0], *id));
        let spare = spare.filter(|_| !is_on_a_beat);
        keepers.sites.asked = asked.into_iter().filter(|id| *id != me).chain(spare).collect();
    }

    /// How many sites are known to have a tick and its causes.
    pub(super) fn sites_with(&self, tick: Tick) -> SiteCount {
        let (me, keepers) = (self.replica.identity().id(), &self.plant.keepers);
        if !keepers.sites.are_several && keepers.sites.unplaced.is_empty() {
            return SiteCount::default();
        }
        let said = keepers.kept.keys().filter(|(_, writer, depth)| (*writer, *depth) == (tick.0, Depth::Admitted));
        let holders = said.map(|(plant, ..)| *plant).filter(|plant| self.has_at(Depth::Admitted, *plant, tick));
        keepers.sites.count(me, &Vec::from_iter(holders))
    }
}
