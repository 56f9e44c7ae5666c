//! Whether a patch in a part's history is one that a file gives, perhaps read in another way.

use std::collections::HashMap;

use base64::{Engine, engine::general_purpose::STANDARD_PAD_INDIFFERENT};
use jiff::Timestamp;
use jiff::tz::Offset;
use serde::Deserialize;
use twinlaw_history::{Domain, PhotoId, units};

use crate::number::{self, Decimal, Limits};
use crate::pairing::grouped;
use crate::report::quoted;
use crate::sheet::{Sampling, UNREADABLE_VALUE, joined};
use crate::{UtcOffset, time, words};

const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 24 * 60 * MINUTE_MS;
/// Summer time starts on it.
const SHORTEST_DAY_MS: i64 = 23 * 60 * MINUTE_MS;
const ZONES_APART_MS: i64 = 26 * 60 * MINUTE_MS;
const ZONE_STEP_MS: i64 = 15 * MINUTE_MS;

/// What a patch's JSON and its line of a trail have in common.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct Patch {
    pub part: String,
    #[serde(default)]
    pub source: Option<String>,
    pub at: Option<String>,
    /// A line of a file has none yet.
    #[serde(default)]
    pub height: u64,
    pub id: Option<String>,
    pub target: Option<String>,
    pub writer: Option<String>,
    #[serde(rename = "ref")]
    reference: Option<String>,
    #[serde(default, deserialize_with = "name_or_number")]
    severity: Option<String>,
    #[serde(default, deserialize_with = "attachment")]
    attachment: Option<String>,
    tag: Option<String>,
    counter: Option<String>,
    #[serde(default, deserialize_with = "whole_number")]
    delta: Option<String>,
    /// Its line in the JSON Lines of a file, from 1, or its place among the patches of a trail.
    #[serde(skip)]
    pub line: usize,
    #[serde(skip)]
    pub sampling: Option<Sampling>,
    /// In a trail, this is when it was recorded if it had no time of its own.
    #[serde(skip)]
    pub instant: Option<i64>,
    /// How long its time lasts, as the file writes it.
    #[serde(skip)]
    span_ms: i64,
    /// The hour and minute in [`Patch::time`].
    #[serde(skip)]
    minute: Option<(i8, i8)>,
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

fn whole_number<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(name_or_number(from)?.map(|text| text.parse::<i64>().map_or(text, |number| number.to_string())))
}

/// Its photo's id, its name and its type. A file has the photo itself.
fn attachment<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    let Some(own) = Option::<serde_json::Value>::deserialize(from)? else { return Ok(None) };
    let bytes = own["base64"].as_str().and_then(|text| STANDARD_PAD_INDIFFERENT.decode(text).ok());
    let photo = bytes.map(|bytes| PhotoId(Domain::Photo.hash(&bytes)).to_string());
    Ok(Some(format!("{:?} {} {}", photo.as_deref().or(own["photo"].as_str()), own["name"], own["type"])))
}

/// A source such as `run.dfq:12 (02.03.2026/07:05:09)`.
pub(crate) struct Place<'a> {
    pub file: &'a str,
    pub line: usize,
    pub time: Option<&'a str>,
}

/// What their times say of two equal results. The best match comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timing {
    /// They have one time of day, so they are one measurement.
    Same,
    /// There is no time of day to go by.
    Open,
    /// They differ, but the recorded one may be in another zone, or be only the time of its load or of a job's start.
    Unsure,
    Other,
}

/// Recorded patches by their time, so that a long log is not compared row by row with another.
pub(crate) struct Timeline<'a> {
    /// Those with a time of day in their source, and those with no time there, each in order.
    local: Vec<&'a Patch>,
    exact: Vec<&'a Patch>,
    others: Vec<&'a Patch>,
    /// By their minute, since one text may have been read in two zones.
    by_text: HashMap<Option<(i8, i8)>, Vec<&'a Patch>>,
}

impl<'a> Timeline<'a> {
    pub fn new(mut patches: Vec<&'a Patch>) -> Self {
        patches.sort_by_key(|it| it.instant);
        // Earlier releases dropped the time of day beside a date's midnight.
        let is_timed = |it: &&Patch| it.has_a_moment() && it.minute != Some((0, 0));
        let (timed, others): (Vec<&Patch>, _) = patches.into_iter().partition(is_timed);
        let (local, exact): (Vec<&Patch>, _) = timed.into_iter().partition(|it| it.time().is_some());
        Self { by_text: grouped(local.iter().copied(), |it| it.minute), local, exact, others }
    }

    /// Those whose time may be that of `own`.
    pub fn near(&self, own: &'a Patch) -> impl Iterator<Item = &'a Patch> {
        let from =
            |patches: &[&Patch], ms: i64| patches.partition_point(|it| it.instant < own.instant.map(|at| at + ms));
        let (local, exact) = match (own.has_a_moment(), own.time()) {
            (false, _) => (&self.local[..], 0),
            (true, None) => (&self.local[..], from(&self.exact, 0)),
            (true, Some(_)) => (
                &self.local[from(&self.local, -MINUTE_MS)..from(&self.local, MINUTE_MS)],
                from(&self.exact, -ZONES_APART_MS),
            ),
        };
        let alike = self.by_text.get(&own.minute).map_or(&[][..], Vec::as_slice);
        [local, &self.exact[exact..], &self.others, alike].into_iter().flatten().copied()
    }
}

/// Whether two texts may stand for one thing. One that is not given may stand for anything.
fn may_agree(own: Option<&str>, held: Option<&str>, are_alike: impl Fn(&str, &str) -> bool) -> bool {
    own.zip(held).is_none_or(|(own, held)| own == held || are_alike(own, held) || are_alike(held, own))
}

/// As `LOC1.X` and `Bore#7` are of `LOC1` and `Bore`.
fn is_narrower(name: &str, of: &str) -> bool {
    name.strip_prefix(of).is_some_and(narrows)
}

fn narrows(rest: &str) -> bool {
    rest.starts_with('#') || rest.strip_prefix('.').is_some_and(|axis| axis.starts_with(char::is_alphabetic))
}

/// A spreadsheet that saves `10.00` again writes `10`.
fn digits(number: &Option<String>) -> Option<&str> {
    number.as_deref().map(|it| if it.contains('.') { it.trim_end_matches('0').trim_end_matches('.') } else { it })
}

/// What a sample has beside numbers.
fn names(sample: Option<&str>) -> impl Iterator<Item = &str> {
    sample.into_iter().flat_map(|it| it.split('/')).filter(|it| it.parse::<usize>().is_err())
}

impl Patch {
    pub fn parse(line: &str) -> Option<Patch> {
        let mut patch = serde_json::from_str::<Patch>(line).ok()?;
        patch.instant = patch.at.as_ref().and_then(|at| at.parse().ok()).map(Timestamp::as_millisecond);
        let text = patch.time().map(|text| time::without_filler(text).into_owned());
        patch.minute = text.as_deref().and_then(time::minute_of);
        patch.span_ms = match text.as_deref() {
            Some(text) if !time::has_clock(text) || time::lacks_a_day(text) => DAY_MS,
            Some(text) if text.matches(':').count() == 1 => MINUTE_MS,
            Some(_) => 1000,
            None => 1,
        };
        Some(patch).filter(|it| !matches!(it.kind(), "submission" | "receipt"))
    }

    pub fn kind(&self) -> &str {
        &self.fields.kind
    }

    pub fn characteristic(&self) -> Option<&str> {
        self.fields.characteristic.as_deref()
    }

    pub fn sample(&self) -> Option<&str> {
        self.fields.sample.as_deref()
    }

    pub fn gauge(&self) -> Option<&str> {
        self.fields.gauge.as_deref()
    }

    pub fn unit(&self) -> Option<&str> {
        self.fields.unit.as_deref()
    }

    pub fn has_code(&self, code: &str) -> bool {
        self.fields.code.as_deref() == Some(code)
    }

    fn value(&self) -> Option<Decimal> {
        self.fields.value.as_deref().and_then(number::parse)
    }

    pub fn place(&self) -> Option<Place<'_>> {
        let source = self.source.as_deref()?;
        let timed = source.strip_suffix(')').and_then(|source| source.rsplit_once(" ("));
        let (place, time) = timed.map_or((source, None), |(place, time)| (place, Some(time)));
        let (file, line) = place.rsplit_once(':')?;
        Some(Place { file, line: line.parse().ok()?, time })
    }

    /// Its line in the file that it was converted from.
    pub fn row(&self) -> Option<usize> {
        self.place().map(|place| place.line)
    }

    /// The name of its file. JSON Lines leave none.
    pub fn file(&self) -> &str {
        self.place().map_or("", |place| place.file)
    }

    pub fn is_after_rework(&self) -> bool {
        self.at.as_deref() == Some("after-rework")
    }

    /// A line of a file has no writer yet.
    pub fn is_by(&self, writer: &str) -> bool {
        self.writer.as_deref().is_none_or(|own| own == writer)
    }

    /// Where a file has it.
    pub fn origin(&self) -> String {
        self.source.clone().unwrap_or_else(|| format!("line {}", self.line))
    }

    pub fn is_a_result(&self) -> bool {
        matches!(self.kind(), "measure" | "flag")
    }

    /// Its source, and what only JSON Lines can give.
    pub fn details(&self) -> [Option<&str>; 8] {
        let Self { source, reference, severity, attachment, tag, counter, delta, target, .. } = self;
        [source, reference, severity, attachment, tag, counter, delta, target].map(Option::as_deref)
    }

    /// The text of a time that does not give its own offset.
    pub fn time(&self) -> Option<&str> {
        self.place()?.time
    }

    /// Databases write a bare date as its midnight.
    pub fn may_be_a_day(&self) -> bool {
        self.time().map_or_else(|| self.instant.is_some_and(|at| at % DAY_MS == 0), time::is_midnight)
    }

    fn has_a_moment(&self) -> bool {
        self.instant.is_some() && self.span_ms < DAY_MS
    }

    pub fn is_failure(&self) -> bool {
        let Fields { kind, verdict, lower, upper, .. } = &self.fields;
        let [lower, upper] = [lower, upper].map(|it| it.as_deref().and_then(number::parse));
        kind == "flag"
            || verdict.as_deref() == Some("fail")
            || self.value().is_some_and(|it| Limits { lower, upper }.exclude(it))
    }

    /// This measurement after its corrections, unless one withdraws it.
    pub fn corrected<'a>(&self, mut corrections: impl Iterator<Item = &'a Patch>) -> Option<Patch> {
        corrections.try_fold(self.clone(), |mut own, fix| {
            own.fields.value = fix.fields.value.clone().or(own.fields.value);
            own.fields.verdict.clone_from(&fix.fields.verdict);
            fix.gist()[1].map(|_| own)
        })
    }

    /// Whether it is a value that only a plan can judge. An extreme goes by its value.
    pub fn is_bare(&self) -> bool {
        let Fields { verdict, lower, upper, .. } = &self.fields;
        self.kind() == "measure" && self.addition().is_none() && [verdict, lower, upper].iter().all(|it| it.is_none())
    }

    /// Whether it quotes only the start of the remark that `note` has in full.
    pub fn is_cut_from(&self, note: &Patch) -> bool {
        self.fields.text.as_ref().zip(note.fields.text.as_deref()).is_some_and(|(own, whole)| {
            let remark = self.characteristic().and_then(|name| whole.strip_prefix(name)?.strip_prefix(": "));
            let start = quoted(remark.unwrap_or(whole));
            !start.ends_with('"') && own.contains(&start)
        })
    }

    /// Whether a plan in its part's reading fails it.
    pub fn fails_the_plan(&self, reading: &serde_json::Value) -> bool {
        let revisions = reading["revisions"].as_array().into_iter().flatten();
        let lines = revisions.filter_map(|revision| revision["characteristics"].as_array()).flatten();
        lines.filter(|line| line["characteristic"].as_str() == self.characteristic()).any(|line| {
            let [lower, upper] = ["lower", "upper"].map(|side| line[side].as_str().and_then(number::parse));
            !may_agree(self.fields.unit.as_deref(), line["unit"].as_str(), |own, planned| {
                units::are_one(own.as_bytes(), planned.as_bytes())
            }) || self.value().is_some_and(|it| Limits { lower, upper }.exclude(it))
        })
    }

    /// What it has in common with itself, however it is read.
    pub fn gist(&self) -> [Option<&str>; 3] {
        let Fields { value, verdict, text, .. } = &self.fields;
        let widest = self.characteristic().map(|name| {
            name.match_indices(['#', '.']).find(|(at, _)| narrows(&name[*at..])).map_or(name, |(at, _)| &name[..at])
        });
        [widest, digits(value).or(verdict.as_deref()), text.as_deref()]
    }

    /// All that it says beside its sample and its time.
    pub fn content(&self) -> [Option<&str>; 11] {
        let Fields { kind, characteristic, value, verdict, unit, lower, upper, gauge, by, code, text, sample: _ } =
            &self.fields;
        let [a, b, c, d, e, f] = [characteristic, verdict, gauge, by, code, text].map(Option::as_deref);
        let unit = unit.as_deref().map(words::usual_spelling);
        [Some(kind), digits(value), digits(lower), digits(upper), unit, a, b, c, d, e, f]
    }

    /// Its sample without a last number, and that number. The first repeat has none.
    pub fn repeat(&self) -> (Option<&str>, usize) {
        let Some(sample) = self.sample() else { return (None, 1) };
        let (name, last) = sample.rsplit_once('/').map_or((None, sample), |(name, last)| (Some(name), last));
        last.parse().map_or((Some(sample), 1), |number| (name, number))
    }

    /// Whether it only repeats the next value for a further gauge.
    pub fn is_a_companion(&self) -> bool {
        let last = self.sample().and_then(|it| it.rsplit('/').next()?.strip_prefix("gauge "));
        last.and_then(|it| it.parse::<usize>().ok()).is_some_and(|number| number > 1)
    }

    /// The name that it shares with its repeats, if only the order of the file's rows gave it its number.
    pub fn series(&self) -> Option<Option<&str>> {
        self.sampling
            .as_ref()
            .filter(|it| it.number.is_some() && self.addition().is_none())
            .map(|it| it.name.as_deref())
    }

    /// What its sample adds to that of its result, such as `max` or `gauge 2`.
    pub fn addition(&self) -> Option<&str> {
        let rest = self.sample()?.strip_prefix(&self.sampling.as_ref()?.sample().unwrap_or_default())?;
        Some(rest.trim_start_matches('/')).filter(|rest| !rest.is_empty())
    }

    pub fn renumber(&mut self, number: usize) {
        let Some(sampling) = self.sampling.clone().map(|it| Sampling { number: Some(number), ..it }) else { return };
        self.fields.sample = joined([sampling.sample().as_deref(), self.addition()]);
        self.sampling = Some(sampling);
    }

    fn has_the_sample_of(&self, held: &Patch) -> bool {
        self.sample() == held.sample()
            || self.series().is_some_and(|name| name == held.repeat().0)
            || self.addition().is_some() && names(self.sample()).eq(names(held.sample()))
    }

    pub fn timing(&self, held: &Patch) -> Timing {
        let overlap = |own: i64, other: i64| own < other + held.span_ms && other < own + self.span_ms;
        let is_a_match = match (self.time(), held.time()) {
            (Some(own), Some(other)) => may_agree(Some(own), Some(other), words::has_name),
            _ => false,
        };
        let instants = self.instant.zip(held.instant);
        if is_a_match || instants.is_some_and(|(own, other)| overlap(own, other)) {
            return match self.time().zip(held.time()) {
                Some((own, other)) if time::differ_in_a_clock(own, other) => Timing::Unsure,
                _ if self.span_ms.max(held.span_ms) >= DAY_MS || self.may_be_a_day() => Timing::Open,
                _ if self.time() != held.time() && held.may_be_a_day() => Timing::Open,
                _ => Timing::Same,
            };
        }
        let Some((own, other)) = instants else {
            return if self.time().is_some() && held.time().is_some() { Timing::Other } else { Timing::Open };
        };
        let is_shifted = |other: i64| (own - other).abs() <= ZONES_APART_MS && (own - other) % ZONE_STEP_MS == 0;
        // The first release kept a local time only as text.
        let on_the_wall = |text| time::rfc3339(text, Some(UtcOffset(Offset::UTC)))?.parse::<Timestamp>().ok();
        let is_in_another_zone = |own_text, held_text| {
            let (apart_ms, span_ms) = ((own - other).abs(), self.span_ms.max(held.span_ms));
            self.minute == held.minute
                && (span_ms == MINUTE_MS || span_ms < MINUTE_MS && is_shifted(other))
                && (ZONE_STEP_MS - MINUTE_MS..ZONES_APART_MS + MINUTE_MS).contains(&apart_ms)
                && time::share_a_day(own_text, held_text).unwrap_or(apart_ms < SHORTEST_DAY_MS - MINUTE_MS)
        };
        match (self.time(), held.time()) {
            (Some(own), Some(held)) if is_in_another_zone(own, held) => Timing::Unsure,
            (_, None) if own < other && self.span_ms == DAY_MS => Timing::Open,
            (_, None) if own < other => Timing::Unsure,
            (Some(_), None) if self.span_ms < DAY_MS && is_shifted(other) => Timing::Unsure,
            (None, Some(text)) if on_the_wall(text).is_some_and(|it| is_shifted(it.as_millisecond())) => Timing::Unsure,
            _ => Timing::Other,
        }
    }

    /// Whether `held` has all that this says, and a time by which no recall could miss it.
    pub fn is_covered_by(&self, held: &Patch) -> bool {
        let is_in_time = match self.instant {
            Some(_) => held.instant <= self.instant || self.timing(held) == Timing::Same && self.time() != held.time(),
            // An earlier release took the date of a signature for a value's own.
            None => held.time().is_none() || self.time().is_some(),
        };
        self.content().into_iter().zip(held.content()).all(|(own, held)| own.is_none() || own == held)
            && self.has_the_sample_of(held)
            && (self.gauge().is_none() || is_in_time)
    }

    /// Whether it is of the kind that answers a rework of this finding.
    pub fn would_answer(&self, finding: &Patch) -> bool {
        self.kind() == "measure"
            && self.characteristic() == finding.characteristic()
            && (finding.kind() == "flag" || self.sample() == finding.sample())
    }

    /// Whether both are of one thing. Earlier releases read no axes, and numbered features as repeats.
    fn may_be_of_the_same_as(&self, held: &Patch) -> bool {
        let is_numbered = |name: &str, number: &str| {
            number.parse::<usize>().is_ok() && name.parse::<usize>().is_err() || name.starts_with(&format!("{number}/"))
        };
        may_agree(self.characteristic(), held.characteristic(), is_narrower)
            && (self.has_the_sample_of(held)
                || self.sample().is_some() && may_agree(self.sample(), held.sample(), is_numbered))
    }

    /// Whether `held` has the same result for the same thing, whoever took it and with what.
    pub fn repeats(&self, held: &Patch) -> bool {
        // The first release flagged a value such as `10.02 mm` as unreadable.
        let texts = self.fields.value.as_ref().zip(held.fields.text.as_ref());
        let is_flagged = held.has_code(UNREADABLE_VALUE)
            && texts.is_some_and(|(value, text)| text.replace(',', ".").contains(value));
        (is_flagged || self.kind() == held.kind() && self.gist() == held.gist()) && self.may_be_of_the_same_as(held)
    }

    /// Whether it is `held`, or one of its `fixes`, with as many decimals or fewer.
    pub fn resembles<'a>(&self, held: &'a Patch, fixes: impl Iterator<Item = &'a Patch>) -> bool {
        self.kind() == held.kind()
            && (self.may_be_of_the_same_as(held)
                || self.series() == Some(None) && self.characteristic() == held.characteristic())
            && fixes.chain([held]).any(|it| self.is_rounded_from(it))
    }

    /// Whether it has the verdict of `own`, from a file of the same name and for the same sample, and no value.
    pub fn is_the_verdict_of(&self, own: &Patch) -> bool {
        self.fields.value.is_none()
            && self.fields.verdict == own.fields.verdict
            && self.file() == own.file()
            && own.may_be_of_the_same_as(self)
    }

    pub fn is_rounded_from(&self, other: &Patch) -> bool {
        let Some((own, other)) = self.value().zip(other.value()) else { return self.gist()[1] == other.gist()[1] };
        let half = number::parse(&format!("0.{}5", "0".repeat(own.scale().into())));
        let around = half.and_then(|half| Limits::either_way(half).around(own).ok());
        around.is_some_and(|around| !around.exclude(other))
    }

    /// Whether it is dated after `instant`, and not by rounding the time of `held` or reading it in another zone.
    pub fn is_clearly_after(&self, instant: Option<i64>, held: &Patch) -> bool {
        let Some((own, instant)) = self.instant.zip(instant) else { return false };
        let rounding_ms = if own % MINUTE_MS == 0 { MINUTE_MS } else { 0 };
        let is_shifted = |apart: i64| {
            (MINUTE_MS..ZONES_APART_MS + MINUTE_MS).contains(&apart)
                && (apart + MINUTE_MS) % ZONE_STEP_MS < 2 * MINUTE_MS
        };
        let has_no_zone = self.time().or(held.time()).is_some();
        own - rounding_ms >= instant && !(has_no_zone && held.instant.is_some_and(|other| is_shifted(own - other)))
    }

    /// Whether no gauge, unit or inspector tells them apart.
    pub fn may_be_taken_as(&self, held: &Patch) -> bool {
        let (own, other) = (&self.fields, &held.fields);
        let held_gauge = held.gauge().filter(|&gauge| !words::is_nothing(gauge) && !words::is_ditto(gauge));
        may_agree(self.gauge(), held_gauge, words::has_name)
            && words::one_unit([own.unit.as_deref(), other.unit.as_deref()]).is_ok()
            && may_agree(own.by.as_deref(), other.by.as_deref(), |_, _| false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measured(at: Option<Timestamp>, text: Option<String>) -> Patch {
        let source = text.map_or("log.csv:2".to_owned(), |text| format!("log.csv:2 ({text})"));
        let at = at.map(|at| at.to_string());
        let patch = serde_json::json!({"kind": "measure", "part": "P", "value": "1", "at": at, "source": source});
        Patch::parse(&patch.to_string()).unwrap()
    }

    fn after(seconds: i64) -> Timestamp {
        Timestamp::from_second(1_772_435_100 + seconds).unwrap()
    }

    #[test]
    fn a_row_of_a_long_log_is_compared_only_with_its_neighbours() {
        let row = |row: i64| measured(Some(after(30 * row)), Some(after(30 * row).strftime("%F %T").to_string()));
        let log = Vec::from_iter((0..2_000).map(row));
        let timeline = Timeline::new(log.iter().rev().collect());
        for row in &log {
            assert!(timeline.near(row).count() <= 6 && timeline.near(row).any(|it| std::ptr::eq(it, row)));
        }
    }

    #[test]
    fn no_recorded_value_whose_time_may_be_a_rows_is_passed_over() {
        let mut patches = Vec::new();
        for seconds in [0, 9, 59, 60, 61, 900, 3_600, 26 * 3_600, 27 * 3_600, 100 * 3_600] {
            for form in [None, Some("%F"), Some("%F %R"), Some("%F %T"), Some("%T")] {
                let text = form.map(|form| after(seconds).strftime(form).to_string());
                // A time with no offset may have been read in another zone, or not at all.
                let instants = [Some(after(seconds)), Some(after(seconds - 3_600)), None];
                patches.extend(instants.map(|at| measured(at, text.clone())));
            }
        }
        let timeline = Timeline::new(patches.iter().collect());
        for own in &patches {
            let near = Vec::from_iter(timeline.near(own).map(std::ptr::from_ref));
            for held in patches.iter().filter(|held| own.timing(held) != Timing::Other) {
                assert!(near.contains(&std::ptr::from_ref(held)), "{:?}", [own, held].map(|it| (&it.at, it.time())));
            }
        }
    }
}
