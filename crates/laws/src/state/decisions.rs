//! What a lane's accepted orders put in force.
//!
//! Every collection is persistent, so a clone costs nothing and an order's later steps can be judged on one.

use super::collections::{Large, SharedMap};
use super::doubts::Resolutions;
use super::examiner::Fate;
use super::marks::held_more;
use super::notices::Notices;
use super::recalls::{HeldLots, RECALLS, Recalls};
use super::register::{Merge, Register, differ, unite};
use super::stamps::Stamping;
use super::struck::Strikes;
use super::voids::GaugeVoids;
use super::{Key, Map, Set, SortedMap, SortedSet, adjust};
use crate::Laws;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::entry::{
    Action, Disposition, Fields, Outcome, Plan, RecallEnd, Resolved, Step, Suspect, Time, Voided, firm_gauge,
};
use twinlaw_history::{EffectId, EntryId, PlanId, StampId};

/// One step that passed, as one lane holds it.
#[derive(Debug, Clone)]
pub(crate) struct Effect {
    pub id: EffectId,
    /// Its `part` is `None` in that part's own lane.
    pub step: Step,
    pub outcome: Outcome,
    /// The plan of a `revise`.
    pub plan: Option<Arc<Plan>>,
    /// Its receipt's time.
    pub at: Time,
    /// What it was judged by.
    pub laws: Laws,
    /// Its run has the [blind mark](super::BLIND).
    pub is_blind: bool,
    /// Its run's [chain marks](super::chain_mark).
    pub chains: Vec<EffectId>,
    pub is_of_a_revocation: bool,
    /// A plant wrote it because the lane was owed it.
    pub is_owed: bool,
    /// Those that its receipt lists for it.
    pub stamps: Vec<StampId>,
}

/// The keys of the orders that plants write about a revoked writer's entries start with this and a slash.
pub const REVOCATION: &str = "revocation";

pub fn is_of_a_revocation(key: &str) -> bool {
    key.split_once('/').is_some_and(|(first, _)| first == REVOCATION)
}

impl Effect {
    pub fn bears_on_evidence(&self) -> bool {
        matches!(
            self.outcome,
            Outcome::Revised { .. } | Outcome::Disposed { .. } | Outcome::Voided | Outcome::Resolved { .. }
        )
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Revision {
    pub name: String,
    pub plan_id: PlanId,
    pub plan: Arc<Plan>,
    /// Of its earliest copy.
    pub at: Time,
}

#[derive(Debug, Clone)]
pub(crate) struct Hold {
    pub reference: String,
    pub text: String,
    sight: HoldSight,
}

/// What the copies of a hold say of the releases that had ended.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct HoldSight {
    /// Those that every copy which is not blind saw had ended, if there is such a copy.
    ended: Option<Vec<EffectId>>,
    /// The time of the earliest blind copy.
    blind_at: Option<Time>,
    /// The chain marks of each blind copy.
    blind_chains: BTreeSet<Vec<EffectId>>,
}

impl HoldSight {
    fn of(copy: &Effect, ended: &[EffectId]) -> HoldSight {
        let is_blind = copy.is_blind && ended.is_empty();
        HoldSight {
            ended: (!is_blind).then(|| ended.to_vec()),
            blind_at: is_blind.then_some(copy.at),
            blind_chains: BTreeSet::from_iter(is_blind.then(|| copy.chains.clone())),
        }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Release {
    pub certificate: Option<String>,
    pub revisions: Vec<EffectId>,
    /// The most changes that any copy saw.
    pub changes: u32,
}

/// How a lane is read where it does not say which came first. Only [`doubted`](super::doubted) takes any but the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Stance {
    #[default]
    Plain,
    /// Each patch follows the orders that are in doubt for it.
    Hopeful,
    /// A value must have seen each end of a recall that is in doubt.
    Wary,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Decisions {
    /// What the lane is read by. Nothing else here depends on it, but which holds are open.
    pub laws: Laws,
    pub stance: Stance,
    /// Fates in place of those that the laws give. Only [`struck`](super::struck) supposes any, in a state of its own.
    pub supposed: Map<EntryId, Fate>,
    /// The time of the latest copy of any effect.
    pub latest_at: Option<Time>,
    pub revisions: Register<Revision>,
    pub releases: Register<Release>,
    pub ended: Set<EffectId>,
    /// The time of each release's earliest copy, and of the earliest copy of a change that ended it.
    released_at: Map<EffectId, Time>,
    ended_at: Map<EffectId, Time>,
    /// The least chain mark of each copy of a change that ended it.
    ended_after: Map<EffectId, BTreeSet<Option<EffectId>>>,
    /// Every revision, rework and move of a component. It only grows, so a release that counted as many saw them all.
    pub changes: Set<EffectId>,
    /// The changes that no release has named.
    pub uncovered: SortedSet<EffectId>,
    covered: Set<EffectId>,

    pub open_holds: SortedMap<EffectId, Hold>,
    pub holds_by_reference: SortedMap<String, SortedSet<EffectId>>,
    /// How many open holds have each sight.
    pub holds_by_sight: SortedMap<HoldSight, u32>,
    /// Open or not.
    pub holds: Map<EffectId, Hold>,
    /// The lifts of each hold.
    lifts: Map<EffectId, Vec<EffectId>>,
    /// The holds of each lift, and the lifts that have several.
    lifted: Map<EffectId, Vec<EffectId>>,
    split_lifts: SortedSet<EffectId>,
    pub held_lots: HeldLots,

    pub dispositions: Map<EntryId, Register<Disposition>>,
    /// The findings of each disposition.
    disposed: Map<EffectId, Vec<EntryId>>,
    /// The findings of each rework or repair. Copies that resolved a `ref` differently make it more than one.
    pub reworks: Map<EffectId, Vec<EntryId>>,
    /// The time of each one's earliest copy.
    pub reworked_at: Map<EffectId, Time>,
    /// The findings with a `scrap`, replaced or not.
    pub scrapped: SortedSet<EntryId>,

    pub voided: Set<EntryId>,
    /// Those of them that only revocations have voided.
    pub distrusted: SortedSet<EntryId>,
    pub voided_gauges: SortedMap<String, GaugeVoids>,
    /// The names that have a plain void, by their firm form.
    spellings: SortedMap<String, SortedSet<String>>,
    /// A void has given a recall an end that was in doubt.
    pub has_old_ends: bool,
    pub resolutions: Resolutions,
    pub strikes: Strikes,

    /// The moves of this part: into an assembly, or out of one.
    pub placement: Register<Option<String>>,
    /// The moves of each part that was ever a component: into this part, or not.
    pub moves: Map<String, Register<bool>>,
    pub components: SortedSet<String>,
    /// The components with a standing install that some move has replaced.
    doubtful: SortedSet<String>,

    /// Of each step about this part that has any.
    pub fields: SortedMap<EffectId, Fields>,

    pub notices: Notices,
    pub recalls: Recalls,
    pub stamping: Stamping,
}

impl Decisions {
    pub fn apply(&mut self, lane: &str, effect: &Effect) {
        let (id, Step { part, fields, .. }) = (effect.id, &effect.step);
        self.latest_at = self.latest_at.max(Some(effect.at));
        let is_least = || self.fields.get(&id).is_none_or(|known| fields.iter().lt(known.iter()));
        if !fields.is_empty() && part.is_none() && is_least() {
            self.fields.insert(id, fields.clone());
        }
        self.strikes.apply(effect);
        self.stamping.apply(effect);
        match (&effect.step.action, &effect.outcome) {
            (Action::Revise { revision, plan: plan_id, .. }, Outcome::Revised { replaces, ends }) => {
                let plan = effect.plan.clone().expect("a revise comes with its plan");
                self.revisions.insert(
                    id,
                    Revision { name: revision.clone(), plan_id: *plan_id, plan, at: effect.at },
                    replaces,
                );
                self.change(effect, ends);
            }
            (Action::Hold { reference, text }, Outcome::Held { ended }) => {
                self.hold(
                    id,
                    Hold { reference: reference.clone(), text: text.clone(), sight: HoldSight::of(effect, ended) },
                );
            }
            (Action::HoldLot { lot, recall, ended, text }, Outcome::Held { ended: saw_ended }) => {
                let (of, end) = (Suspect::Lot(lot.clone()), ended.map(|at| RecallEnd::new(at, true)));
                if lane == RECALLS {
                    return self.recalls.put_back(*recall, of, (None, end), text);
                }
                let hold = Hold { reference: of.label(), text: text.clone(), sight: HoldSight::of(effect, saw_ended) };
                self.held_lots.add(*recall, of, end, text);
                self.hold(*recall, hold);
            }
            (_, Outcome::Lifted { hold }) => {
                update(&mut self.lifts, hold, |lifts| unite(lifts, &[id]));
                if update(&mut self.lifted, &id, |holds| unite(holds, &[*hold]) && holds.len() > 1) {
                    self.split_lifts.insert(id);
                }
                self.review_lifted_by(&id);
            }
            (Action::Dispose { verdict, .. }, Outcome::Disposed { finding, replaces, ends }) => {
                update(&mut self.dispositions, finding, |register| register.insert(id, *verdict, replaces));
                update(&mut self.disposed, &id, |findings| unite(findings, &[*finding]));
                if verdict.is_rework() {
                    update(&mut self.reworks, &id, |findings| unite(findings, &[*finding]));
                    keep_earliest(&mut self.reworked_at, id, effect.at);
                    self.change(effect, ends);
                } else if *verdict == Disposition::Scrap {
                    self.scrapped.insert(*finding);
                }
            }
            (Action::Void { what: Voided::Measurements(ids), .. }, _) => {
                for id in ids {
                    if !effect.is_of_a_revocation {
                        self.distrusted.remove(id);
                    } else if !self.voided.contains(id) {
                        self.distrusted.insert(*id);
                    }
                    self.voided.insert(*id);
                }
            }
            (Action::Void { what: Voided::Gauge(gauge), text }, _) => {
                update(&mut self.voided_gauges, gauge, |voids| voids.void(effect, text));
                update(&mut self.spellings, &firm_gauge(gauge), |names| names.insert(gauge.clone()));
            }
            (Action::Void { what: Voided::Recalled { gauge, recall, since, end }, text }, _) => {
                update(&mut self.voided_gauges, gauge, |voids| voids.recall(*recall, (*since, *end), effect.at, text));
                self.has_old_ends |= end.is_some_and(|end| end.is_in_doubt());
                if lane == RECALLS && effect.laws >= Laws::Three {
                    self.recalls.put_back(*recall, Suspect::Gauge(gauge.clone()), (*since, *end), text);
                    end.inspect(|_| self.recalls.note_end_under(effect.laws, *recall));
                }
            }
            (Action::Recall { of, since, text }, _) => self.recalls.begin(id, of.clone(), *since, text),
            (Action::EndRecall { of, text }, Outcome::RecallEnded { recalls }) => {
                self.recalls.compare_copy(effect, recalls, of, text);
                let end = RecallEnd::new(effect.at, effect.laws >= Laws::Three);
                recalls.iter().for_each(|id| self.recalls.end(*id, end));
            }
            (Action::Resolve { what: Resolved::Patches { taken, .. }, .. }, Outcome::Resolved { doubts }) => {
                self.resolutions.add(id, *taken, doubts);
            }
            (Action::Resolve { what: Resolved::End { recall, .. }, .. }, Outcome::EndResolved { ended, round, .. }) => {
                self.recalls.end(*recall, RecallEnd::resolved(*ended, *round));
            }
            (Action::Stamp(_) | Action::Grant(_), _) => {}
            (action, Outcome::Noted) => self.notices.apply(action),
            (Action::Release { certificate }, Outcome::Released { replaces, revisions, covers, changes }) => {
                let release =
                    Release { certificate: certificate.clone(), revisions: revisions.clone(), changes: *changes };
                self.releases.insert(id, release, replaces);
                keep_earliest(&mut self.released_at, id, effect.at);
                for change in covers {
                    self.covered.insert(*change);
                    self.uncovered.remove(change);
                }
            }
            (action, Outcome::Moved { replaces, ends }) => {
                let into = action.assembly().filter(|_| matches!(action, Action::Install { .. }));
                match &effect.step.part {
                    None => self.placement.insert(id, into.map(str::to_owned), replaces),
                    Some(component) => {
                        self.move_component(component, id, into == Some(lane), replaces);
                        self.change(effect, ends);
                    }
                }
            }
            _ => unreachable!("a run's outcomes were matched to its steps when it was parsed"),
        }
    }

    fn change(&mut self, effect: &Effect, ends: &[EffectId]) {
        let id = effect.id;
        self.changes.insert(id);
        if !self.covered.contains(&id) {
            self.uncovered.insert(id);
        }
        for release in ends {
            self.ended.insert(*release);
            keep_earliest(&mut self.ended_at, *release, effect.at);
            let marks = self.ended_after.get(release).into_iter().flatten().copied();
            let marks = marks.chain([effect.chains.first().copied()]).collect();
            self.ended_after.insert(*release, marks);
        }
    }

    /// When a release ended, or when it was made if that is later, as it is after a slow clock.
    pub fn time_of_end(&self, release: &EffectId) -> Option<Time> {
        self.ended_at.get(release).max(self.released_at.get(release)).copied()
    }

    /// Whether a hold saw a release end. Under laws 5, a blind copy did if the end is earlier, and its plant held the tick.
    pub fn saw_end(&self, sight: &HoldSight, release: &EffectId) -> bool {
        let is_later = |at| self.laws >= Laws::Five && self.time_of_end(release).is_some_and(|end| end < at);
        let held_an_end = |chains: &Vec<EffectId>| {
            self.ended_after[release].iter().any(|mark| mark.is_none_or(|mark| held_more(chains, &mark)))
        };
        self.ended.contains(release)
            && sight.ended.as_ref().is_none_or(|ended| ended.binary_search(release).is_ok())
            && sight.blind_at.is_none_or(is_later)
            && sight.blind_chains.iter().all(held_an_end)
    }

    pub fn read_by(&mut self, laws: Laws) {
        self.laws = laws;
        self.split_lifts.clone().iter().for_each(|lift| self.review_lifted_by(lift));
    }

    fn review_lifted_by(&mut self, lift: &EffectId) {
        self.lifted[lift].clone().into_iter().for_each(|hold| self.review_hold(hold));
    }

    /// Whether the copies of a disposition resolved to different findings, because a `ref` meant another at the plant that
    /// took a retry. Nothing shows which was meant, so it closes none. Laws 1 and 2 let it close all, and so with a lift.
    pub fn is_split(&self, disposition: &EffectId) -> bool {
        self.laws >= Laws::Three && self.disposed.get(disposition).is_some_and(|findings| findings.len() > 1)
    }

    fn hold(&mut self, id: EffectId, mut hold: Hold) {
        self.holds.get(&id).into_iter().for_each(|copy| hold.merge(copy.clone()));
        self.holds.insert(id, hold);
        self.review_hold(id);
    }

    /// Those that count.
    pub fn lifts_of(&self, hold: &EffectId) -> impl Iterator<Item = &EffectId> {
        let lifts = self.lifts.get(hold).into_iter().flatten();
        lifts.filter(|lift| self.laws < Laws::Three || !self.split_lifts.contains(*lift))
    }

    /// Works out afresh whether a hold is open.
    fn review_hold(&mut self, id: EffectId) {
        self.take_hold(&id);
        let is_lifted = self.lifts_of(&id).next().is_some();
        let Some(hold) = self.holds.get(&id).filter(|_| !is_lifted && !self.held_lots.has_ended(&id)).cloned() else {
            return;
        };
        update(&mut self.holds_by_reference, &hold.reference, |holds| holds.insert(id));
        adjust(&mut self.holds_by_sight, hold.sight.clone(), 1);
        self.open_holds.insert(id, hold);
    }

    fn take_hold(&mut self, id: &EffectId) {
        let Some(hold) = self.open_holds.get(id).cloned() else { return };
        self.open_holds.remove(id);
        adjust(&mut self.holds_by_sight, hold.sight.clone(), -1);
        if update(&mut self.holds_by_reference, &hold.reference, |holds| holds.remove(id) && holds.is_empty()) {
            self.holds_by_reference.remove(&hold.reference);
        }
    }

    fn move_component(&mut self, component: &String, id: EffectId, is_in: bool, replaces: &[EffectId]) {
        let (is_component, is_doubtful) = update(&mut self.moves, component, |moves| {
            moves.insert(id, is_in, replaces);
            let installs = || moves.groups().flatten().filter(|(_, is_in)| **is_in);
            (installs().next().is_some(), installs().any(|(id, _)| moves.is_replaced(&id)))
        });
        for (parts, is_among) in [(&mut self.components, is_component), (&mut self.doubtful, is_doubtful)] {
            if is_among { parts.insert(component.clone()) } else { _ = parts.remove(component) }
        }
    }

    /// Whether a gauge's voids strike a measurement that is dated `at`, in a run with `seen`.
    #[inline]
    pub fn voids(&self, gauge: &str, seen: &[EffectId], at: Time) -> bool {
        let missed_an_old_end = |voids: &GaugeVoids| voids.ends_in_doubt().any(|id| seen.binary_search(&id).is_err());
        let voids = self.voided_gauges.get(gauge);
        voids.is_some_and(|it| it.strike(self.laws, seen, at) || (self.stance == Stance::Wary && missed_an_old_end(it)))
            || self
                .marks_of_other_spellings(gauge)
                .any(|(mark, voided_at)| at < voided_at || seen.binary_search(&mark).is_err())
    }

    /// The mark and the time of the plain voids of each other spelling of a gauge.
    pub fn marks_of_other_spellings(&self, gauge: &str) -> impl Iterator<Item = (EffectId, Time)> {
        let spellings = Some(&self.spellings).filter(|all| self.laws >= Laws::Five && !all.is_empty());
        let names = spellings.and_then(|all| all.get(&firm_gauge(gauge))).into_iter().flat_map(SortedSet::iter);
        names.filter(move |name| *name != gauge).filter_map(|name| self.voided_gauges.get(name)?.mark(self.laws))
    }

    /// The plans of those of `effects` that are revisions, each once.
    pub fn plans_of(&self, effects: &[EffectId]) -> Vec<&Plan> {
        let named = effects.iter().filter_map(|effect| self.revisions.get(effect));
        one_for_each_plan(named).map(|revision| &*revision.plan).collect()
    }

    /// A revision for each plan that a run with `seen` names, or that is in force, by the plan's id.
    pub fn revisions_that_judge(&self, seen: &[EffectId]) -> impl Iterator<Item = &Revision> + use<'_> {
        let named = seen.iter().filter_map(|effect| self.revisions.get(effect));
        let all: Vec<_> = named.chain(self.revisions.groups().flatten().map(|(_, revision)| revision)).collect();
        one_for_each_plan(all)
    }

    pub fn plans_in_force(&self) -> Vec<&Plan> {
        self.plans_of(&self.revisions.standing_ids())
    }

    /// The standing releases that have ended, or those that have not.
    pub fn standing_releases(&self, ended: bool) -> Vec<EffectId> {
        self.releases.standing_ids().into_iter().filter(|release| self.ended.contains(release) == ended).collect()
    }

    pub fn revision_is_contested(&self) -> bool {
        self.revisions.differs_in(|revision| revision.plan_id)
    }

    /// Whether a release that has not ended missed a change, or one that has ended saw the change that ended it.
    pub fn release_is_contested(&self) -> bool {
        let saw_all = |release: &Release| release.changes as usize == self.changes.size();
        self.releases.groups().flatten().any(|(id, release)| self.ended.contains(&id) == saw_all(release))
    }

    pub fn placement_is_contested(&self) -> bool {
        differ(self.placement.groups().flatten().filter_map(|(_, assembly)| assembly.as_ref()))
            || self.placement.groups().any(|group| differ(group.map(|(_, assembly)| assembly)))
            || self.placement.groups().flatten().any(|(id, assembly)| assembly.is_some() && self.is_undone(&id))
    }

    /// Whether a standing install of this part stands only because retried moves replace each other. Its assembly's lane
    /// has only some of those moves, and may have it as undone. Laws 1 and 2 do not look for that.
    pub fn is_undone(&self, install: &EffectId) -> bool {
        self.laws >= Laws::Three && self.placement.is_replaced(install)
    }

    /// The components that are in it only by such an install. Their own lanes may have them elsewhere.
    pub fn doubtful_components(&self) -> impl Iterator<Item = &String> {
        self.doubtful.iter().filter(|_| self.laws >= Laws::Three)
    }

    /// The parts that are both its assembly and its component. Laws 1 do not look for them.
    pub fn cycle(&self) -> impl Iterator<Item = &String> {
        let assemblies = self.placement.groups().flatten().filter_map(|(_, assembly)| assembly.as_ref());
        assemblies.filter(|assembly| self.laws > Laws::One && self.components.contains(*assembly))
    }
}

pub(super) fn one_for_each_plan<'a>(
    revisions: impl IntoIterator<Item = &'a Revision>,
) -> impl Iterator<Item = &'a Revision> {
    let mut revisions = Vec::from_iter(revisions);
    revisions.sort_unstable_by_key(|revision| revision.plan_id);
    revisions.dedup_by_key(|revision| revision.plan_id);
    revisions.into_iter()
}

pub(super) fn keep_earliest(times: &mut Map<EffectId, Time>, id: EffectId, at: Time) {
    times.insert(id, times.get(&id).map_or(at, |known| at.min(*known)));
}

/// Changes the value at `key`, which starts as the default.
pub(super) fn update<K: Key + Clone + 'static, V: Clone + Default + 'static, T>(
    map: &mut SharedMap<K, V, impl Large<K, V>>,
    key: &K,
    change: impl FnOnce(&mut V) -> T,
) -> T {
    if !map.contains_key(key) {
        map.insert(key.clone(), V::default());
    }
    change(map.get_mut(key).expect("it was just inserted"))
}

// Honest copies of one effect have the same content. Where they differ, the least wins, so that the order of folding
// still does not matter.

impl Merge for Revision {
    fn merge(&mut self, other: Self) {
        let at = self.at.min(other.at);
        if (&other.name, other.plan_id) < (&self.name, self.plan_id) {
            *self = other;
        }
        self.at = at;
    }
}

impl Merge for Hold {
    fn merge(&mut self, other: Self) {
        let both = |mut ended: Vec<EffectId>, other: Vec<EffectId>| {
            ended.retain(|release| other.contains(release));
            ended
        };
        self.sight.ended = self.sight.ended.take().into_iter().chain(other.sight.ended).reduce(both);
        self.sight.blind_at = self.sight.blind_at.into_iter().chain(other.sight.blind_at).min();
        self.sight.blind_chains.extend(other.sight.blind_chains);
        if (&other.reference, &other.text) < (&self.reference, &self.text) {
            (self.reference, self.text) = (other.reference, other.text);
        }
    }
}

impl Merge for Release {
    fn merge(&mut self, other: Self) {
        self.certificate.merge(other.certificate);
        unite(&mut self.revisions, &other.revisions);
        self.changes = self.changes.max(other.changes);
    }
}

macro_rules! least_wins {
    ($($type:ty),*) => {$(
        impl Merge for $type {
            fn merge(&mut self, other: Self) {
                if other < *self {
                    *self = other;
                }
            }
        }
    )*};
}
least_wins!(Disposition, Option<String>, bool);
