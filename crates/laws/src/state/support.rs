//! Whether the measurements support a release: what is unmeasured, and what nothing has judged.

use super::assessment::Tally;
use super::decisions::Revision;
use super::evidence::NONE;
use super::examiner::Fate;
use super::samples::{Counts, Demand};
use super::trial::Trial;
use super::{Release, State, ascending};
use crate::Laws;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Disposition, Plan};

impl State {
    /// The characteristics that a release under `revisions` needs, and that lack a measurement. One may come more than once.
    pub(crate) fn unmeasured<'a>(&'a self, revisions: &[EffectId]) -> impl Iterator<Item = &'a str> + use<'a> {
        let plans = self.decisions.plans_of(revisions);
        let by_fields = self.unmeasured_by_fields(revisions).into_iter().map(|(_, index)| self.evidence.name(index));
        let required = plans.clone().into_iter().flat_map(Plan::characteristics).filter(|line| line.required);
        let unmet = required.filter(|line| {
            let demand = Demand::of(line);
            let index = self.evidence.characteristics.get_index_of(line.name.as_str());
            let tally = index.map(|index| self.assessment().tally(index as u32)).unwrap_or_default();
            !(tally.sufficient.meet(demand) || self.evidence.passed.contains(&line.name))
                || (self.laws() > Laws::One && self.has_lost(&line.name, &tally, demand))
        });
        let may_have_lapsed =
            self.laws() > Laws::One && !(self.decisions.voided_gauges.is_empty() && self.evidence.ties.is_empty());
        let lapsed = may_have_lapsed.then(|| self.lapsed()).into_iter().flatten();
        let unrefuted = self.unrefuted(revisions).into_iter().map(|(name, _)| name);
        let unplanned = lapsed.filter(move |name| plans.iter().any(|plan| plan.get(name).is_none()));
        unmet.map(|line| line.name.as_str()).chain(unplanned).chain(by_fields).chain(unrefuted)
    }

    /// Each characteristic and sample that has lost a passing value, and is left for one of `revisions` with only failures that
    /// were said to be no defect. That value may have been the only ground for saying so.
    pub(super) fn unrefuted(&self, revisions: &[EffectId]) -> Vec<(&str, Option<&str>)> {
        let decisions = &self.decisions;
        if self.laws() < Laws::Five || decisions.dispositions.is_empty() {
            return Vec::new();
        }
        let (evidence, mut examiner) = (&**self.evidence, self.examiner());
        let has_no_void = decisions.voided.is_empty() && decisions.voided_gauges.is_empty();
        if has_no_void && evidence.amendments.is_empty() && !evidence.has_ties() {
            return Vec::new();
        }
        let (mut dismissed, mut places) = (BTreeSet::new(), BTreeMap::<_, (bool, Vec<_>)>::new());
        for (finding, register) in decisions.dispositions.iter() {
            if register.groups().flatten().any(|(_, verdict)| *verdict == Disposition::NoDefect)
                && let Some(row) = evidence.subject(finding).and_then(|subject| evidence.measurement(subject))
                && examiner.counts(row)
                && examiner.examine_corrected(row).fails
            {
                dismissed.insert(row.position.id);
                places.entry((row.characteristic, row.sample)).or_default();
            }
        }
        let indexes = Vec::from_iter(ascending(places.keys().map(|(index, _)| *index)));
        for row in indexes.into_iter().flat_map(|index| evidence.rows_of(index)).map(|index| evidence.row(index)) {
            let Some((has_lost_a_pass, others)) = places.get_mut(&(row.characteristic, row.sample)) else { continue };
            let trial = examiner.examine_corrected(row);
            match examiner.fate(row) {
                Fate::Counts if !dismissed.contains(&row.position.id) => {
                    others.push((row.fields, Counts::of(Fate::Counts, &trial)));
                }
                Fate::Counts | Fate::Repeat => {}
                _ => *has_lost_a_pass |= !trial.fails,
            }
        }
        places.retain(|&(index, sample), (has_lost_a_pass, others)| {
            let name = evidence.name(index);
            let is_unmet = |revision: &Revision| {
                let line = revision.plan.get(name);
                let meets = |(fields, counts): &(u32, Counts)| {
                    counts.meet(line.map_or(Demand::Measurement, Demand::of))
                        && revision.is_matched_by(name, evidence.statements.get(*fields))
                };
                line.is_none_or(|line| line.required) && !others.iter().any(meets)
            };
            *has_lost_a_pass
                && !(sample == NONE && evidence.passed.contains(name))
                && revisions.iter().filter_map(|id| decisions.revisions.get(id)).any(is_unmet)
        });
        ascending(places.keys().map(|(index, sample)| (evidence.name(*index), evidence.label(*sample)))).collect()
    }

    /// The characteristics that lost a measurement with its own verdict or limits to a gauge's void.
    fn lapsed(&self) -> impl Iterator<Item = &str> {
        let has_lapsed = |name, index| self.has_lost(name, &self.assessment().tally(index), Demand::Replacement);
        self.characteristics().filter(move |(name, index)| has_lapsed(name, *index)).map(|(name, _)| name)
    }

    /// Whether a void has left some sample of a characteristic with nothing that meets `demand`. Before laws 3, any sample
    /// replaces a measurement that had none.
    fn has_lost(&self, name: &str, tally: &Tally, demand: Demand) -> bool {
        let rest = if self.laws() >= Laws::Three { tally.with_no_sample } else { tally.counts };
        tally.lost_samples[demand as usize] > 0 || (rest.lost(demand) && !self.evidence.passed.contains(name))
    }

    /// The characteristics with a counting value that nothing judges, though something must.
    pub(crate) fn unjudged(&self) -> impl Iterator<Item = (&str, u32)> {
        let all = (self.assessment().unjudged > 0).then(|| self.characteristics()).into_iter().flatten();
        all.filter(|(_, index)| self.assessment().tally(*index).unjudged > 0)
    }

    /// Those of them that make a standing release an escape. Under laws 1 none does.
    pub(crate) fn unjudged_against<'a>(&'a self, id: EffectId, release: &Release) -> impl Iterator<Item = &'a str> {
        let (evidence, mut examiner) = (&*self.evidence, self.examiner());
        let is_possible = self.laws() > Laws::One && self.assessment().unjudged > 0;
        let plans = if is_possible { self.decisions.plans_of(&release.revisions) } else { Vec::new() };
        let unjudged = (!plans.is_empty()).then(|| self.unjudged());
        let against = unjudged.into_iter().flatten().filter(move |(name, index)| {
            evidence.rows_of(*index).map(|row| evidence.row(row)).any(|row| {
                // A later revision may have dropped the line that the release went by.
                let passes = |plan: &&Plan| {
                    let mut trial = Trial::new(evidence.corrected(self.laws(), row).0, None, (None, None));
                    let unit = evidence.label(row.unit).map(str::as_bytes);
                    plan.get(name).into_iter().for_each(|line| trial.put(self.laws(), line, unit));
                    !trial.fails && !trial.is_unjudged(Laws::Two)
                };
                !plans.iter().all(passes)
                    && self.counts_against(&id, &evidence.followed_by(&self.decisions, row).ids)
                    && examiner.counts(row)
                    && examiner.examine_corrected(row).is_unjudged(Laws::Two)
            })
        });
        against.map(|(name, _)| name)
    }

    /// Each characteristic that a patch names, with its index.
    pub(crate) fn characteristics(&self) -> impl Iterator<Item = (&str, u32)> {
        self.evidence.characteristics.keys().map(|name| &**name).zip(0..)
    }
}
