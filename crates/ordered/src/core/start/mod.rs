//! Catching up before answering. A plant cannot tell whether its disk is old, so it does this at every start.
//!
//! `rule.rs` says whom it must hear. This gathers the facts for that, and adds the waits that time ends.

mod rule;

use super::PlantCore;
use super::revoked::REVOKED;
use rule::{Facts, Heard, List};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{CALLERS_MS, Class, KnownPlant, Provenance, Standing, TOUCH_MS};
use twinlaw_history::{Enrolment, Keepers, WriterId};

/// How long a plant that has heard from enough keepers still waits for the other plants that it knows: after the
/// latest one that it met, and after its start.
const GRACE_MS: u64 = 1_500;
const GRACE_MS_MAX: u64 = 6_000;
/// The smallest fleet that can do without any one plant.
const FOUNDED_PLANTS_MIN: usize = 4;
/// The most plants that a status names.
const NAMED_MAX: usize = 10;
/// Ends each reason to wait that only another plant can end.
const REMEDY: &str = "Bring such a plant back, or retire or revoke it if it is gone for good. Starting this plant once with \
    --start-alone ends the wait too, but it may then answer without orders that it has acknowledged";
const SILENT_REMEDY: &str = "If no plant will answer at such an address again, take that --peer out. ";

#[derive(Default)]
pub(super) struct Start {
    started_ms: u64,
    /// The plants with which this start has caught up.
    standings: BTreeMap<(String, WriterId), Standing>,
    /// The same by name. A plant does not speak for its replacement, nor for a keeper that it has yet to replace.
    heard: Heard,
    /// More `--peer`s have been silent than the plants that were heard could account for.
    doubts_fleet: bool,
    /// When it first waited for nothing but its join.
    nearly_ready_ms: Option<u64>,
}

impl Start {
    pub fn new(started_ms: u64) -> Self {
        Start { started_ms, ..Start::default() }
    }
}

fn add_standing(known: &mut Standing, said: Standing) {
    known.ready |= said.ready;
    known.established |= said.established;
    known.vouches |= said.vouches;
    known.is_unbroken |= said.is_unbroken;
    known.provenance = said.provenance;
}

pub(super) fn listed<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    let names: Vec<_> = names.into_iter().map(String::as_str).collect();
    match names.split_at_checked(NAMED_MAX) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

impl PlantCore {
    pub(super) fn advance_start(&mut self) {
        if self.replica.is_ready() {
            return;
        }
        self.fetch_others_archives();
        let keepers = BTreeSet::from_iter(self.own_lists().into_iter().flat_map(|list| list.plants));
        let is_replaced = |name: &str, id| {
            let mut namesakes =
                keepers.iter().filter(|new| **new != id && self.exchange.plant_name(**new) == Some(name));
            self.exchange.has_successor(id) || namesakes.any(|new| self.exchange.counts_or_joins(*new))
        };
        let Start { standings, heard, .. } = &mut self.plant.start;
        let heard_before = std::mem::take(heard).len();
        for plant in self.exchange.plants().filter(|plant| plant.caught_up) {
            let key = (plant.enrolment.name().to_owned(), plant.enrolment.id());
            add_standing(standings.entry(key).or_default(), plant.standing);
        }
        for ((name, _), standing) in standings.iter().filter(|((name, id), _)| !is_replaced(name, *id)) {
            add_standing(heard.entry(name.clone()).or_default(), *standing);
        }
        if self.plant.start.heard.len() > heard_before && self.is_unvouched() {
            self.eras.iter_mut().for_each(|eras| eras.look_again());
        }
        if self.knows_its_fleet() {
            self.exchange.overlook_silent_peers();
            self.plant.start.doubts_fleet = false;
        } else if let silent @ 1.. = self.silent_peers() {
            let heard = &self.plant.start.heard;
            let known = self.known_plants().into_iter().filter_map(KnownPlant::writer);
            let away = known.filter(|id| !heard.contains_key(&self.plant_name(*id))).count();
            self.plant.start.doubts_fleet |= silent > away && heard.values().any(|it| it.established);
        }
        self.map_sites();
        if let Some(reason) = self.reason_to_wait().or_else(|| self.wait_to_count()) {
            return self.replica.set_reason_to_wait(reason);
        }
        if let Some(cause) = self.exchange.own_missing_cause() {
            tracing::warn!(%cause, "going on without ticks from before a lost disk, since one of their causes is missing");
        }
        tracing::info!(waited_ms = self.now.steady_ms - self.plant.start.started_ms, "ready");
        self.inherit_keepers();
        self.end_wait_for_archive();
        self.replica.set_ready(true);
        self.exchange.advance_roster();
        self.ready_at = Some((self.now.steady_ms, self.replica.store().snapshot().log_bytes()));
        self.out.push_back(super::Output::Committed(twinlaw_replica::Readable::Anything));
        if self.replica.provenance() == Provenance::Lost {
            // If this fails, a copy of the store only waits for more than it has to.
            self.job(Class::Urgent, |replica| drop(replica.forget_loss()), |_, ()| {});
        }
    }

    /// The plants that a start may have to hear.
    pub fn known_plants(&self) -> BTreeSet<KnownPlant<'_>> {
        self.exchange.known_plants()
    }

    /// The names of the plants that count.
    pub fn counted_plants(&self) -> BTreeSet<String> {
        self.exchange.counted_plants()
    }

    /// The name of another plant, or the start of its id.
    pub(super) fn plant_name(&self, id: WriterId) -> String {
        let snapshot = self.replica.store().snapshot();
        let name = self.exchange.plant_name(id).or_else(|| snapshot.enrolment(id).map(Enrolment::name));
        name.map_or_else(|| format!("{id:.12}"), str::to_owned)
    }

    fn reason_to_wait(&self) -> Option<String> {
        if self.is_revoked() {
            return Some(REVOKED.to_owned());
        }
        if !self.exchange.has_started() {
            return Some("reading the suffixes that it holds unadmitted".to_owned());
        }
        self.with_wait_for_archive(self.reason_to_wait_for_plants())
    }

    fn reason_to_wait_for_plants(&self) -> Option<String> {
        if self.config.start_alone {
            return None;
        }
        if let Some(plant) = self.exchange.plants().find(|plant| plant.responsive && plant.has_ours) {
            return Some(format!("fetching its own ticks from {}", plant.enrolment.name()));
        }
        if self.exchange.is_admitting_own() {
            return Some("admitting its own ticks".to_owned());
        }
        // A plant that knows of no other must start on a full disk too.
        if !self.exchange.is_established()
            && !self.exchange.is_roster_durable()
            && !self.exchange.other_plants().is_empty()
        {
            return Some("saving the list of plants".to_owned());
        }
        let remedy = if self.silent_peers() > 0 { SILENT_REMEDY } else { "" };
        let unheard = self.unheard_plants().map(|reason| match self.replica.obstacle_to_catching_up() {
            Some(obstacle) => format!("waiting for {reason}. But {obstacle}"),
            None => format!("waiting for {reason}. {remedy}{REMEDY}"),
        });
        let absent = unheard.or_else(|| self.unheard_named_keepers()).or_else(|| self.unknown_fleet());
        let absent = absent.map(|reason| self.exchange.with_dial_trouble(reason));
        absent.or_else(|| self.plants_in_reach()).or_else(|| self.recent_majority())
    }

    /// Whether this plant has lost its disk, and has heard no plant that has run since it had all of this one's ticks.
    pub(super) fn is_unvouched(&self) -> bool {
        !self.exchange.is_established()
            && self.replica.provenance() != Provenance::New
            && !self.plant.start.heard.values().any(|plant| plant.is_unbroken)
    }

    fn silent_peers(&self) -> usize {
        self.known_plants().into_iter().filter(|known| known.writer().is_none()).count()
    }

    /// A `--peer` at which nobody has answered is most likely an old address, or another name of one. But it can be the
    /// only sign of plants that came after the disks that this start relies on. It is not needed for that once a list of
    /// keepers leads to this plant's ticks, and its own disk, two others, or the plants that have left account for it.
    fn knows_its_fleet(&self) -> bool {
        let silent = self.silent_peers();
        if silent == 0 {
            return false;
        }
        let has_list = !self.own_lists().is_empty();
        if self.exchange.is_established() && has_list {
            return true;
        }
        let established = self.plant.start.heard.values().filter(|it| it.established).count();
        self.now.steady_ms >= self.plant.start.started_ms + CALLERS_MS
            && (has_list || self.replica.provenance() == Provenance::New)
            && (established >= 2 || silent <= self.exchange.plants_gone())
    }

    /// A release must meet every order that a majority held 5 s before. This plant may have been one of them with a
    /// disk that it no longer has, so until that long has passed, it must hear another of any such majority.
    fn recent_majority(&self) -> Option<String> {
        let is_recent = self.now.steady_ms < self.plant.start.started_ms + TOUCH_MS;
        if !is_recent {
            return None;
        }
        let heard = &self.plant.start.heard;
        let is_sure = |id| heard.get(&self.plant_name(id)).is_some_and(|it| it.ready);
        let may_miss = self.exchange.quorums().iter().any(|quorum| !quorum.meets_each_majority(is_sure, |_| false))
            && !self.exchange.other_plants().values().all(|name| heard.contains_key(name));
        may_miss.then(|| "waiting a moment for plants that may have orders which it held before this start".to_owned())
    }

    /// Plants that have not caught up may know nothing of the fleet that they belong to.
    fn unknown_fleet(&self) -> Option<String> {
        let heard = self.plant.start.heard.values();
        let is_young = self.now.steady_ms < self.plant.start.started_ms + CALLERS_MS;
        let await_callers = || is_young.then(|| "waiting a moment for any plant that knows of this one".to_owned());
        if self.exchange.is_established() {
            // A disk that was put back to when the fleet was being founded looks the same as one of a small fleet.
            let is_small = self.exchange.other_plants().len() + 1 < FOUNDED_PLANTS_MIN;
            return await_callers().filter(|_| is_small && !heard.clone().any(|plant| plant.ready));
        }
        if self.exchange.has_a_new_seat() {
            return None;
        }
        if heard.clone().any(|plant| plant.established) {
            // One that has none of this plant's lists may have been away since before the fleet grew.
            let is_unlisted = self.replica.provenance() == Provenance::Lost && self.own_lists().is_empty();
            return await_callers().filter(|_| is_unlisted);
        }
        let stores: Vec<_> = heard.map(|plant| plant.provenance).chain([self.replica.provenance()]).collect();
        // A copy of a folder that was never started knows no more than a new one.
        let snapshot = self.replica.store().snapshot();
        let has_ticks = !snapshot.plants_with_ticks().is_empty();
        if stores.contains(&Provenance::Copied) && (has_ticks || !stores.contains(&Provenance::Lost)) {
            return await_callers();
        }
        let is_lost = |(_, plant): &(&String, &Standing)| plant.provenance == Provenance::Lost;
        let lost = match self.replica.provenance() {
            Provenance::Lost => "this plant",
            _ => self.plant.start.heard.iter().find(is_lost)?.0,
        };
        Some(format!(
            "waiting for a plant that has kept its disk, since {lost} has lost its store. Start such a plant, or name \
             it with --peer. If there is none, run `twinlaw found --force`, but this plant may then answer without \
             orders that it has acknowledged"
        ))
    }

    /// The lists of keepers that may be in force, for this plant and for those that it replaces.
    fn own_lists(&self) -> Vec<Keepers> {
        let (snapshot, mut lists) = (self.replica.store().snapshot(), Vec::new());
        for mut declared in self.own_declarations().into_iter().filter(|it| it.is_open) {
            match snapshot.tips(declared.plant).len() {
                // On a branch that was abandoned, a new list may never have taken over from those before it.
                2.. => lists.append(&mut declared.lists),
                _ => lists.extend(declared.lists.pop()),
            }
        }
        lists
    }

    /// The plants without which a tick that was answered with copies could be missed.
    fn unheard_plants(&self) -> Option<String> {
        let (snapshot, me) = (self.replica.store().snapshot(), self.replica.identity().enrolment());
        let keepers = |Keepers { plants, quorum, .. }| {
            let left = plants.iter().filter(|id| !self.exchange.is_gone(**id));
            let left = Vec::from_iter(left.map(|id| self.plant_name(*id)));
            List { gone: plants.len() - left.len(), left, quorum }
        };
        let has_declared = self.own_declarations().iter().any(|it| it.plant == me.id() && !it.lists.is_empty());
        let mut facts = Facts {
            heard: self.plant.start.heard.clone(),
            counting: self.exchange.counted_plants(),
            mates: self.mates().cloned().collect(),
            ticked: snapshot.plants_with_ticks(),
            doubts_fleet: self.plant.start.doubts_fleet,
            lists: self.own_lists().into_iter().map(keepers).collect(),
            allowed: &self.config.keepers,
            missing_cause: self.exchange.own_missing_cause().map(|cause| cause.to_string()),
            is_established: self.exchange.is_established(),
            has_lost_store: self.replica.provenance() == Provenance::Lost,
            has_tick: !snapshot.tips(me.id()).is_empty(),
            has_declared,
            ..Facts::default()
        };
        for known in self.known_plants() {
            match known {
                KnownPlant::Writer(id) => _ = facts.plants.insert(self.plant_name(id)),
                KnownPlant::Address(address) => facts.addresses.push(address.to_owned()),
            }
        }
        facts.plants.extend(facts.lists.iter().flat_map(|list| &list.left).chain(facts.heard.keys()).cloned());
        [&mut facts.plants, &mut facts.counting].into_iter().for_each(|names| _ = names.remove(me.name()));
        facts.awaited()
    }

    /// A lost store has no list of keepers, and the plants that it hears may be from before its first.
    fn unheard_named_keepers(&self) -> Option<String> {
        if self.replica.provenance() != Provenance::Lost || !self.own_lists().is_empty() {
            return None;
        }
        let own = self.replica.identity().enrolment().name();
        let is_unknown = |name: &&String| *name != own && !self.exchange.knows_plant_named(name);
        let unknown = Vec::from_iter(self.config.keepers.iter().filter(is_unknown));
        (!unknown.is_empty()).then(|| {
            format!(
                "waiting for {}, which --keeper names. If there is no such plant, take that name out",
                listed(unknown)
            )
        })
    }

    /// Others may have history that no keeper does.
    fn plants_in_reach(&self) -> Option<String> {
        // Each plant that it meets may tell it of others.
        let met_ms = self.exchange.plants().map(|plant| plant.greeted_ms).max()?;
        let young = self.now.steady_ms < (met_ms + GRACE_MS).min(self.plant.start.started_ms + GRACE_MS_MAX);
        let fetching = self.exchange.plants().any(|plant| plant.responsive && !plant.caught_up);
        (young && (fetching || self.exchange.is_dialling())).then(|| "waiting for the other plants in reach".to_owned())
    }

    /// A plant that can count within a few round trips does so from the moment when it is ready.
    fn wait_to_count(&mut self) -> Option<String> {
        self.exchange.on_nearly_ready();
        let until_ms = *self.plant.start.nearly_ready_ms.get_or_insert(self.now.steady_ms) + GRACE_MS;
        let answers = |name: &String| self.exchange.plants().any(|it| it.responsive && it.enrolment.name() == name);
        let awaited = self.exchange.awaited_to_count();
        let is_joining = !awaited.is_empty() && awaited.iter().all(answers) && !self.config.start_alone;
        (is_joining && self.now.steady_ms < until_ms).then(|| "joining the plants that count".to_owned())
    }
}
