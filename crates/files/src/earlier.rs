//! Whether a patch in a part's history is one that a file gives, perhaps read in another way.

use jiff::Timestamp;
use serde::Deserialize;

use crate::number::{self, Limits};
use crate::sheet::UNREADABLE_VALUE;
use crate::{time, words};

const ZONES_APART_MS: i64 = 26 * 3_600_000;

/// What a patch's JSON and its line of a trail have in common.
#[derive(Debug, Clone, Deserialize, PartialEq, Eq)]
pub(crate) struct Patch {
    pub part: String,
    #[serde(default)]
    pub source: Option<String>,
    at: Option<String>,
    pub id: Option<String>,
    pub target: Option<String>,
    pub writer: Option<String>,
    /// Its line in the JSON Lines of a file, from 1.
    #[serde(skip)]
    pub line: usize,
    #[serde(flatten)]
    fields: Fields,
}

#[derive(Debug, Clone, Deserialize, PartialEq, Eq)]
struct Fields {
    kind: String,
    characteristic: Option<String>,
    #[serde(default, deserialize_with = "name_or_number")]
    sample: Option<String>,
    value: Option<String>,
    verdict: Option<String>,
    unit: Option<String>,
    lower: Option<String>,
    upper: Option<String>,
    gauge: Option<String>,
    by: Option<String>,
    code: Option<String>,
    text: Option<String>,
}

fn name_or_number<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    let value = Option::<serde_json::Value>::deserialize(from)?;
    Ok(value.map(|value| value.as_str().map_or_else(|| value.to_string(), str::to_owned)))
}

impl Fields {
    /// A spreadsheet that saves `10.00` again writes `10`.
    fn has_the_result_of(&self, other: &Fields) -> bool {
        let values = [self, other].map(|it| it.value.as_deref().and_then(number::parse));
        let is_the_same = match values {
            [Some(own), Some(other)] => own.compare(other).is_eq(),
            [None, None] => self.verdict == other.verdict,
            _ => false,
        };
        is_the_same && other.kind == "measure"
    }
}

/// A source such as `run.dfq:12 (02.03.2026/07:05:09)`.
pub(crate) struct Place<'a> {
    pub file: &'a str,
    pub line: usize,
    pub time: Option<&'a str>,
}

/// Whether two texts may stand for one thing. One that is not given may stand for anything.
fn may_agree(own: Option<&str>, held: Option<&str>, are_alike: impl Fn(&str, &str) -> bool) -> bool {
    own.zip(held).is_none_or(|(own, held)| own == held || are_alike(own, held) || are_alike(held, own))
}

/// As `LOC1.X` and `Bore#7` are of `LOC1` and `Bore`.
fn is_narrower(name: &str, of: &str) -> bool {
    let is_axis = |rest: &str| rest.strip_prefix('.').is_some_and(|axis| axis.starts_with(char::is_alphabetic));
    name.strip_prefix(of).is_some_and(|rest| rest.starts_with('#') || is_axis(rest))
}

impl Patch {
    pub fn parse(line: &str) -> Option<Patch> {
        serde_json::from_str::<Patch>(line).ok().filter(|it| !matches!(&*it.fields.kind, "submission" | "receipt"))
    }

    pub fn kind(&self) -> &str {
        &self.fields.kind
    }

    pub fn place(&self) -> Option<Place<'_>> {
        let source = self.source.as_deref()?;
        let timed = source.strip_suffix(')').and_then(|source| source.rsplit_once(" ("));
        let (place, time) = timed.map_or((source, None), |(place, time)| (place, Some(time)));
        let (file, line) = place.rsplit_once(':')?;
        Some(Place { file, line: line.parse().ok()?, time })
    }

    pub fn instant(&self) -> Option<i64> {
        Some(self.at.as_ref()?.parse::<Timestamp>().ok()?.as_millisecond())
    }

    pub fn is(&self, held: &Patch) -> bool {
        // An earlier release took the date of a signature for a value's own.
        let is_undated = || {
            self.fields.gauge.is_none()
                || held.place().is_none_or(|it| it.time.is_none() || self.place().and_then(|own| own.time).is_some())
        };
        self.fields == held.fields && self.instant().map_or_else(is_undated, |own| Some(own) == held.instant())
    }

    /// Whether `held` differs at most in its time, and no recall that would find this patch misses it.
    pub fn is_covered_by(&self, held: &Patch) -> bool {
        self.fields == held.fields && (self.fields.gauge.is_none() || held.instant() < self.instant())
    }

    pub fn is_failure(&self) -> bool {
        let Fields { kind, verdict, value, lower, upper, .. } = &self.fields;
        let [value, lower, upper] = [value, lower, upper].map(|it| it.as_deref().and_then(number::parse));
        kind == "flag"
            || verdict.as_deref() == Some("fail")
            || value.is_some_and(|it| Limits { lower, upper }.exclude(it))
    }

    /// Whether a plan in its part's reading fails it.
    pub fn fails_the_plan(&self, reading: &serde_json::Value) -> bool {
        let Fields { characteristic, value, unit, .. } = &self.fields;
        let revisions = reading["revisions"].as_array().into_iter().flatten();
        let lines = revisions.filter_map(|revision| revision["characteristics"].as_array()).flatten();
        lines.filter(|line| line["characteristic"].as_str() == characteristic.as_deref()).any(|line| {
            let [lower, upper] = ["lower", "upper"].map(|side| line[side].as_str().and_then(number::parse));
            may_agree(unit.as_deref(), line["unit"].as_str(), |_, _| false)
                && value.as_deref().and_then(number::parse).is_some_and(|it| Limits { lower, upper }.exclude(it))
        })
    }

    /// What it has in common with any copy of itself, wherever that stands in a file.
    pub fn gist(&self) -> [Option<&str>; 3] {
        let Fields { characteristic, value, verdict, text, .. } = &self.fields;
        let value = value.as_deref().map(|it| if it.contains('.') { it.trim_end_matches('0') } else { it });
        [characteristic.as_deref(), value.map(|it| it.trim_end_matches('.')).or(verdict.as_deref()), text.as_deref()]
    }

    /// Whether both have one time of day. With one result too, they are one measurement, whatever their files' names.
    pub fn is_at_the_moment_of(&self, held: &Patch) -> bool {
        self.instant().is_some_and(|own| Some(own) == held.instant())
            && self.place().is_some_and(|place| place.time.is_none_or(time::has_clock))
    }

    pub fn adds_a_gauge_to(&self, held: &Patch) -> bool {
        self.fields.value.is_some() && self.fields.gauge.is_some() && held.fields.gauge.is_none()
    }

    /// This patch with the number of a repeat that `held` has, since a row that is put above it changes its own.
    pub fn numbered_as(&self, held: &Patch) -> Option<Patch> {
        let named = |it: &Patch| {
            let names = it.fields.sample.iter().flat_map(|it| it.split('/'));
            names.filter(|it| it.parse::<u32>().is_err()).collect::<String>()
        };
        let is_alike = self.gist() == held.gist() && named(self) == named(held) && self.is_at_the_moment_of(held);
        let fields = || Fields { sample: held.fields.sample.clone(), ..self.fields.clone() };
        is_alike.then(|| Patch { fields: fields(), ..self.clone() })
    }

    pub fn is_of_the_same_sample(&self, other: &Patch) -> bool {
        self.kind() == other.kind() && self.subject() == other.subject()
    }

    pub fn subject(&self) -> [Option<&str>; 2] {
        [&self.fields.characteristic, &self.fields.sample].map(Option::as_deref)
    }

    pub fn is_about_the_same(&self, other: &Patch) -> bool {
        self.fields.characteristic == other.fields.characteristic
    }

    /// Whether it is of the kind that answers a rework of this finding.
    pub fn would_answer(&self, finding: &Patch) -> bool {
        let (own, other) = (&self.fields, &finding.fields);
        own.kind == "measure"
            && !self.is_failure()
            && self.is_about_the_same(finding)
            && (other.kind == "flag" || own.sample == other.sample)
    }

    /// Whether `held` has the same result for the same thing, from wherever it came.
    pub fn repeats(&self, held: &Patch) -> bool {
        let (own, other) = (&self.fields, &held.fields);
        // Repeats are numbered in their file's order, which another copy need not keep.
        let named = |sample: &'_ Option<String>| {
            let names = sample.iter().flat_map(|it| it.split('/')).filter(|it| it.parse::<u32>().is_err());
            names.filter(|it| !it.starts_with("gauge ")).collect::<String>()
        };
        own.has_the_result_of(other)
            && may_agree(own.characteristic.as_deref(), other.characteristic.as_deref(), is_narrower)
            && (other.sample.is_none() || named(&own.sample) == named(&other.sample))
    }

    /// Whether `held` may be this measurement, read in another way.
    pub fn may_be(&self, held: &Patch) -> bool {
        let (own, other) = (&self.fields, &held.fields);
        // The first release flagged a value such as `10.02 mm` as unreadable, and numbered features as repeats.
        let is_flagged = other.code.as_deref() == Some(UNREADABLE_VALUE)
            && own
                .value
                .as_ref()
                .zip(other.text.as_ref())
                .is_some_and(|(value, text)| text.replace(',', ".").contains(value));
        let is_numbered = |name: &str, number: &str| {
            number.parse::<u32>().is_ok() && name.parse::<u32>().is_err() || name.starts_with(&format!("{number}/"))
        };
        let held_gauge = other.gauge.as_deref().filter(|&gauge| !words::is_nothing(gauge) && !words::is_ditto(gauge));
        // With the same text, a time may have been read in another zone or order.
        let is_at_the_time = match (self.place().and_then(|it| it.time), held.place().and_then(|it| it.time)) {
            (own @ Some(_), held @ Some(_)) => may_agree(own, held, words::has_name),
            (own, other) => {
                let slack_ms = if own.or(other).is_some() { ZONES_APART_MS } else { 0 };
                let is_undated = other.is_none();
                self.instant().zip(held.instant()).is_none_or(|(measured, recorded)| {
                    measured <= recorded + slack_ms && (is_undated || recorded <= measured + slack_ms)
                })
            }
        };
        own.kind == "measure"
            && (own.has_the_result_of(other) || is_flagged)
            && is_at_the_time
            && may_agree(own.characteristic.as_deref(), other.characteristic.as_deref(), is_narrower)
            && may_agree(own.sample.as_deref(), other.sample.as_deref(), is_numbered)
            && may_agree(own.gauge.as_deref(), held_gauge, words::has_name)
            && words::one_unit([own.unit.as_deref(), other.unit.as_deref()]).is_ok()
            && may_agree(own.by.as_deref(), other.by.as_deref(), |_, _| false)
    }
}
