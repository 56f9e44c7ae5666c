//! The parts of a reading and of a trail that Form 3 shows. `spec/laws.md` has their schemas.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Deserialize;

use crate::Error;

#[derive(Deserialize)]
pub(super) struct Reading {
    pub part: String,
    pub basis: String,
    pub status: String,
    pub entries: usize,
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
    #[serde(default)]
    pub mismatched: Vec<Mismatch>,
}

impl Reading {
    pub fn recalled_gauges(&self) -> impl Iterator<Item = &str> {
        self.voided_gauges.iter().filter(|it| it.recalled).map(|it| &*it.gauge)
    }
}

#[derive(Deserialize)]
pub(super) struct Mismatch {
    pub characteristic: String,
    pub field: String,
    pub stated: String,
    pub demanded: String,
}

#[derive(Deserialize)]
struct VoidedGauge {
    gauge: String,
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
    #[serde(default)]
    pub fields: BTreeMap<String, String>,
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
    #[serde(default)]
    pub fields: BTreeMap<String, String>,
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
    pub sample: Option<String>,
    target: Option<String>,
    #[serde(default)]
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    id: String,
}

/// The measurements that the laws count, and the dispositions that they let stand.
#[derive(Deserialize)]
pub(super) struct Counting {
    values: Vec<Counted>,
    dispositions: Vec<Disposition>,
}

#[derive(Deserialize)]
struct Disposition {
    id: String,
    finding: String,
    verdict: String,
}

#[derive(Deserialize)]
struct Counted {
    id: String,
    value: Option<String>,
    mismatched: bool,
}

pub(super) struct Trail {
    entries: Vec<Entry>,
    indexes: HashMap<String, usize>,
    by_characteristic: HashMap<String, Vec<usize>>,
    /// The measurements that count, by their indexes.
    counting: HashMap<usize, Counted>,
    dispositions: Vec<Disposition>,
}

impl Trail {
    pub fn parse(json_lines: &str, reading: &Reading, counting: Counting) -> Result<Self, Error> {
        let entries = (1..)
            .zip(json_lines.lines())
            .map(|(line, text)| serde_json::from_str::<Entry>(text).map_err(|error| Error::at(line, error)));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        if entries.len() != reading.entries {
            return Err(other_basis());
        }
        let indexes = entries.iter().enumerate().map(|(index, entry)| (entry.id.clone(), index)).collect();
        let steps = Vec::from_iter(entries.iter().flat_map(|entry| &entry.steps));
        let first_places: HashMap<_, _> =
            steps.iter().enumerate().rev().map(|(place, step)| (&step.id, place)).collect();
        let mut dispositions = counting.dispositions;
        dispositions.sort_by_key(|it| first_places.get(&it.id).copied());
        let mut trail =
            Self { entries, indexes, by_characteristic: HashMap::new(), counting: HashMap::new(), dispositions };
        let mut by_characteristic: HashMap<_, Vec<_>> = HashMap::new();
        for (index, name) in
            trail.entries.iter().enumerate().filter_map(|(at, it)| Some((at, trail.characteristic(it)?)))
        {
            by_characteristic.entry(name.to_owned()).or_default().push(index);
        }
        trail.by_characteristic = by_characteristic;
        for counted in counting.values {
            trail.counting.insert(*trail.indexes.get(&counted.id).ok_or_else(other_basis)?, counted);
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

    /// A characteristic's measurements that count, each with its corrected value.
    pub fn counting(&self, name: &str) -> Vec<(&Entry, Option<&str>)> {
        let own = self.by_characteristic.get(name).into_iter().flatten();
        own.filter_map(|at| Some((&self.entries[*at], self.counting.get(at)?.value.as_deref()))).collect()
    }

    /// How many of those state another operation, part number or the like than the plan demands.
    pub fn mismatched(&self, name: &str) -> usize {
        let own = self.by_characteristic.get(name).into_iter().flatten();
        own.filter(|at| self.counting.get(at).is_some_and(|it| it.mismatched)).count()
    }

    /// A characteristic's measurements and their values, without those of a sample up to its finding in `reworked`. Values
    /// with no sample may be of several features, so of those only the finding is left out.
    ///
    /// `None` if any is voided or corrected, since the trail does not show which of the rest a rework was for.
    pub fn since_rework(
        &self,
        reworked: &[&Entry],
        findings: &[&str],
        reading: &Reading,
    ) -> Option<Vec<(&Entry, Option<&str>)>> {
        let name = reworked.first()?.characteristic.as_ref().filter(|name| !reading.voided.contains_key(*name))?;
        let own = self.by_characteristic.get(name)?.iter().map(|&index| (index, &self.entries[index]));
        if own.clone().any(|(_, entry)| entry.kind == "correct") {
            return None;
        }
        let own = Vec::from_iter(own.filter(|(index, _)| self.counting.contains_key(index)));
        let mut cuts = HashMap::new();
        for finding in reworked.iter().filter(|finding| finding.kind == "measure" && finding.sample.is_some()) {
            let cut = cuts.entry(&finding.sample).or_default();
            *cut = self.indexes[&finding.id].max(*cut);
        }
        // An offline tablet's failure may stand before a rework that was never meant for it.
        let is_reworked = |entry: &Entry| reworked.iter().any(|it| it.id == entry.id);
        let is_cut = |index, entry: &Entry| cuts.get(&entry.sample).is_some_and(|cut| index <= *cut);
        let current =
            own.iter().filter(|(index, it)| !is_reworked(it) && (findings.contains(&&*it.id) || !is_cut(*index, it)));
        Some(current.map(|&(_, entry)| (entry, entry.value.as_deref())).collect())
    }

    /// The dispositions that stand, as a finding's id and a verdict, by position.
    pub fn dispositions(&self) -> impl Iterator<Item = (&str, &str)> {
        self.dispositions.iter().map(|it| (&*it.finding, &*it.verdict))
    }
}

fn other_basis() -> Error {
    Error::new("it is not at the reading's basis")
}
