//! The parts of a reading and of a trail that Form 3 shows. `docs/laws.md` has their schemas.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use jiff::Timestamp;
use serde::Deserialize;

use crate::Error;
use crate::extremes::{self, Measured};

#[derive(Deserialize)]
pub(super) struct Reading {
    pub part: String,
    pub basis: String,
    pub status: String,
    pub entries: usize,
    laws: u32,
    pub revisions: Vec<Revision>,
    pub measurements: BTreeMap<String, Summary>,
    pub open_findings: Vec<Entry>,
    pub holds: Vec<Hold>,
    pub components: Vec<String>,
    #[serde(default)]
    pub unjudged: BTreeSet<String>,
    #[serde(default)]
    pub voided: BTreeMap<String, Voided>,
    #[serde(default)]
    voided_gauges: Vec<VoidedGauge>,
}

impl Reading {
    pub fn recalled_gauges(&self) -> impl Iterator<Item = &str> {
        self.voided_gauges.iter().filter(|it| it.recalled).map(|it| &*it.gauge)
    }
}

#[derive(Deserialize)]
struct VoidedGauge {
    gauge: String,
    before: Option<String>,
    recalled: bool,
}

#[derive(Deserialize)]
pub(super) struct Hold {
    #[serde(rename = "ref")]
    pub reference: String,
    pub text: String,
}

#[derive(Deserialize)]
pub(super) struct Voided {
    pub count: u64,
    /// Those that now have no measurement.
    pub samples: Vec<String>,
    #[serde(default)]
    pub no_sample: bool,
}

#[derive(Deserialize)]
pub(super) struct Revision {
    pub revision: String,
    pub characteristics: Vec<Requirement>,
}

#[derive(Deserialize)]
pub(super) struct Requirement {
    pub characteristic: String,
    pub required: bool,
    pub requirement: Option<String>,
    pub nominal: Option<String>,
    pub lower: Option<String>,
    pub upper: Option<String>,
    pub unit: Option<String>,
}

/// Of a characteristic's counting measurements. `id`, `value`, `verdict` and `unit` are the last one's.
#[derive(Deserialize)]
pub(super) struct Summary {
    pub id: String,
    pub count: u64,
    pub value: Option<String>,
    pub verdict: Option<String>,
    pub unit: Option<String>,
    pub min: Option<String>,
    pub max: Option<String>,
    #[serde(default)]
    pub incomplete: bool,
}

/// A line of a trail, or an open finding.
#[derive(Deserialize)]
pub(super) struct Entry {
    pub id: String,
    pub characteristic: Option<String>,
    #[serde(rename = "ref")]
    pub reference: Option<String>,
    pub code: Option<String>,
    pub value: Option<String>,
    pub lower: Option<String>,
    pub upper: Option<String>,
    pub gauge: Option<String>,
    pub verdict: Option<String>,
    pub unit: Option<String>,
    kind: String,
    writer: Option<String>,
    height: u64,
    at: Option<String>,
    pub sample: Option<String>,
    target: Option<String>,
    order: Option<String>,
    #[serde(default)]
    steps: Vec<Step>,
    #[serde(default)]
    outcomes: Vec<Outcome>,
}

#[derive(Deserialize)]
struct Step {
    id: String,
    kind: String,
    verdict: Option<String>,
    gauge: Option<String>,
    recall: Option<String>,
    #[serde(default)]
    measurements: Vec<String>,
}

#[derive(Deserialize)]
struct Outcome {
    finding: Option<String>,
    #[serde(default)]
    replaces: Vec<String>,
}

pub(super) struct Trail {
    entries: Vec<Entry>,
    indexes: HashMap<String, usize>,
    by_characteristic: HashMap<String, Vec<usize>>,
    taken_back: HashSet<usize>,
}

impl Trail {
    pub fn parse(json_lines: &str, reading: &Reading) -> Result<Self, Error> {
        let entries = (1..)
            .zip(json_lines.lines())
            .map(|(line, text)| serde_json::from_str::<Entry>(text).map_err(|error| Error::at(line, error)));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        if entries.len() != reading.entries {
            return Err(other_basis());
        }
        let indexes = entries.iter().enumerate().map(|(index, entry)| (entry.id.clone(), index)).collect();
        let mut trail = Self { entries, indexes, by_characteristic: HashMap::new(), taken_back: HashSet::new() };
        let mut by_characteristic: HashMap<_, Vec<_>> = HashMap::new();
        for (index, name) in
            trail.entries.iter().enumerate().filter_map(|(at, it)| Some((at, trail.characteristic(it)?)))
        {
            by_characteristic.entry(name.to_owned()).or_default().push(index);
        }
        trail.by_characteristic = by_characteristic;
        if reading.laws >= 3 {
            trail.taken_back = trail.find_taken_back();
        }
        Ok(trail)
    }

    pub fn entry(&self, id: &str) -> Result<&Entry, Error> {
        self.indexes.get(id).map(|&index| &self.entries[index]).ok_or_else(other_basis)
    }

    /// A correction is about its target's characteristic.
    pub fn characteristic<'a>(&'a self, finding: &'a Entry) -> Option<&'a str> {
        let target = finding.target.as_ref().and_then(|id| self.entry(id).ok());
        target.unwrap_or(finding).characteristic.as_deref()
    }

    /// A characteristic's measurements that count, each with its corrected value. Where the trail alone does not show
    /// which those are, there are more than the reading has.
    pub fn counting(&self, name: &str, summary: &Summary, reading: &Reading) -> Vec<(&Entry, Option<&str>)> {
        let own = || self.by_characteristic.get(name).into_iter().flatten().map(|&at| (at, &self.entries[at]));
        let (mut values, mut fixed) = (BTreeMap::new(), HashSet::new());
        for (at, entry) in own() {
            let target = entry.target.as_ref().and_then(|id| self.indexes.get(id));
            match (target, &entry.value, &entry.verdict) {
                (None, value, _) if entry.kind == "measure" => _ = values.insert(at, value.as_deref()),
                (Some(target), None, None) => _ = values.remove(target),
                (Some(target), Some(value), _) => _ = values.entry(*target).and_modify(|it| *it = Some(value)),
                _ => {}
            }
            fixed.extend(target.copied());
        }
        values.retain(|at, _| !self.taken_back.contains(at));
        let ties = if reading.laws >= 3 { self.ties(name) } else { Vec::new() };
        // Where two lives wrote the same at one height, a companion goes by the first value.
        let mut tied = BTreeMap::new();
        ties.iter().for_each(|&(companion, value)| _ = tied.insert(companion, value));
        for (companion, value) in tied {
            match values.get(&value).copied() {
                None => _ = values.remove(&companion),
                Some(value) if !fixed.contains(&companion) => _ = values.insert(companion, value),
                Some(_) => {}
            }
        }
        if values.len() as u64 > summary.count {
            let unvoided = values.clone();
            let accepted = self.entries.iter().filter(|it| it.verdict.as_deref() == Some("accepted"));
            let orders: HashSet<_> = accepted.map(|receipt| &receipt.order).collect();
            let submissions = self.entries.iter().enumerate().filter(|(_, it)| orders.contains(&it.order));
            let steps = submissions.flat_map(|(at, it)| it.steps.iter().map(move |step| (at, step)));
            for (voided_at, void) in steps.filter(|(_, step)| step.kind == "void") {
                values.retain(|&at, _| {
                    let Entry { id, gauge, .. } = &self.entries[at];
                    // The void of a recall may be written long after values that count.
                    let is_by_its_gauge =
                        void.recall.is_none() && at < voided_at && gauge.is_some() && *gauge == void.gauge;
                    *id == summary.id || !is_by_its_gauge && !void.measurements.contains(id)
                });
            }
            let instant = |text: &Option<String>| text.as_ref()?.parse::<Timestamp>().ok();
            for void in &reading.voided_gauges {
                values.retain(|&at, _| {
                    let Entry { id, gauge, at, .. } = &self.entries[at];
                    let is_old = void.recalled || instant(at) < instant(&void.before);
                    *id == summary.id || gauge.as_ref() != Some(&void.gauge) || !is_old
                });
            }
            // A void of any of a value's gauges strikes all that was recorded of it.
            let is_struck = |at: &usize| unvoided.contains_key(at) && !values.contains_key(at);
            let struck = ties.iter().filter(|(companion, value)| is_struck(companion) || is_struck(value));
            let struck = HashSet::<_>::from_iter(struck.map(|(_, value)| *value));
            for (companion, value) in ties.iter().filter(|(_, value)| struck.contains(value)) {
                values.remove(companion);
                values.remove(value);
            }
            if (values.len() as u64) < summary.count {
                values = unvoided;
            }
        }
        values.into_iter().map(|(at, value)| (&self.entries[at], value)).collect()
    }

    /// The extremes that are withdrawn with their results.
    fn find_taken_back(&self) -> HashSet<usize> {
        let withdrawals = self.entries.iter().filter(|it| it.value.is_none() && it.verdict.is_none());
        let withdrawn = HashSet::<_>::from_iter(withdrawals.filter_map(|it| it.target.as_ref()));
        let measurements = self.entries.iter().enumerate().filter(|(_, it)| it.kind == "measure");
        extremes::taken_back(measurements.map(|(index, it)| Measured {
            index,
            writer: it.writer.as_deref(),
            height: it.height,
            characteristic: it.characteristic.as_deref().unwrap_or_default(),
            sample: it.sample.as_deref(),
            taking: [it.gauge.as_deref(), it.at.as_deref()],
            is_withdrawn: withdrawn.contains(&it.id),
        }))
    }

    /// Each of a characteristic's companions that is tied to a value, with that value. A companion repeats it for a
    /// further gauge, and stands just before it.
    fn ties(&self, name: &str) -> Vec<(usize, usize)> {
        let (mut values, mut ties) = (HashMap::<_, Vec<usize>>::new(), Vec::new());
        for &at in self.by_characteristic.get(name).into_iter().flatten().rev() {
            let it = &self.entries[at];
            let sample = it.sample.as_deref();
            let (of, last) =
                sample.and_then(|it| it.rsplit_once('/')).map_or((None, sample), |(a, b)| (Some(a), Some(b)));
            let number = last.and_then(|it| it.strip_prefix("gauge ")?.parse::<u32>().ok());
            let is_companion = number.is_some_and(|number| number != 1);
            let key = |height| (&it.writer, height, &it.value, &it.verdict, if is_companion { of } else { sample });
            let value =
                if is_companion { values.get(&key(it.height + 1)).cloned().unwrap_or_default() } else { vec![at] };
            if it.kind == "measure" {
                ties.extend(value.iter().filter(|_| is_companion).map(|value| (at, *value)));
                let known = values.entry(key(it.height)).or_default();
                known.extend(Vec::from_iter(value.into_iter().filter(|value| !known.contains(value))));
            }
        }
        ties
    }

    /// A characteristic's measurements and their values, without those of a sample up to its finding in `reworked`.
    ///
    /// `None` where the trail alone does not show which values count: if any is voided or corrected.
    pub fn since_rework(
        &self,
        summary: &Summary,
        reworked: &[&Entry],
        findings: &[&str],
        reading: &Reading,
    ) -> Option<Vec<(&Entry, Option<&str>)>> {
        let name = reworked.first()?.characteristic.as_ref().filter(|name| !reading.voided.contains_key(*name))?;
        let own = self.by_characteristic.get(name)?.iter().map(|&index| (index, &self.entries[index]));
        let own: Vec<_> = own.filter(|(_, entry)| entry.kind != "flag").collect();
        if own.len() as u64 != summary.count || own.iter().any(|(_, entry)| entry.kind != "measure") {
            return None;
        }
        let mut cuts = HashMap::new();
        for finding in reworked.iter().filter(|finding| finding.kind == "measure") {
            let cut = cuts.entry(&finding.sample).or_default();
            *cut = self.indexes[&finding.id].max(*cut);
        }
        // An offline tablet's failure may stand before a rework that was never meant for it.
        let stands = |entry: &Entry| findings.contains(&&*entry.id) && reworked.iter().all(|it| it.id != entry.id);
        let current = own.iter().filter(|(index, it)| stands(it) || cuts.get(&it.sample).is_none_or(|cut| index > cut));
        Some(current.map(|&(_, entry)| (entry, entry.value.as_deref())).collect())
    }

    /// The dispositions that no other replaced, as a finding's id and a verdict, by position.
    pub fn dispositions(&self) -> Vec<(&str, &str)> {
        // A rejected order keeps the outcomes of the steps that passed, but they took no effect.
        let accepted = self.entries.iter().filter(|entry| entry.verdict.as_deref() == Some("accepted"));
        let outcomes = accepted.clone().flat_map(|receipt| &receipt.outcomes);
        let mut done: HashSet<_> = outcomes.flat_map(|outcome| &outcome.replaces).collect();
        let submissions = self.entries.iter().filter(|entry| !entry.steps.is_empty());
        let steps: HashMap<_, _> = submissions.map(|submission| (&submission.order, &submission.steps)).collect();
        let mut standing = Vec::new();
        // A retried order has two receipts, but its steps have one id.
        for receipt in accepted {
            let steps = steps.get(&receipt.order).copied().into_iter().flatten().filter(|step| step.kind == "dispose");
            let findings = receipt.outcomes.iter().filter_map(|outcome| outcome.finding.as_deref());
            let new = steps.zip(findings).filter(|(step, _)| done.insert(&step.id));
            standing.extend(new.map(|(step, finding)| (finding, step.verdict.as_deref().unwrap_or_default())));
        }
        standing
    }
}

fn other_basis() -> Error {
    Error::new("it is not at the reading's basis")
}
