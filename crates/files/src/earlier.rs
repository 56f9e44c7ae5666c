//! What a part's history already holds of a file.
//!
//! A key shows only that a file was loaded, and not what was read from it. Nor has every earlier load a key that can be
//! worked out. Loaded again, an old value could answer a rework that nobody has measured.

use std::collections::{BTreeMap, HashMap};

use jiff::Timestamp;
use serde::Deserialize;

use crate::sheet::UNREADABLE_VALUE;
use crate::{Patches, words};

/// The name of a file that came on standard input.
const PIPED: &str = "stdin";
const ZONES_APART_MS: i64 = 26 * 3_600_000;

/// What a patch's JSON and its line of a trail have in common.
#[derive(Deserialize)]
struct Patch {
    part: String,
    source: String,
    at: Option<String>,
    writer: Option<String>,
    #[serde(flatten)]
    fields: Fields,
}

#[derive(Deserialize, PartialEq)]
struct Fields {
    kind: String,
    characteristic: Option<String>,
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

/// What the histories of a file's parts say of it. Each field is a `source`.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// A recorded value, if a part has each of its values from the same lines of a file that may be this one.
    pub earlier: Option<String>,
    /// A patch that its part does not have as it is read now.
    pub missing: Option<String>,
    /// A patch that its part has with another time, by which no recall could miss it.
    pub redated: Option<String>,
}

/// A source such as `run.dfq:12 (02.03.2026/07:05:09)`.
struct Place<'a> {
    file: &'a str,
    line: usize,
    time: Option<&'a str>,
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
    fn place(&self) -> Option<Place<'_>> {
        let timed = self.source.strip_suffix(')').and_then(|source| source.rsplit_once(" ("));
        let (place, time) = timed.map_or((&*self.source, None), |(place, time)| (place, Some(time)));
        let (file, line) = place.rsplit_once(':')?;
        Some(Place { file, line: line.parse().ok()?, time })
    }

    fn instant(&self) -> Option<i64> {
        Some(self.at.as_ref()?.parse::<Timestamp>().ok()?.as_millisecond())
    }

    fn is(&self, held: &Patch) -> bool {
        self.fields == held.fields && self.instant().is_none_or(|own| Some(own) == held.instant())
    }

    /// Whether `held` differs at most in its time, and no recall that would find this patch misses it.
    fn is_covered_by(&self, held: &Patch) -> bool {
        self.fields == held.fields && (self.fields.gauge.is_none() || held.instant() < self.instant())
    }

    fn is_failure(&self) -> bool {
        self.fields.kind == "flag" || self.fields.verdict.as_deref() == Some("fail")
    }

    /// Whether `held` may be this measurement, read in another way.
    fn may_be(&self, held: &Patch) -> bool {
        let (own, other) = (&self.fields, &held.fields);
        let is_the_value = other.kind == "measure"
            && own.value == other.value
            && (own.value.is_some() || own.verdict == other.verdict);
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
            && (is_the_value || is_flagged)
            && is_at_the_time
            && may_agree(own.characteristic.as_deref(), other.characteristic.as_deref(), is_narrower)
            && may_agree(own.sample.as_deref(), other.sample.as_deref(), is_numbered)
            && may_agree(own.gauge.as_deref(), held_gauge, words::has_name)
            && may_agree(own.by.as_deref(), other.by.as_deref(), |_, _| false)
    }
}

impl Patches {
    /// Compares a converted file with the histories of its parts. `trail` gives the lines of a part's trail.
    ///
    /// `writer` is the tablet's id. A file that only another tablet has recorded, just as it is, counts again.
    pub fn compare<Lines: Iterator<Item = Result<String, E>>, E>(
        &self,
        writer: &str,
        mut trail: impl FnMut(&str) -> Result<Lines, E>,
    ) -> Result<Comparison, E> {
        let parse = |line: &str| serde_json::from_str::<Patch>(line).ok();
        let (mut parts, mut indexes) = (Vec::<Vec<Patch>>::new(), HashMap::new());
        for patch in self.json_lines.lines().filter(|_| self.is_converted).filter_map(parse) {
            let index = *indexes.entry(patch.part.clone()).or_insert(parts.len());
            parts.resize_with(parts.len().max(index + 1), Vec::new);
            parts[index].push(patch);
        }
        let (mut found, mut are_all_held, mut is_own) = (Comparison::default(), true, false);
        for patches in parts {
            let mut lines: BTreeMap<_, Line> = BTreeMap::new();
            for patch in &patches {
                let line = lines.entry(patch.place().map(|place| place.line)).or_default();
                [&mut line.own, &mut line.missing, &mut line.differing].into_iter().for_each(|list| list.push(patch));
            }
            let (name, mut has_the_name) = (patches[0].place().map_or("", |place| place.file), false);
            for held in trail(&patches[0].part)? {
                let Some(held) = parse(&held?) else { continue };
                let Some(place) = held.place() else { continue };
                let Some(line) = lines.get_mut(&Some(place.line)) else { continue };
                line.differing.retain(|patch| !patch.is(&held));
                line.missing.retain(|patch| !patch.is(&held) && !patch.is_covered_by(&held));
                if line.own.iter().any(|patch| patch.may_be(&held)) {
                    line.is_held = true;
                    is_own |= held.writer.as_deref().is_none_or(|its| its == writer);
                    has_the_name |= place.file == name || place.file == PIPED || name == PIPED;
                    found.earlier.get_or_insert(held.source);
                }
            }
            let missing = || lines.values().flat_map(|line| &line.missing);
            let is_held = |line: &Line| line.is_held || line.own.iter().all(|it| it.fields.kind != "measure");
            // Another file that fails the part is news, whatever else it repeats.
            are_all_held &= lines.values().all(is_held) && (has_the_name || !missing().any(|it| it.is_failure()));
            let differing = lines.values().flat_map(|line| &line.differing).next();
            found.redated = found.redated.or(differing.map(|patch| patch.source.clone()));
            found.missing = missing().next().map(|patch| patch.source.clone());
            // A file is saved whole, so one part that lacks a patch settles it.
            if found.missing.is_some() {
                break;
            }
        }
        Ok(Comparison {
            earlier: found.earlier.filter(|_| are_all_held && (is_own || found.missing.is_some())),
            ..found
        })
    }
}

/// One part's patches from one line of the file.
#[derive(Default)]
struct Line<'a> {
    own: Vec<&'a Patch>,
    /// Those that the part does not have just as they are.
    differing: Vec<&'a Patch>,
    /// Those of them that differ in a way that matters.
    missing: Vec<&'a Patch>,
    /// The part has a value that may be one of them.
    is_held: bool,
}
