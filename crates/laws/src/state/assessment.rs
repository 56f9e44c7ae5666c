//! Totals over a lane's measurements and findings, which let a status or an order be answered without a scan.
//!
//! Each row adds its share to them. When something changes what a row means, its share is taken out under the old
//! facts and put back under the new, and the findings that it touched are looked at again.

use super::evidence::{Evidence, NONE, Subject};
use super::examiner::{Examiner, Fate};
use super::samples::{self, Counts, Samples};
use super::values::{Values, moved_limits};
use super::{Key, SortedMap, SortedSet, adjust};
use crate::Laws;
use std::sync::Arc;
use twinlaw_history::entry::{Characteristic, Decimal};
use twinlaw_history::{EffectId, EntryId};

#[derive(Debug, Clone, Default)]
pub(crate) struct Assessment {
    /// By characteristic. Those with no row yet may be missing from the end.
    tallies: Arc<Vec<Tally>>,
    pub samples: Arc<Samples>,
    /// How many counting measurements each gauge made.
    by_gauge: Arc<Vec<u32>>,
    /// How many counting measurements are unjudged.
    pub unjudged: u32,
    /// By characteristic, for those whose line a revision has changed, with their size in bytes.
    values: SortedMap<u32, Values>,
    values_bytes: usize,
    /// How many measurements answer each rework of each finding.
    answers: SortedMap<(EffectId, EntryId), u32>,
    pub open: SortedMap<EntryId, Subject>,
    /// How many open findings have each view.
    pub open_by_view: SortedMap<u32, u32>,
    /// The open findings whose reworks a measurement could answer, by its characteristic and sample. Any sample
    /// answers a flag's, which has `None`.
    awaiting: SortedSet<(u32, Option<u32>, EntryId)>,
    /// The open findings with differing verdicts, or with a disposition that may have been meant for another.
    pub disputed: SortedSet<EntryId>,
}

/// Of the measurements of one characteristic.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tally {
    pub counts: Counts,
    pub with_no_sample: Counts,
    /// Of those that can meet a line by themselves.
    pub sufficient: Counts,
    /// How many of its samples have lost each [`Demand`](samples::Demand).
    pub lost_samples: [u32; 3],
    /// Those that count and that nothing judges, though something must.
    pub unjudged: u32,
    /// Those that count and do not pass.
    pub failing: u32,
    shown: Shown,
    /// A row that `shown` rested on was taken out, so it must be worked out again when it is read.
    stale: bool,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Shown {
    pub last: Option<u32>,
    pub range: Option<(Decimal, Decimal)>,
}

impl Shown {
    #[inline]
    fn add(&mut self, laws: Laws, evidence: &Evidence, index: u32, value: Option<Decimal>) {
        let rank = |index| evidence.rank(laws, evidence.row(index));
        if self.last.is_none_or(|last| rank(last) < rank(index)) {
            self.last = Some(index);
        }
        if let Some(value) = value {
            self.range = Some(self.range.map_or((value, value), |(min, max)| (min.min(value), max.max(value))));
        }
    }

    fn rests_on(&self, index: u32, value: Option<Decimal>) -> bool {
        self.last == Some(index)
            || self.range.zip(value).is_some_and(|((min, max), value)| value == min || value == max)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    Add = 1,
    Remove = -1,
}

impl Assessment {
    pub fn of(examiner: &mut Examiner<'_>) -> Self {
        let (evidence, mut assessment) = (examiner.evidence, Assessment::default());
        let mut touched: Vec<_> = (0..evidence.flags.len() as u32).map(Subject::Flag).collect();
        touched.extend((0..evidence.fixes.len() as u32).map(Subject::Fix));
        touched.extend(examiner.decisions.dispositions.keys().filter_map(|finding| evidence.subject(finding)));
        assessment.weigh(examiner, 0..evidence.rows.len() as u32, Share::Add, &mut touched);
        assessment.review(examiner, touched);
        assessment
    }

    /// Adds or removes the shares of `rows`, and lists the subjects that must then be reviewed, apart from their fixes.
    pub fn weigh(
        &mut self,
        examiner: &mut Examiner<'_>,
        rows: impl ExactSizeIterator<Item = u32>,
        share: Share,
        touched: &mut Vec<Subject>,
    ) {
        if rows.len() == 0 {
            return;
        }
        let (evidence, step) = (examiner.evidence, share as i32);
        let (tallies, by_gauge) = (Arc::make_mut(&mut self.tallies), Arc::make_mut(&mut self.by_gauge));
        tallies.resize_with(evidence.characteristics.len(), Tally::default);
        by_gauge.resize(evidence.gauges.len(), 0);
        let (laws, samples) = (examiner.decisions.laws, Arc::make_mut(&mut self.samples));
        let count = |total: &mut u32, applies: bool| samples::adjust(total, applies.into(), step);
        for index in rows {
            let row = evidence.row(index);
            let mut examined = examiner.examine(row, row.value, row.verdict, row.view);
            if examined.fails {
                touched.push(Subject::Measurement(index));
            }
            let (value, verdict) = evidence.corrected(laws, row);
            if (value, verdict) != (row.value, row.verdict) {
                examined = examiner.examine(row, value, verdict, row.view);
            }
            let (fate, tally) = (examiner.fate(row), &mut tallies[row.characteristic as usize]);
            let counts = Counts::of(fate, &examined);
            tally.counts.adjust(counts, step);
            if !examiner.is_companion(row) {
                tally.sufficient.adjust(counts, step);
            }
            if row.sample != NONE {
                samples.adjust((row.characteristic, row.sample), counts, step, &mut tally.lost_samples);
            } else {
                tally.with_no_sample.adjust(counts, step);
            }
            if fate != Fate::Counts {
                continue;
            }
            count(&mut tally.unjudged, examined.is_unjudged(laws));
            count(&mut self.unjudged, examined.is_unjudged(laws));
            count(&mut tally.failing, examined.fails);
            match share {
                Share::Add => tally.shown.add(laws, evidence, index, value),
                Share::Remove if tally.counts.counting == 0 => (tally.shown, tally.stale) = Default::default(),
                Share::Remove => tally.stale |= tally.shown.rests_on(index, value),
            }
            if row.gauge != NONE {
                count(&mut by_gauge[row.gauge as usize], true);
            }
            for rework in examiner.reworks_seen_by(row).filter(|_| examined.can_answer(laws)) {
                if adjust(&mut self.answers, (rework.effect, rework.finding), step) <= 1 {
                    touched.push(rework.subject);
                }
            }
        }
    }

    /// Works out afresh whether each subject is an open finding.
    pub fn review(&mut self, examiner: &mut Examiner<'_>, subjects: Vec<Subject>) {
        let (evidence, decisions) = (examiner.evidence, examiner.decisions);
        for subject in subjects {
            let (position, view) = (evidence.origin(subject).0, evidence.view_of_releases(decisions.laws, subject));
            let (id, mut disputed, mut unanswered) = (position.id, false, false);
            let open = match decisions.dispositions.get(&id) {
                None => examiner.is_finding(subject) && !examiner.is_left_to_a_copy(position),
                Some(_) if decisions.scrapped.contains(&id) => false,
                Some(dispositions) => {
                    disputed = dispositions.differs_in(|verdict| *verdict)
                        || dispositions.groups().flatten().any(|(effect, _)| decisions.is_split(&effect));
                    let mut standing = dispositions.groups().flatten();
                    unanswered = standing
                        .any(|(effect, verdict)| verdict.is_rework() && !self.answers.contains_key(&(effect, id)));
                    disputed || unanswered
                }
            };
            include(&mut self.disputed, id, disputed);
            if let Some(characteristic) = evidence.characteristic_of(subject) {
                let sample = evidence.sample_to_answer(decisions.laws, subject);
                include(&mut self.awaiting, (characteristic, sample, id), unanswered);
            }
            if open != self.open.contains_key(&id) {
                adjust(&mut self.open_by_view, view, if open { 1 } else { -1 });
                if open {
                    self.open.insert(id, subject);
                } else {
                    self.open.remove(&id);
                }
            }
        }
    }

    /// Its tallies are counted with the evidence.
    pub fn size_bytes(&self) -> usize {
        self.open.size() * 128 + self.samples.size_bytes() + self.values_bytes
    }

    pub fn tally(&self, characteristic: u32) -> Tally {
        self.tallies.get(characteristic as usize).copied().unwrap_or_default()
    }

    /// The findings that wait for a measurement of this characteristic: of this sample, or with `None` of any.
    pub fn awaiting(&self, characteristic: u32, sample: Option<u32>) -> impl Iterator<Item = &EntryId> {
        let [first, last] = [0, 0xff].map(|byte| (characteristic, sample, EntryId([byte; 32])));
        self.awaiting.range(first..=last).map(|(.., finding)| finding)
    }

    /// The characteristic and the sample that each of those findings waits for.
    pub fn awaited(&self) -> impl Iterator<Item = (u32, Option<u32>)> {
        self.awaiting.iter().map(|(characteristic, sample, _)| (*characteristic, *sample))
    }

    /// The rows of a characteristic whose meaning may change when its lines in force go from `old` to `new`.
    pub fn rows_revised(
        &mut self,
        examiner: &Examiner<'_>,
        characteristic: u32,
        [old, new]: [&[&Characteristic]; 2],
    ) -> Vec<u32> {
        if moved_limits(old, new).is_some_and(|spans| spans.is_empty()) {
            return Vec::new();
        }
        let (evidence, mut values) = (examiner.evidence, self.values.get(&characteristic).cloned().unwrap_or_default());
        self.values_bytes -= values.size_bytes();
        values.catch_up(evidence, examiner.decisions, characteristic);
        self.values_bytes += values.size_bytes();
        let rows = values.affected(evidence, old, new).unwrap_or_else(|| evidence.rows_of(characteristic).collect());
        self.values.insert(characteristic, values);
        rows
    }

    pub fn counting_by_gauge(&self, gauge: u32) -> u32 {
        self.by_gauge.get(gauge as usize).copied().unwrap_or(0)
    }

    pub fn shown(&self, examiner: &Examiner<'_>, characteristic: u32) -> Shown {
        let (evidence, tally) = (examiner.evidence, self.tally(characteristic));
        if !tally.stale {
            return tally.shown;
        }
        let mut shown = Shown::default();
        for index in evidence.rows_of(characteristic).filter(|index| examiner.counts(evidence.row(*index))) {
            shown.add(
                examiner.decisions.laws,
                evidence,
                index,
                evidence.corrected(examiner.decisions.laws, evidence.row(index)).0,
            );
        }
        shown
    }
}

fn include<T: Key + Clone + 'static>(set: &mut SortedSet<T>, id: T, wanted: bool) {
    match (set.contains(&id), wanted) {
        (false, true) => set.insert(id),
        (true, false) => _ = set.remove(&id),
        _ => {}
    }
}
