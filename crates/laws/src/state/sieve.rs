//! Answers for a lane without folding its passing measurements.
//!
//! Nearly every patch is a measurement that passes and is named by nothing. To a status, a release or a disposition,
//! all that such a one says is that its characteristic has been measured, if it counts. So a *sifted* state has a mark
//! for that, and only the other patches get an id and a row. The laws then run on it as on any state.
//!
//! It is kept up through new runs and dispositions. After a revision or a void, the runs are sifted again.

use super::assessment::Assessment;
use super::calls::{Call, Marked};
use super::companions::is_companion;
use super::decisions::{Decisions, Effect, Stance};
use super::evidence::{IndexMap, IndexSet};
use super::moved::Moved;
use super::patches::{Patches, RunHead, patch};
use super::trial::{breaks, has_limits};
use super::{GaugeVoids, Life, State, UNSURE, Zone, ascending};
use std::borrow::Cow;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Body, Entry, FieldsRef, Measure, Outcome, Plan, Sketch};
use twinlaw_history::{EffectId, Run};

/// A lane with more revisions is folded in full, which is kept up through each further one.
const REVISIONS_MAX: usize = 64;

/// Whether it can matter which value a companion is tied to.
fn heeds_ties(decisions: &Decisions) -> bool {
    !decisions.voided_gauges.is_empty() || !decisions.reworks.is_empty()
}

/// What the decisions mean for one run's measurements.
struct Mesh<'a> {
    /// Of the plans that judge them, in [`Passed`].
    places: Vec<usize>,
    /// The plans that can only fail them.
    shipped: Vec<&'a Plan>,
    decisions: &'a Decisions,
    seen: &'a [EffectId],
    /// The characteristics with a rework that it may answer, ascending.
    reworked: Vec<&'a [u8]>,
    has_demanding_lines: bool,
}

impl Mesh<'_> {
    #[inline]
    fn counts(&self, measure: &Sketch<'_>) -> bool {
        let gauge = measure.gauge.filter(|_| !self.decisions.voided_gauges.is_empty());
        !gauge.is_some_and(|gauge| self.decisions.voids(&String::from_utf8_lossy(gauge), self.seen, measure.at()))
    }

    /// A release may name any revision. An earlier value has matched with the fields `matched`.
    fn is_matched_by(&self, measure: &Sketch<'_>, matched: Option<&FieldsRef<'_>>) -> bool {
        if !self.has_demanding_lines && matched == Some(&measure.fields) {
            return true;
        }
        let characteristic = String::from_utf8_lossy(measure.characteristic);
        self.decisions.revisions.values().all(|revision| revision.is_matched_by(&characteristic, measure.fields))
    }

    /// Whether it may be what a void took from a release, or what replaces that, in a way that a mark cannot show.
    #[inline]
    fn bears_on_a_void(&self, measure: &Sketch<'_>) -> bool {
        !self.decisions.voided_gauges.is_empty() && (measure.sample.is_some() || !self.counts(measure))
    }
}

/// Which lines of some plans were met by measurements that were sifted out.
#[derive(Debug, Clone, Default)]
pub(crate) struct Passed {
    lines: Vec<(Arc<Plan>, Vec<bool>)>,
    /// The characteristics of which a bare value was kept while there was no revision. One shows as much as all.
    bare: IndexSet<Box<[u8]>>,
    /// How far the patches of each keyed call have come.
    calls: IndexMap<Call, u64>,
    /// Whether the runs of each writer and nonce have call marks.
    lives: IndexMap<Life, bool>,
    /// A hash of each marked value, sifted out or not.
    marked: IndexSet<u64>,
    /// The zone in which those were read, and whether by an earlier release. Two of either may make copies that no mark shows.
    zone: Option<i64>,
    is_earlier: Option<bool>,
    /// One that was sifted out has a `source`.
    pub has_a_source: bool,
}

impl Passed {
    pub fn contains(&self, characteristic: &str) -> bool {
        self.lines.iter().any(|(plan, met)| plan.index_of(characteristic.as_bytes()).is_some_and(|line| met[line]))
    }

    /// Takes each measurement once.
    #[inline]
    fn may_be_a_copy(&mut self, measure: &Sketch<'_>, zone: Zone, schema: u64) -> bool {
        let Some(value) = measure.marked_value() else { return false };
        !self.marked.insert(self.marked.hasher().hash_one(value))
            || zone.offset_ms().is_some_and(|own| *self.zone.get_or_insert(own) != own)
            || *self.is_earlier.get_or_insert(schema < 5) != (schema < 5)
    }

    fn place_of(&mut self, plan: &Arc<Plan>) -> usize {
        self.lines.iter().position(|(known, _)| Arc::ptr_eq(known, plan)).unwrap_or_else(|| {
            self.lines.push((plan.clone(), vec![false; plan.characteristics().len()]));
            self.lines.len() - 1
        })
    }

    /// Whether a measurement has a value that the plans pass, counts, and answers no rework. It is then marked.
    #[inline]
    fn takes(&mut self, measure: &Sketch<'_>, mesh: &Mesh<'_>, matched: Option<&FieldsRef<'_>>) -> bool {
        let Mesh { places, reworked, .. } = mesh;
        if measure.value.is_none()
            || measure.is_tied
            || measure.fails_itself
            || reworked.binary_search(&measure.characteristic).is_ok()
        {
            return false;
        }
        // With no revision in the lane, nothing asks what was measured, but a bare value is unjudged.
        if places.is_empty() {
            let is_plain = mesh.decisions.voided_gauges.is_empty() && !measure.sample.is_some_and(is_companion);
            let is_shown = measure.judges_itself || self.bare.contains(measure.characteristic);
            if is_plain && !is_shown {
                self.bare.insert(measure.characteristic.into());
            }
            return is_shown;
        }
        let mut shipped = mesh
            .shipped
            .iter()
            .filter_map(|plan| Some(&plan.characteristics()[plan.index_of(measure.characteristic)?]));
        if shipped.any(|line| breaks(mesh.decisions.laws, line, measure.value, measure.unit)) {
            return false;
        }
        if !measure.fields.is_empty() && !mesh.is_matched_by(measure, matched) {
            return false;
        }
        let mut met = None;
        for &place in places {
            let plan = &self.lines[place].0;
            let Some(line) = plan.index_of(measure.characteristic) else { continue };
            let demands = &plan.characteristics()[line];
            let may_be_unjudged = !has_limits(demands) && demands.required && !measure.judges_itself;
            if may_be_unjudged || breaks(mesh.decisions.laws, demands, measure.value, measure.unit) {
                return false;
            }
            met = Some((place, line));
        }
        let Some((place, line)) =
            met.filter(|_| !mesh.bears_on_a_void(measure) && !measure.sample.is_some_and(is_companion))
        else {
            return false;
        };
        self.lines[place].1[line] = true;
        true
    }
}

/// What is worked out from a state's evidence and the decisions that bear on it, each when it is first needed.
#[derive(Debug, Clone, Default)]
pub(super) struct Derived {
    pub assessment: OnceLock<Assessment>,
    /// `None` if there can be no sifted state.
    pub sifted: OnceLock<Option<Sifted>>,
    hopeful: OnceLock<Arc<Derived>>,
    wary: OnceLock<Arc<Derived>>,
}

impl Derived {
    /// What is worked out from the same entries with another stance.
    pub fn of_stance(self: &Arc<Self>, stance: Stance) -> Arc<Derived> {
        match stance {
            Stance::Plain => self.clone(),
            Stance::Hopeful => self.hopeful.get_or_init(Arc::default).clone(),
            Stance::Wary => self.wary.get_or_init(Arc::default).clone(),
        }
    }

    pub fn stances_bytes(&self) -> usize {
        let others = self.hopeful.get().into_iter().chain(self.wary.get());
        others.filter_map(|other| other.assessment.get()).map(Assessment::size_bytes).sum()
    }
}

/// A sifted state, less the decisions that it shares with the whole one.
#[derive(Debug, Clone, Default)]
pub(super) struct Sifted {
    evidence: Arc<Patches>,
    derived: Arc<Derived>,
}

impl Sifted {
    pub fn size_bytes(&self) -> usize {
        1024 + self.evidence.size_bytes()
            + (self.evidence.passed.calls.len() + self.evidence.passed.lives.len()) * 80
            + (self.evidence.passed.marked.len() + self.evidence.passed.bare.len()) * 32
            + self.derived.assessment.get().map_or(0, Assessment::size_bytes)
    }

    fn with(self, decisions: &Arc<Decisions>) -> State {
        let Sifted { evidence, derived } = self;
        State {
            evidence,
            derived,
            decisions: decisions.clone(),
            laws: decisions.laws,
            local_names: Default::default(),
            entries: 0,
            idle_entries: 0,
            decisions_bytes: 0,
        }
    }

    fn of(State { evidence, derived, .. }: State) -> Sifted {
        Sifted { evidence, derived }
    }

    /// Follows an effect that took the decisions from `before` to `after`, unless that may bear on what was sifted out.
    pub fn after(self, effect: &Effect, before: &Decisions, after: &Arc<Decisions>) -> Option<Sifted> {
        let Outcome::Disposed { finding, .. } = &effect.outcome else { return None };
        if self.evidence.subject(finding).is_none() || self.evidence.mentioned.contains(&effect.id) {
            return None;
        }
        if heeds_ties(after) && !self.evidence.companions.is_empty() {
            return None;
        }
        let mut state = self.with(after);
        let assessment = state.take_derived().assessment.into_inner();
        assessment.into_iter().for_each(|assessment| state.reassess(assessment, effect, before));
        Some(Sifted::of(state))
    }

    /// Takes in the patches of a run at `range`, unless one is a correction, may be a copy or has a doubt, or the run saw a rework of
    /// something that is not here.
    pub fn add(mut self, decisions: &Arc<Decisions>, run: &Run, range: Range<usize>) -> Option<Sifted> {
        let (evidence, seen) = (Patches::to_mut(&mut self.evidence), &run.header().seen);
        let mut passed = std::mem::take(&mut evidence.passed);
        let head = RunHead::of(run);
        let marked = Marked::find(&head);
        let is_mixed = passed.lives.insert(head.life, marked.is_some()) == Some(marked.is_none());
        if is_mixed || Moved::find(seen).is_some() || seen.binary_search(&UNSURE).is_ok() {
            return None;
        }
        // Only the fold works out the spans that an earlier release left out.
        if head.schema < 5 && decisions.voided_gauges.values().any(GaugeVoids::spares_older_values) {
            return None;
        }
        if let Some(Marked { call, place, .. }) = marked
            && passed.calls.insert(call, place + range.end as u64) > Some(place + range.start as u64)
        {
            return None;
        }
        let mut reworked = Vec::new();
        for finding in seen.iter().filter_map(|effect| decisions.reworks.get(effect)).flatten() {
            let characteristic = evidence.characteristic_of(evidence.subject(finding)?);
            reworked.extend(characteristic.map(|index| evidence.name(index).as_bytes()));
        }
        let mesh = Mesh {
            places: decisions.revisions_that_judge(seen).map(|it| passed.place_of(&it.plan)).collect(),
            shipped: decisions.revisions_shipped(seen).map(|it| &*it.plan).collect(),
            decisions,
            seen,
            reworked: ascending(reworked).collect(),
            has_demanding_lines: decisions.revisions.values().any(|it| it.plan.has_demanding_lines()),
        };
        let (mut kept, mut positions, mut r) = (Vec::new(), run.positions(), Reader::new(run.entry_bytes()));
        let (mut stated, zone) = (Vec::new(), Zone::of(seen));
        for index in 0..range.end {
            let start = r.clone();
            let sketch = Sketch::take(&mut r);
            if sketch.as_ref().is_some_and(|it| index >= range.start && passed.may_be_a_copy(it, zone, head.schema)) {
                return None;
            }
            if let Some(measure) = sketch
                && (index < range.start || passed.takes(&measure, &mesh, stated.last()))
            {
                if !measure.fields.is_empty() && index >= range.start && stated.last() != Some(&measure.fields) {
                    stated.push(measure.fields);
                }
                passed.has_a_source |= measure.has_source;
                positions.pass(r.offset() - start.offset());
                continue;
            }
            r = start.clone();
            let patch = patch(Entry::decode(&mut r).expect("a run's entries were checked when it was parsed"));
            positions.pass(r.offset() - start.offset());
            match patch.body {
                _ if index < range.start => {}
                Body::Correct(_) => return None,
                // Its value may have been sifted out.
                Body::Measure(Measure { sample: Some(sample), .. })
                    if heeds_ties(decisions) && is_companion(sample.as_bytes()) =>
                {
                    return None;
                }
                _ => kept.push((positions.last(), patch)),
            }
        }
        evidence.passed = passed;
        stated.into_iter().for_each(|fields| _ = evidence.statements.intern(fields));
        let mut state = self.with(decisions);
        state.fold_run(&head, kept);
        (state.evidence.calls.repeats() == 0).then(|| Sifted::of(state))
    }
}

impl State {
    /// Works out what a disposition, or else a release, will ask of its patches. It only saves time later.
    pub fn prepare(&self, is_for_release: bool) {
        let sifted = self.sifted();
        if is_for_release {
            sifted.assessment();
        }
    }

    /// Ends its sifting for good. That only saves time, and only if many orders are to come.
    pub fn fold_waiting_patches(&self) {
        let _: &super::Evidence = &self.evidence;
    }

    /// A state with the same status, tags, fields and findings, and as fit for release. It is good for nothing else.
    pub(crate) fn sifted(&self) -> Cow<'_, State> {
        match (!self.evidence.is_folded()).then(|| self.derived.sifted.get_or_init(|| self.sift()).clone()).flatten() {
            // What replaces an incomplete result may have been sifted out.
            Some(sifted) if !sifted.evidence.has_an_incomplete_result(self.laws()) => {
                Cow::Owned(sifted.with(&self.decisions))
            }
            _ => Cow::Borrowed(self),
        }
    }

    /// None if anything names a passing measurement: a void by id, a correction or a disposition.
    fn sift(&self) -> Option<Sifted> {
        let (decisions, mut waiting) = (&self.decisions, self.evidence.waiting().iter());
        let is_worth_it = decisions.revisions.count() <= REVISIONS_MAX;
        let empty = (is_worth_it && decisions.voided.is_empty()).then(Sifted::default)?;
        let sifted = waiting.try_fold(empty, |sifted, (run, range)| sifted.add(decisions, run, range.clone()))?;
        decisions.dispositions.keys().all(|finding| sifted.evidence.subject(finding).is_some()).then_some(sifted)
    }
}
